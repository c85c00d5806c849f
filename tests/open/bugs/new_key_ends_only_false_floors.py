"""A site's new key ends the false floors of its last, and no true one.

Steps: a client has a false floor from a site, which then gets a new key. Another client has seen an update there. The fleet is
put back on disk images from before that update, and then the site gets its key.
Got: see journal/bugs/false-floor.md.
"""

import os
import shutil
from pathlib import Path

from harness.fleet import PROGRAM, Site, kill, on_loopback, sign, start, submit
from harness.steps import Verdict, must, run


def case() -> Verdict:
    sites = on_loopback(4)

    def is_served(client: str) -> bool:
        state = {"XDG_STATE_HOME": str(Path(client).absolute())}
        scan = run(PROGRAM, "scan", "--node", sites[0].url, env=os.environ | state)
        print(client, scan.stderr[:120])
        return scan.returncode == 0

    def mount(disk: str) -> None:
        for site in sites:
            must("mount", "-o", "loop", f"{site.dir}.{disk}", site.dir)

    for site in sites:
        must("mkfs.ext4", "-d", site.dir, f"{site.dir}.disk", "32M")
    mount("disk")
    start(sites)[1].save(b"first")
    kill(sites)
    for site in sites:
        must("umount", site.dir)
        must("cp", f"{site.dir}.disk", f"{site.dir}.image")
    mount("disk")
    start(sites)[1].save(b"saved")
    assert is_served("witness") and is_served("victim")
    [floor] = (it for it in Path("victim").rglob("*.*") if it.suffix[1:].isdigit() and it.is_file())
    floor.rename(floor.with_suffix(f".{10**18}"))
    kill(sites)

    for site in sites:
        must("umount", site.dir)
    must("mount", "-t", "tmpfs", "none", "/dev/shm")
    must("mount", "-t", "tmpfs", "none", "/var/tmp")
    mount("image")
    start(sites)
    old, new = sites[0], Site(9)
    must(PROGRAM, "keygen", "--dir", new.dir)
    sign("rekey", 0, "--key", new.dir / "public.key")
    submit(sites[1])
    old.kill()
    shutil.copy(old.dir / "node.toml", new.dir)
    new.api_port, new.url = old.api_port, old.url
    new.give_roster()
    start([new])
    served = [is_served(it) for it in ["victim", "witness"]]
    return served != [True, False], f"the victim and the witness are served: {served}"
