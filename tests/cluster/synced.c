/* Preloaded into a command, this notes in $SYNCED what each fsync makes durable:
 * "INODE SIZE" for a file's bytes, and "INODE/NAME" for each name in a folder.
 * While the file $HOLD exists, the sync of a small file's replacement waits, and makes $HELD.
 * With $DIE_AT, the command is killed at that rename, counted from 1. With $NO_LINKS, links fail. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void hold(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (!getenv("HOLD") || readlink(link, path, sizeof path - 1) < 0) return;
    while (strstr(path, "/.stillframe-") && access(getenv("HOLD"), F_OK) == 0) {
        close(creat(getenv("HELD"), 0600));
        usleep(10000);
    }
}

int fsync(int file) {
    hold(file);
    FILE *notes = fopen(getenv("SYNCED"), "a");
    struct stat about;
    fstat(file, &about);
    fprintf(notes, "%ju %jd\n", about.st_ino, about.st_size);
    if (S_ISDIR(about.st_mode)) {
        DIR *folder = fdopendir(openat(file, ".", O_RDONLY));
        for (struct dirent *entry; (entry = readdir(folder));)
            fprintf(notes, "%ju/%s\n", about.st_ino, entry->d_name);
        closedir(folder);
    }
    return fclose(notes);
}

int fdatasync(int file) { return fsync(file); }

int rename(const char *from, const char *to) {
    static int count;
    if (getenv("DIE_AT") && ++count == atoi(getenv("DIE_AT"))) raise(SIGKILL);
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    if (!getenv("NO_LINKS")) return syscall(SYS_linkat, from_folder, from, to_folder, to, flags);
    errno = EPERM;
    return -1;
}
