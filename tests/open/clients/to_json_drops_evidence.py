#!/usr/bin/env python3
"""`view.to_json()` of a view taken with `proof=True` is a file for `stillframe verify`.

Steps: one of 4 nodes equivocates and is caught. Save a Python scan and a Python update-then-scan, each with
`proof=True`, by `to_json()`. Verify both, and the node's own answer for comparison.
Expected: each verifies, and prints `Proven: ...`. Got: Python's files are "NOT verified".
CONTROL=1 has no liar, so the files must verify and prove nothing.
"""

import lib

CLIENT = """
import sys, stillframe
with stillframe.Client(sys.argv[1]) as node:
    open("scan.json", "wb").write(node.scan(proof=True).to_json())
    open("update_then_scan.json", "wb").write(node.update_then_scan(b"claim", proof=True)[1].to_json())
"""


def case():
    liar, (node, *_) = lib.cluster_with_liar(lies=not lib.CONTROL)
    assert lib.python(CLIENT, lib.url(node)).wait(60) == 0, "the Python client failed"
    with open("raw.json", "wb") as raw:
        raw.write(lib.call(node, "/v1/scan?proof=true")[1])

    def fault(file):
        done = lib.run(lib.SF, "verify", file, "--roster", "c/roster.toml", check=False)
        is_proven = f"Proven: the key of slot {liar} " in done.stdout
        if done.returncode or is_proven == lib.CONTROL:
            return f"exit {done.returncode}: {' '.join((done.stderr or done.stdout).split())}"

    assert not fault("raw.json"), "the node's own answer does not verify"
    faults = list(filter(None, map(fault, ("scan.json", "update_then_scan.json"))))
    return (
        faults,
        f"the node's answer verifies, and {len(faults)} of Python's 2 files fail {faults[:1]}",
    )


lib.main(case)
