#!/usr/bin/env python3
"""Liars make a correct node hold ever more memory, the longer the fleet has been idle.

22 members, idle, of which 7 lie (`stockpile`). For 60 s they have one batch of the last round after another sealed in
secret, each with 64 KiB for each of their slots. They then show the seals to a victim, which vouched for none.

Expected: its resident memory grows by less than 32 MiB. The batches that a voter vouches for may take only 24.
Got: it grows by the size of all the seals, and stays there while the fleet is idle. IDLE_S sets the 60 s.

Cause: `Kernel::join` (crates/kernel/src/acceptor.rs) keeps every valid seal with its values until four rounds have
passed, even one that adds nothing. Vouches are only paced, so an idle round can have any number of seals.

CONTROL=1: the seals are made and never shown.
"""

import os
import time

from lib import CONTROL, each, main, need, wait

IDLE_S = int(os.environ.get("IDLE_S", "60"))


def case(fleet):
    def mebibytes(node):
        with open(f"/proc/{fleet.running[node].pid}/status") as status:
            return (
                next(int(it.split()[1]) for it in status if it.startswith("VmRSS"))
                // 1024
            )

    everyone, fleet.liars = range(fleet.size), 7
    liars = fleet.cast("stockpile", fleet.seed, fleet.liars)
    correct = [it for it in everyone if it not in liars]
    for node in everyone:
        fleet.start(node, "stockpile" if node in liars else None)
    fleet.ready(everyone)
    for _ in range(20):
        need(
            all(each(lambda it: fleet.put(it, b"before", 10), correct)),
            "the fleet did not start",
        )
    time.sleep(2)
    before = [mebibytes(it) for it in correct]
    each(lambda it: fleet.put(it, b"x" * 16, 0.05), liars)
    time.sleep(IDLE_S)
    seals = len(need(fleet.said("stockpile: sealed"), "nothing was sealed")) - 1
    need(seals >= 20, f"only {seals} batches were sealed")
    if not CONTROL:
        fleet.signal(3)
        need(
            wait(lambda: len(fleet.said("stockpile: shown")) >= seals, 120),
            "not all were shown",
        )
    time.sleep(5)
    growths = {it: mebibytes(it) - old for it, old in zip(correct, before, strict=True)}
    print(growths)
    need(fleet.scan(fleet.victim, 30), "the victim does not scan")
    return growths[fleet.victim] >= 32, (
        f"after {seals} seals in {IDLE_S} s, the victim had grown by {growths[fleet.victim]} MiB"
    )


main(case, 22, "stockpile")
