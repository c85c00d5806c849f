/* Preloaded into a node, this breaks its disk while a file exists in $FAULTS:
 * "full" fails writes, "fsync" fails syncs, and "hang" holds syncs back,
 * each of which makes "hung". "log.next" holds back only those of a checkpoint.
 * "align" refuses direct writes, as where they need more alignment than 4 KiB.
 * "slow" adds 150 ms to each sync. "unsynced" fails syncs of the receipt alone.
 * "log" fails reads of the log past its first sector. "receipt" fails all use of
 * the receipt until it is emptied, as the kernel must read a block to change a part. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char *path_of(const char *fault) {
    static __thread char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("FAULTS"), fault);
    return path;
}

static int is_set(const char *fault) { return access(path_of(fault), F_OK) == 0; }

static int is_named(int file, const char *name) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) >= 0 && strcmp(basename(path), name) == 0;
}

static int is_bad(int file, const char *name) { return is_set(name) && is_named(file, name); }

static int fail(int cause) {
    errno = cause;
    return -1;
}

ssize_t read(int file, void *bytes, size_t count) {
    if (!is_bad(file, "log")) return syscall(SYS_read, file, bytes, count);
    /* The fault's file is as long as the part that can be read, if that is more. */
    struct stat fault;
    stat(path_of("log"), &fault);
    off_t left = (fault.st_size > 512 ? fault.st_size : 512) - lseek(file, 0, SEEK_CUR);
    return left <= 0 ? fail(EIO) : syscall(SYS_read, file, bytes, count < left ? count : left);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    return is_bad(file, "receipt") ? fail(EIO) : syscall(SYS_pread64, file, bytes, count, offset);
}

int ftruncate64(int file, off64_t length) {
    if (length == 0 && is_bad(file, "receipt")) unlink(path_of("receipt"));
    return syscall(SYS_ftruncate, file, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    if (is_bad(file, "receipt")) return fail(EIO);
    if (is_set("align") && (fcntl(file, F_GETFL) & O_DIRECT)) return fail(EINVAL);
    if (!is_set("full")) return syscall(SYS_pwrite64, file, bytes, count, offset);
    /* A disk that fills up takes part of the write. */
    if (count > 512) return syscall(SYS_pwrite64, file, bytes, 512, offset);
    return fail(ENOSPC);
}

int fdatasync(int file) {
    const char *hang = is_bad(file, "log.next") ? "log.next" : "hang";
    if (is_set(hang)) close(creat(path_of("hung"), 0600));
    while (is_set(hang)) usleep(10000);
    if (is_set("slow")) usleep(150000);
    if (is_set("unsynced") && is_named(file, "receipt")) return fail(EIO);
    if (!is_set("fsync")) return syscall(SYS_fdatasync, file);
    return fail(EIO);
}
