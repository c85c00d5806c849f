#!/usr/bin/env python3
"""A new agent that is 60 ms from its node never takes over from a running one.

What a user sees: docs/dispatcher.md says that a new agent may take over from a running one, which
then stops. Instead the old one runs on, and the new one neither sells, nor logs a refusal, nor exits.

Trigger: the new agent's round trip to the node is longer than the 50 ms between two of the old
one's updates, as for a standby in another place.

Cause: `Admitted::pass` in crates/api/src/gate.rs refuses an opening whose ticket is below that of
any stamped update, and a ticket is a round trip old when it comes back. `Agent.open` in
examples/agent.py tries again at once, in silence and for ever.

CONTROL=1 leaves the delay out.
"""

import asyncio
import contextlib
import sys
import threading

from lib import API, CONTROL, REPO, main, need, until

PROXY = 7500
ONE_WAY = 0 if CONTROL else 0.03
refusals = 0


async def carry(reader, writer):
    global refusals
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            refusals += data.count(b"stale_ticket")
            loop.call_later(ONE_WAY, writer.write, data)
    loop.call_later(ONE_WAY, writer.close)


async def proxy():
    async def serve(reader, writer):
        with contextlib.suppress(OSError):
            node = await asyncio.open_connection("127.0.0.1", API)
            await asyncio.gather(carry(reader, node[1]), carry(node[0], writer))

    await (await asyncio.start_server(serve, "127.0.0.1", PROXY)).serve_forever()


def case(fleet):
    def agent(name, port):
        script, url = REPO / "examples/dispatcher.py", f"http://127.0.0.1:{port}"
        return fleet.spawn(name, sys.executable, "-B", script, url, "--seconds=inf")

    threading.Thread(target=asyncio.run, args=[proxy()], daemon=True).start()
    old = agent("old", API)
    need(until(lambda: '"kw"' in fleet.log("old"), 30), "the old agent sold nothing")
    new = agent("new", PROXY)
    is_over = until(lambda: old.poll() is not None, 20)
    need(new.poll() is None, f"the new agent exited: {fleet.log('new')}")
    print(fleet.log("new")[-300:])
    return not is_over, f"taken over: {is_over}, after {refusals} refusals"


main(case)
