// Returns each packet that is routed to the device `lag` after argv[1] ms.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define KEPT 40000
static struct { double due; int size; unsigned char bytes[1500]; } queue[KEPT];

static double millis(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

int main(int count, char **arguments) {
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    struct ifreq request = {.ifr_name = "lag", .ifr_flags = IFF_TUN | IFF_NO_PI};
    if (count != 2 || ioctl(tun, TUNSETIFF, &request)) return 1;
    for (long head = 0, tail = 0;;) {
        for (; head < tail && queue[head % KEPT].due <= millis(); head++)
            write(tun, queue[head % KEPT].bytes, queue[head % KEPT].size);
        poll(&(struct pollfd){tun, POLLIN}, 1, 1);
        while (tail - head < KEPT && (queue[tail % KEPT].size = read(tun, queue[tail % KEPT].bytes, 1500)) > 0)
            queue[tail++ % KEPT].due = millis() + atoi(arguments[1]);
    }
}
