"""Times the Python clients against a node: python bench/clients.py URL

`cargo bench -p stillframe-api -- SLOTS PORT` serves 2 KB values with no protocol behind them,
which leaves only the client's share.
"""

import asyncio
import statistics
import sys
import time
from collections.abc import Awaitable, Callable

import stillframe

CALLS = 500
VALUE = bytes(2048)


async def measure(name: str, call: Callable[[], Awaitable[object]]) -> None:
    await call()
    waits, cpu = [], time.process_time()
    for _ in range(CALLS):
        start = time.perf_counter()
        await call()
        waits.append(1e3 * (time.perf_counter() - start))
    cpu_ms = 1e3 * (time.process_time() - cpu) / CALLS
    centiles = statistics.quantiles(waits, n=100)
    print(f"{name:24} p50 {centiles[49]:5.2f} ms  p99 {centiles[98]:5.2f} ms  CPU {cpu_ms:5.2f} ms")


async def blocking(call: Callable[[], object]) -> None:
    call()


async def main(url: str) -> None:
    async with stillframe.AsyncClient(url) as node:
        await measure("asyncio scan", node.scan)
        await measure("asyncio update", lambda: node.update(VALUE))
        await measure("asyncio update_then_scan", lambda: node.update_then_scan(VALUE))
    with stillframe.Client(url) as client:
        await measure("blocking scan", lambda: blocking(client.scan))
        await measure("blocking update", lambda: blocking(lambda: client.update(VALUE)))


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
