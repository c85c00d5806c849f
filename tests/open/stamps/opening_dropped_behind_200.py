#!/usr/bin/env python3
"""A new program's opening gets 200, its value is dropped for an older one, and it shuts no one out.

Trigger: two programs start at about one time, with round trips of 80 ms between nodes. The second
scans between the two saves of the first's opening, and so sees the first's writer as the slot's seq.
It opens once the first's step 1 has been acknowledged.
Cause: `Stamps::judge` in crates/api/src/stamp.rs takes step 0 of a writer that it gave out for a late
step, though its ticket is the highest.
CONTROL=1: the second program scans after the first's opening is acknowledged.
"""

import asyncio

import lib


async def case(cluster):
    import stillframe

    first, second = (
        stillframe.AsyncClient(lib.url(0)),
        stillframe.AsyncClient(lib.url(0)),
    )
    before = (await first.scan()).slots[0].seq
    opening = asyncio.create_task(first.update("first, opening", stamp=(before, 0)))
    if lib.CONTROL:
        await opening
    while (scanned := (await second.scan()).slots[0].seq) == before:
        pass
    writer = (await opening).seq
    lib.need(lib.CONTROL or scanned == writer, "the scan missed the moment")
    await first.update("first, step 1", stamp=(writer, 1))
    try:
        ack = await second.update("second, opening", stamp=(scanned, 0))
    except stillframe.Refused as refusal:
        return False, f"the second opening was refused: {refusal}"
    value = lib.slot(0)[1]
    status, _ = lib.put(0, b"first, step 2", f"stamp={writer}.2")
    return value != "second, opening" or status == 200, (
        f"the second opening got {ack}, the slot held `{value}`, and the first's next step got {status}"
    )


lib.run(case, client=True, delay_ms=40)
