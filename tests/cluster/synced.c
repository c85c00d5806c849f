/* Preloaded into a command, this notes in $SYNCED what each fsync makes durable:
 * "INODE SIZE" for a file's bytes, and "INODE/NAME" for each name in a folder. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>

int fsync(int file) {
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
