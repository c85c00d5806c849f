#!/usr/bin/env python3
"""Calls that are in flight at a node when it learns that it is retired wait out their whole timeout.

Five nodes. Node 4 is cut off, and takes an update and a scan with a timeout of 25 s. It is retired, and its line comes back.
Expected: both end with `stopped` once the node knows, as a new call does at once. Got: `no_quorum` at their timeout, which may be 10 minutes.
Cause: `Handle` looks for a retirement only as a call begins. CONTROL=1 does not retire the node.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import *

TIMEOUT, GROUP = 25, 20000
CUT = f"""table inet cut {{ chain out {{ type filter hook output priority 0;
    meta skgid {GROUP} meta l4proto {{ tcp, udp }} th sport != {API + 4} drop
    meta l4proto {{ tcp, udp }} th dport {PEER + 4} drop
}}; }}"""


def timed(method, path, body=None):
    status, answer = call(
        4, method, f"{path}?timeout_ms={TIMEOUT * 1000}", body, TIMEOUT
    )
    return time.monotonic(), f"{status} {answer.get('error', '')}"


def case(fleet):
    fleet.create(5)
    fleet.start(4, under=("setpriv", f"--regid={GROUP}", "--clear-groups"))
    fleet.up(0, 1, 2, 3)
    fleet.write(4, b"first")
    sh("nft", CUT)
    with ThreadPoolExecutor() as pool:
        calls = [
            pool.submit(timed, "PUT", "/v1/slot", b"x"),
            pool.submit(timed, "GET", "/v1/scan"),
        ]
        began = time.monotonic()
        if not CONTROL:
            fleet.must("roster", "retire", 4)
            fleet.submit()
        time.sleep(1)
        need(not any(it.done() for it in calls), "a call ended too soon")
        sh("nft", "delete table inet cut")
        knows = lambda: (
            call(4, "GET", "/v1/scan?timeout_ms=200")[1].get("error")
            == (None if CONTROL else "stopped")
        )
        need(until(knows, 15), "the node did not hear from the others")
        known = time.monotonic()
        need(known < began + TIMEOUT - 8, "the node heard too late")
        ends = [
            (round(at - known, 1), what) for at, what in (it.result() for it in calls)
        ]
    return (
        any(late > 6 for late, _ in ends),
        f"seconds after the node knew, the update and the scan ended: {ends}",
    )


main(case)
