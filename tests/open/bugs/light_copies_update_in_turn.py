"""Of two copies of a light site that only update, one stops.

Steps: both copies scan, the second a round later. They then update in turn, so that each entry would
land just above the other copy's.
Control: each scans before it updates.
"""

import os
import shutil

from harness.fleet import Site, on_lines, start
from harness.network import Line
from harness.steps import CONTROL, Verdict, need, reach, within


def case() -> Verdict:
    lines = [Line(it) for it in range(1, 7)]
    sites = on_lines(lines[:4], light=lines[4:5])
    voter, copies = sites[0], [sites[4], Site(5, lines[5].host)]
    shutil.copytree(copies[0].dir, copies[1].dir)
    start([*sites, copies[1]])
    for copy, rounds in zip(copies, [4, 1], strict=True):
        for _ in range(rounds):
            reach(lambda: voter.update(os.urandom(8)), "a round ends")
        reach(copy.view, "the copy scans")

    def has_one_stopped() -> bool:
        return not all(it.runs() for it in copies)

    failed: list[Site] = []
    for copy in copies * 10:
        if CONTROL:
            copy.view()
        if not copy.ask("PUT", "/v1/slot?timeout_ms=30000", os.urandom(8)):
            # An update that finds the other copy's value gives way to that, but only once.
            if copy not in failed and not within(3, has_one_stopped):
                failed.append(copy)
                continue
            need(within(30, has_one_stopped), "a stop explains it")
            break
    statuses = [it.process.poll() for it in copies]
    return set(statuses) != {4, None}, f"the copies' exit statuses: {statuses}"
