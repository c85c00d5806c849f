// Delays each packet for 10.9.0.2 by argv[1] ms, and returns it as if it came from there.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define KEPT 20000
static struct { double due; int size; unsigned char bytes[1500]; } queue[KEPT];

static double millis(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

int main(int count, char **arguments) {
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    struct ifreq request = {.ifr_name = "far", .ifr_flags = IFF_TUN | IFF_NO_PI};
    if (count != 2 || ioctl(tun, TUNSETIFF, &request) ||
        system("ip addr add 10.9.0.1/24 dev far && ip link set far up txqueuelen 10000"))
        return 1;
    for (long head = 0, tail = 0;;) {
        for (; head < tail && queue[head % KEPT].due <= millis(); head++)
            write(tun, queue[head % KEPT].bytes, queue[head % KEPT].size);
        poll(&(struct pollfd){tun, POLLIN}, 1, 1);
        for (int turn = 0; turn < 500 && tail - head < KEPT; turn++) {
            unsigned char *bytes = queue[tail % KEPT].bytes, source[4];
            if ((queue[tail % KEPT].size = read(tun, bytes, 1500)) <= 0) break;
            if (bytes[0] >> 4 != 4) continue;
            memcpy(source, bytes + 12, 4), memcpy(bytes + 12, bytes + 16, 4), memcpy(bytes + 16, source, 4);
            queue[tail++ % KEPT].due = millis() + atoi(arguments[1]);
        }
    }
}
