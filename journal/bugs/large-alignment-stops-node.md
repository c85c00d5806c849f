# A file system that wants over 4 KiB of alignment stopped the node

A model tester read it in the code.

**How it showed.** With direct writes refused by `EINVAL`, as such a file system refuses them, the node stopped at its first write. It was shown with a preloaded
library, and not on such a file system.

**Cause.** The log turned on direct writes, and took any alignment but 512 for 4,096.

**Fix.** A file whose direct write is refused goes back to the page cache. Asking `statx` for the alignment would not do, since kernels before 6.1 do not tell.

**Test.** `a_disk_that_refuses_direct_writes_is_written_through_the_page_cache`, in `tests/cluster/disks.rs`.

**Cost.** None elsewhere. Such a file system writes whole blocks, so its wear is higher, and a write there covers synced bytes.
