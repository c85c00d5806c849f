#!/usr/bin/env python3
"""A writer that has been replaced still gets 200, and its value replaces its successor's.

docs/api.md promises 409 `fenced` to an earlier writer, and that an update which was given up on
cannot undo an acknowledged one. Here the first program's step 1 takes its ticket before the second
program begins its opening, and arrives after that is acknowledged. There is no fault.
Trigger: two programs start together, so the second scans between the two saves of the first's opening.
Cause: the second then opens with the first's writer. `Stamps::judge` in crates/api/src/stamp.rs bars
only writers above the scanned seq, and `Admitted::pass` lets the stamps overrule the tickets.
CONTROL=1: the second program scans once the first's opening has been answered.
"""

import concurrent.futures

import lib

TRIES = 10


def ticket():
    return lib.call(0, "POST", "/v1/ticket")[1]["ticket"]


def write(value, writer, step, taken=None):
    return lib.put(0, value, f"stamp={writer}.{step}&ticket={taken or ticket()}")


def case(_cluster):
    pool, reached, undone = concurrent.futures.ThreadPoolExecutor(), 0, 0
    for _ in range(TRIES):
        before = scanned = lib.slot(0, at=0)[0]
        opening = pool.submit(write, "the first opens", before, 0)
        if lib.CONTROL:
            opening.result()
        while scanned == before:
            scanned = lib.slot(0, at=0)[0]
        status, first = opening.result()
        lib.need(status == 200, f"the first opening failed: {first}")
        early = ticket()
        status, second = write("the second opens", scanned, 0)
        if status != 200:
            continue
        reached += 1
        status, _ = write("the first's step", first["seq"], 1, early)
        seq, value = lib.slot(0)
        undone += value != "the second opens"
        print(f"writers {first['seq']}, {second['seq']}: {status}, {value!r} at {seq}")
    lib.need(reached, "no second opening was acknowledged")
    return undone, f"the replaced writer undid its successor in {undone} of {reached}"


lib.run(case)
