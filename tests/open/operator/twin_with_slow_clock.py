#!/usr/bin/env python3
"""Of two processes with one key, the later stops. "Clocks need not agree" (operations.md).

Steps: four nodes run. A copy of node 3's folder is started on other ports, with a clock that is an hour
slow, as on a spare machine that has yet to set it. (A preloaded library, built with cc, shifts the copy's clock.)
Neither process is sent an update.
Expected: the copy stops with exit 4, and the original serves on.
Got: the original stops with exit 4, and the copy runs on.
CONTROL=1 gives the copy the right time.
"""

from lib import *

COPY, SLOW_BY = 4, 0 if CONTROL else 3600
with open("clock.c", "w") as source:
    source.write("""#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int outcome = syscall(SYS_clock_gettime, clock, time);
    if (outcome == 0 && clock == CLOCK_REALTIME) time->tv_sec -= SLOW_BY;
    return outcome;
}""")
sh(f"cc -shared -fPIC -DSLOW_BY={SLOW_BY} -o clock.so clock.c")
cluster = Cluster(4).up()
need(put(3, b"original")[0] == 200, "the first update failed")
time.sleep(3)
sh(f"cp -r c/node-3 c/node-{COPY}")
cluster.start(
    COPY,
    env=dict(os.environ, LD_PRELOAD=f"{WORK}/clock.so"),
    flags=[
        f"--set=api.listen=127.0.0.1:{API + COPY}",
        f"--set=peers.listen=127.0.0.1:{PEER + COPY}",
    ],
)
original, copy = cluster.nodes[3], cluster.nodes[COPY]
until(lambda: original.poll() is not None or copy.poll() is not None, 20)
time.sleep(3)
need(copy.poll() in (None, 4), f"the copy did not start: {cluster.log(COPY)}")
print("the original said:", cluster.log(3).splitlines()[-1])
fate = lambda process: "runs" if process.poll() is None else f"exited {process.poll()}"
verdict(
    original.poll() is not None or copy.poll() is None,
    f"with the copy's clock {SLOW_BY} s slow, the original {fate(original)} and the copy {fate(copy)}",
)
