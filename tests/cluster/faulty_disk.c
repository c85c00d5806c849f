/* Preloaded into a node, this breaks its disk while a file exists in $FAULTS:
 * "full" fails writes, "fsync" fails syncs, and "hang" holds syncs back. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_set(const char *fault) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("FAULTS"), fault);
    return access(path, F_OK) == 0;
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    if (!is_set("full")) return syscall(SYS_pwrite64, file, bytes, count, offset);
    /* A disk that fills up takes part of the write. */
    if (count > 512) return syscall(SYS_pwrite64, file, bytes, 512, offset);
    errno = ENOSPC;
    return -1;
}

int fdatasync(int file) {
    while (is_set("hang")) usleep(10000);
    if (!is_set("fsync")) return syscall(SYS_fdatasync, file);
    errno = EIO;
    return -1;
}
