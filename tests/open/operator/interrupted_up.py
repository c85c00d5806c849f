#!/usr/bin/env python3
"""`up` makes a cluster if there is none, and `init` writes a complete folder for each node.

Steps: stop `stillframe up --nodes 7` by Ctrl-C as soon as node-1's folder appears, and likewise
`stillframe init` by SIGKILL. Make `init` fail on a full disk, and then give it room. After each, run the same command
again, and then see whether `up` brings up a cluster there.
Expected: it does, whether the first run left nothing or the second repairs it.
Got: half a cluster stays. Each later run exits 1 with "a cluster is never overwritten".
CONTROL=1 lets the first run finish.
"""

import signal

from lib import *

FLAGS = ["--nodes", 7, "--api-port", API, "--peer-port", PEER]
faults = []


def interrupt(command, folder, sent):
    for _ in range(20):
        shutil.rmtree(folder, ignore_errors=True)
        first = spawn(
            [PROGRAM, command, "--dir", folder, *FLAGS],
            stdout=sp.DEVNULL,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        need(
            until(lambda: os.path.exists(f"{folder}/node-1"), 10, gap=0),
            "no folder was made",
        )
        if CONTROL:
            time.sleep(2)
        first.send_signal(sent)
        first.wait(20)
        if not os.path.exists(f"{folder}/node-6/roster.toml") or CONTROL:
            return


def judge(case, command, folder):
    left = sorted(os.listdir(folder)) if os.path.exists(folder) else []
    if command == "init":
        run("init", "--dir", folder, *FLAGS)
    with open("said", "w") as said:
        up = spawn([PROGRAM, "up", "--dir", folder, *FLAGS], stdout=said, stderr=said)
    until(lambda: up.poll() is not None or all(map(is_ready, range(7))), 30)
    works = up.poll() is None and put(0, b"value")[0] == 200
    up.terminate()
    up.wait(20)
    print(f"{case} left {left}. Then up said:", sh("tail -n 1 said").strip())
    if not works:
        faults.append(f"{case} (left {len(left)} entries)")


interrupt("up", "a", signal.SIGINT)
judge("up after Ctrl-C", "up", "a")
interrupt("init", "b", signal.SIGKILL)
judge("init after SIGKILL", "init", "b")

sh(f"mkdir disk && mount -t tmpfs -o size={'256m' if CONTROL else '48k'} none disk")
cleanups.append("umount -l disk")
failed = run("init", "--dir", "disk/c", *FLAGS)
need(CONTROL or failed.returncode != 0, "the disk did not fill")
sh("mount -o remount,size=256m disk")
judge("init on a full disk", "init", "disk/c")
verdict(
    faults,
    f"{len(faults)} of 3 cases left a cluster that no later run could use"
    + ": " * bool(faults)
    + ", ".join(faults),
)
