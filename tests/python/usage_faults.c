// In LD_PRELOAD, fails calls on usage files with EIO, while a file of this name is in USAGE_FAULT_DIRECTORY:
// - the usage file's own name: write fails.
// - `discard` or `keep`: fdatasync fails, and the usage file loses or keeps its bytes.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// Returns whether `descriptor` is a usage file and the file `fault_name` exists, and then appends a byte to that.
// NULL stands for the usage file's name.
static int trigger_fault(int descriptor, const char *fault_name) {
    char link[64], target[PATH_MAX] = {0}, path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, target, sizeof target - 1) < 0 || !strstr(target, "/usage/")) {
        return 0;
    }
    snprintf(path, sizeof path, "%s/%s", getenv("USAGE_FAULT_DIRECTORY"), fault_name ? fault_name : basename(target));
    int fault_descriptor = open(path, O_WRONLY | O_APPEND | O_CLOEXEC);
    if (fault_descriptor < 0) {
        return 0;
    }
    syscall(SYS_write, fault_descriptor, "x", 1);
    close(fault_descriptor);
    errno = EIO;
    return 1;
}

ssize_t write(int descriptor, const void *bytes, size_t byte_count) {
    return trigger_fault(descriptor, NULL) ? -1 : syscall(SYS_write, descriptor, bytes, byte_count);
}

int fdatasync(int descriptor) {
    if (trigger_fault(descriptor, "discard")) {
        syscall(SYS_ftruncate, descriptor, 0L);
        return -1;
    }
    return trigger_fault(descriptor, "keep") ? -1 : syscall(SYS_fdatasync, descriptor);
}
