// In LD_PRELOAD, sets the process's Unix time two days back until this library's file is removed.

#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && access(getenv("LD_PRELOAD"), F_OK) == 0) {
        time->tv_sec -= 2 * 24 * 3600;
    }
    return result;
}
