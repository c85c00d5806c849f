#!/usr/bin/env python3
"""`stillframe update` exits 0, and the slot keeps a value that was acknowledged before it began.

Trigger: a program writes with stamps and no tickets, as the documents of 0.2.0 show. Its step 2 is
acknowledged. The command then takes its ticket, and the program's step 1 arrives late, before the
command's value does.
Cause: `Admitted::pass` in crates/api/src/gate.rs raises `highest` to the position of the overtaken
step, although it queues only step 2's value again. The command's ticket is then below `highest`.
CONTROL=1: step 1 never arrives.
"""

import subprocess

import lib


def case(cluster):
    path = lib.SlowPath()
    status, ack = lib.put(0, b"opening", f"stamp={lib.slot(0)[0]}.0")
    lib.need(status == 200, ack)
    writer = ack["seq"]
    lib.need(lib.put(0, b"step 2", f"stamp={writer}.2")[0] == 200, "step 2 failed")

    path.hold(b"the newest value")
    words = "update", "the newest value", f"--node={lib.PROXY_URL}"
    command = cluster.spawn(cluster.program, *words, stdout=subprocess.PIPE, text=True)
    lib.need(path.caught.wait(3), "the command sent nothing")
    if not lib.CONTROL:
        lib.need(lib.put(0, b"step 1", f"stamp={writer}.1")[0] == 200, "step 1 failed")
    path.release()
    said = command.communicate()[0].strip()
    lib.need(command.returncode == 0, "the command failed")
    value = lib.slot(0)[1]
    return (
        value != "the newest value",
        f"the command said `{said}`, and the slot holds `{value}`",
    )


lib.run(case)
