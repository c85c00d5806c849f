#!/usr/bin/env python3
"""An armed site switches at the agreed time by its own clock, and `cancel` ends an arming.

Steps: the site's clock is 6 s fast (a `date` on the PATH adds the error; the machine's clock is not
touched). `upgrade arm T` shows that, by the seconds left. The operator sets the clock right, and then
  again:  arms for T again;
  cancel: cancels, and arms for T again;
  only:   does no more;
  later:  arms for T + 2.
Expected: one switch, at the time last armed.
Got: in the first three cases the first timer switches the site 6 s early.
CONTROL=1 gives the site a clock that is right from the start.
"""

from lib import *

ERROR, LEAD = 0 if CONTROL else 6, 11
os.mkdir("path")
with open("path/date", "w") as shim:
    shim.write(
        f'#!/bin/sh\nexec {shutil.which("date")} -d "$(cat {WORK}/error) seconds" "$@"\n'
    )
os.chmod("path/date", 0o755)
must("init", "--nodes", 4, "--dir", "c")


def upgrade(site, *args):
    env = dict(
        os.environ,
        PATH=f"{WORK}/path:{os.environ['PATH']}",
        PROGRAM=f"{WORK}/{site}/stillframe",
        DIR=f"{WORK}/c/node-0",
        RESTART=f"{shutil.which('date')} +%s.%N >>{WORK}/{site}/switches",
    )
    done = sp.run(
        [f"{REPO}/deploy/upgrade", *map(str, args)],
        env=env,
        capture_output=True,
        text=True,
    )
    need(done.returncode == 0, f"upgrade {args} failed: {done.stderr.strip()}")
    print(f"{site}: {args[0]}: {done.stdout.strip()}")


sites = ("again", "cancel", "only", "later")
sh(f"echo {ERROR} >error")
for site in sites:
    sh(f"mkdir {site} && echo old >{site}/stillframe && touch {site}/switches")
    upgrade(site, "stage", PROGRAM)
at = int(time.time()) + LEAD
for site in sites:
    upgrade(site, "arm", at)
time.sleep(1)
sh("echo 0 >error.new && mv error.new error")
upgrade("again", "arm", at)
upgrade("cancel", "cancel")
upgrade("cancel", "arm", at)
upgrade("later", "arm", at + 2)
time.sleep(at + 5 - time.time())

faults = []
for site in sites:
    due = at + 2 * (site == "later")
    offsets = [
        round(float(line) - due, 1) for line in sh(f"cat {site}/switches").split()
    ]
    if len(offsets) != 1 or not -0.5 <= offsets[0] <= 2:
        faults.append(f"{site} {offsets}")
verdict(
    faults,
    "seconds from the armed time to the switch: " + ", ".join(faults)
    if faults
    else "all 4 sites switched once, at the armed time",
)
