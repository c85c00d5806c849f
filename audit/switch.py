"""A switch that delays and loses frames, for kernels without netem. It runs as several processes.

The arguments of each are its number, and one open TAP device for each host. Each line of its input lists,
in JSON, the seconds that each host's link adds to a round trip. A frame takes half of the slower end's.
The list ends with the share of frames that arrive a second time, up to 10 s later.
"""

import heapq
import itertools
import json
import os
import random
import select
import sys
import time

PROCESSES = 6  # Each carries what some hosts send. One alone falls behind 25 nodes.
LOSS = 0.005  # Of the frames that are delayed.


def main(number: int, *taps: int) -> None:
    round_trips = [0.0] * (len(taps) + 1)
    queue: list[tuple[float, int, int, bytes]] = []
    order, pending = itertools.count(), b""
    while True:
        wait = max(0, queue[0][0] - time.monotonic()) if queue else None
        for ready in select.select([0, *taps[number::PROCESSES]], [], [], wait)[0]:
            data = os.read(ready, 1 << 16)
            if ready == 0:
                if not data:
                    return
                *lines, pending = (pending + data).split(b"\n")
                round_trips = json.loads(lines[-1]) if lines else round_trips
            elif data[0] == 2 and (to := data[5]) < len(taps):  # See `Network.mac`.
                delay = max(round_trips[taps.index(ready)], round_trips[to]) / 2
                if not delay or random.random() >= LOSS:
                    heapq.heappush(queue, (time.monotonic() + delay, next(order), taps[to], data))
                if random.random() < round_trips[-1]:
                    again_at = time.monotonic() + random.uniform(delay, 10)
                    heapq.heappush(queue, (again_at, next(order), taps[to], data))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*heapq.heappop(queue)[2:])


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
