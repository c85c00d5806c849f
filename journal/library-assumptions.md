# What the code assumes about its libraries

> This entry was written for release 0.1.0. Rows were added for 0.2.0. Three of its assumptions have since failed, and the code no longer makes them: [sectors that stay whole](bugs/write-covers-synced-bytes.md), [an alignment of 4 KiB](bugs/large-alignment-stops-node.md), and [the meaning of a TCP timeout](bugs/unread-peer-shrinks-packets.md).

Each assumption was read against the source of the version in `Cargo.lock`, or against Linux's manual pages (6.03). Read
its rows again when a library is upgraded.

## Mismatches

| Assumed | Found | Outcome |
|---|---|---|
| hyper's `max_buf_size` caps a request's head | It is checked only while a head is unfinished, so one read can pass it: a 40,000-byte header got 200. hyper-util's builder does not offer the exact `max_header_size` | Memory is still bounded. The manual and the comment now promise only that 32 KiB is read |
| zstd takes the earlier value as plain bytes | One that begins `37 A4 30 EC` is parsed as a trained dictionary, and usually fails | Harmless, and left. The owner then sends the value whole, a receiver that cannot unpack fetches it, and the signature covers the result either way |
| Syncing a new key or roster file saves it | fsync(2): its name lasts only once the folder is synced too. The store did that, but the code for text files did not, so a power cut could undo `keygen` or a signed change | Fixed in `text::sync_name` |
| A torn write is the only way to lose a sector of the last group | Nothing promises that a synced sector stays readable | [A receipt](store.md#telling-a-torn-tail-from-damage) now tells the two apart |
| porcupine-rs brings only what it needs | It depends on criterion, which its source never names | Patched with an empty crate, in `tests/unused-criterion` |

## Confirmed

| Library | Assumption | Evidence |
|---|---|---|
| rustls 0.23.49 | A client without a key is refused | `client_auth_mandatory` follows `offer_client_auth`, which is true by default |
| | No session is resumed past the roster's check | The server sends no tickets, and its default ticketer is `NeverProducesTickets` |
| | With no buffer limit, `write_vectored` takes all that it is given | `send_plaintext` loops until it has, also across a change of keys |
| | A connection may outlast AES-GCM's limit | rustls changes keys by itself before 2²⁴ records |
| | `read_tls` fails while its plaintext buffer is full, and returns 0 after `close_notify` | The loop in `Stream::fill` drains after each read, and ends on 0 |
| | A key that is not in the roster reaches its holder as `AccessDenied` | That is the alert for `ApplicationVerificationFailure` |
| | A peer's key counts only after the whole handshake | `peer_certificates` does not promise that, so `Tls::peer` also waits until `is_handshaking` is false |
| | One Ed25519 key can sign both handshakes and statements | rustls signs 64 spaces, a label and a hash. A statement is a 32-byte digest, so neither passes for the other |
| blst 0.3.17 | Decoding does not check a point's subgroup | So every `verify` asks for the signature's check, and keys are validated with their proofs |
| | Keys that add up to infinity verify nothing | `aggregate.c` returns `BLST_PK_IS_INFINITY`, even without `pk_validate` |
| | `add` panics on an empty slice | It reads `self[0]`. Each caller rules that out first |
| | `sub_aggregate` is right for equal and opposite points | It negates, then uses the add-or-double formula |
| | `add` is right for any points that a liar sends: equal, opposite or infinite | `bulk_addition.c` has a case for each. `deserialize` refuses a point off the curve |
| | A program built here runs on an older processor | Only with the `portable` feature, which is on. Without it `build.rs` uses what the building machine has |
| | It starts no threads | The `no-threads` feature replaces its pool |
| ed25519-zebra 5.0.1 | A batch and a single check always agree | It follows ZIP 215, with the cofactored equation |
| | Keys of small order are accepted | So the roster refuses them itself |
| | Adding the group's order to a signature gives no second one | `s` must be canonical |
| reed-solomon-simd 3.1.0 | Any even shard size works | Its README says so. Ours are multiples of 64, whose coding it keeps the same across versions, as stored shards need |
| | `decode` returns only the missing originals, in order | It returns a `BTreeMap`, to which we add the others |
| | With no recovery shard, `decode` only counts the originals | It checks neither indices nor sizes then, so shards must be distinct and of one root before the call |
| zstd-safe 7.4.2 | Packed frames state their length | `ZSTD_compress_usingDict` always sets `contentSizeFlag` |
| | A false length cannot exhaust memory | One-shot decompression writes only into the buffer's capacity, which we cap at a value's limit |
| hyper 1.13.1 | HTTP/2 heads are capped at 16 KiB | That is its default |
| | It does not time out a slow head | Its 30 s default is ignored without a timer. [The ledger](stuck-clients.md) closes such connections at a cap |
| | HTTP/2 requests reach the service in the order of their streams | `poll_server` calls it in its accept loop, before it spawns the task. Updates take their place in line in that call |
| | A body that is cut short never looks whole | On HTTP/2 any reset before the end of the stream is an error, `NO_ERROR` too. A test pins this for both versions of HTTP |
| | A client that leaves cancels its request | HTTP/2 polls for a reset while the handler waits. HTTP/1 does not allow half-closing by default, so a client that shuts its sending side early gets no answer |
| | The client's error returns a request only if it was never sent | `try_send_request` says so, and only its queue puts one in the error. That is what lets `Unreachable` mean no effect |
| TCP | A short read has emptied the socket, under edge-triggered epoll | epoll(7) says so for streams. The end of the stream is tracked apart, since it raises no second event |
| | `TCP_USER_TIMEOUT` ends a connection whose data goes unacknowledged | tcp(7). It also ends one whose peer stops reading for as long, and is not promised to cover connecting, which has our own timer |
| | A backlog of 4,096 is granted | listen(2): it is cut silently to `somaxconn`, which is 4,096 since Linux 5.4 and was 128. A peer that is left out dials again |
| | `TCP_MAXSEG` limits both directions if it is set before connecting | tcp(7): it then changes the size that is announced too, since Linux 2.6.28 |
| The file system | `O_DIRECT` does not make a write durable | open(2). Every group still ends in `fdatasync` |
| | `fdatasync` covers a new length, and the first write into reserved room | fsync(2): it flushes the metadata that is needed to read the data back |
| | A failed sync is not reported twice, so a second that succeeds proves nothing | fsync(2) promises the error only to descriptors that were open. The node stops at the first, and writes its last group again at the next start |
| | A rename is durable only after its folder is synced | fsync(2). The store does that, and again at each start |
| | `RENAME_EXCHANGE` swaps two names at once, and needs both | rename(2). With no log yet, or where it is not supported, a plain rename follows |
| | `statx` tells whether 512-byte direct writes are allowed | statx(2): `stx_dio_offset_align`, since Linux 6.1, and 0 where it is not known. Any answer but 512 gets 4 KiB |
| | `statfs` names tmpfs, ramfs and overlays by the three numbers in `volatile.rs` | statfs(2). The type's width differs among processors, so 32 bits are compared |
| snow 0.10.3 | Its stateless transport checks no replay, and takes any nonce but 2⁶⁴−1 | `StatelessCipherState` only calls `validate_nonce`. Our window does the rest, after the tag is checked |
| | One state may seal on two threads | `write_message` takes `&self`, and ring's key has no state. Nonces come from one atomic counter |
| | A short or forged datagram is an error, never a panic | `decrypt_ad` checks both lengths first |
| | It does not refuse keys of small order | `Dh25519::dh` returns whatever it gets. The roster refuses such static keys, and only a pair's own tag lets an ephemeral one in |
| | A datagram's header need not be associated data | Its sender and index choose the key, and its number is the nonce, so a changed one fails the tag |
| UDP | `sendmmsg` may send only some, and fails only if it sent none | sendmmsg(2). The rest are tried again, less the one that failed |
| | A datagram that is too long is cut to its buffer | `recvmmsg` gives the whole length only with `MSG_TRUNC`, which is not passed. The tag then fails |
| | The buffer's size that is read back counts the kernel's bookkeeping | socket(7): the size is doubled, and cut silently to `rmem_max`. So it is compared with a datagram's charge, not its length |
| | IPv4 peers reach a socket for both families under mapped addresses | ipv6(7). They are unmapped before they are compared with the roster's |
| Threads | `nice` changes only the calling thread, and never fails for being too high | setpriority(2), under BUGS: Linux departs from POSIX here. rustix clamps the sum to 19 |
| | It ranks a node's threads against other nodes' | Only within one scheduling group: sched(7). Under systemd with the CPU controller, that is each node alone, which is all that a site needs |
| | A write to the eventfd cannot fail | eventfd(2): only when the count would pass 2⁶⁴−2 |
| | `CLOCK_BOOTTIME` counts a suspension | clock_getres(2) |
| h2 0.4.21 | It remembers at most 2,048 streams that it has reset | Twice `max_concurrent_streams`, which is 1,024. With no such limit it would be 8,192 |
| | Offering a table of size 0 does not empty the client's | `queue_size_update` only lowers what a later update may ask for. So `frames.rs` charges for the table until the client empties it |
| | A header block cannot go on for ever | `calc_max_continuation_frames` gives 5 at a limit of 16 KiB |
| | Tiny `DATA` frames need no charge of their own | h2 allows 512 KiB of them to wait on a connection, but the routes read or drop a body at once. Five crowds of 1,000 that sent one-byte frames took a node to 85 to 152 MiB, in one run each |
| hyper-util 0.1.23 | `HttpConnector` gets past a dead address | It divides the timeout among a family's addresses, and starts the other family after 300 ms |

## Not confirmed by any document

- **A power cut leaves each 512-byte sector old or new.** The log writes its last block again as that fills, so a disk that
  garbles a sector in mid-write can damage synced data. The checksum then fails, and the node repairs itself from its peers,
  or the damage passes for a torn last group and the disk is an old one.
- **4 KiB alignment suits direct writes.** open(2) leaves it to each file system. One that wants more either falls back to the
  page cache or fails with `EINVAL`, which stops the node at its first write.
- **An overlay passes on its upper layer's size, and an empty folder on tmpfs has 40 bytes.** No manual page promises either. `tests/cluster/volatile.rs`
  mounts such overlays, so a kernel that differs fails there.
- **A socket for both families sends to a plain IPv4 address.** ipv6(7) describes only mapped ones. If it were refused, datagrams would count as unsent and TCP would carry the messages.
