"""Steps for the cases in which a guest could lose a liar's mark."""

from pathlib import Path

from harness.fleet import PROGRAM, Site
from harness.steps import must, reach, spawn

LIAR = Path(PROGRAM).with_name("stillframe-liar")
LIGHT = 4


def boot_with_no_disk(site: Site) -> None:
    script = (
        "mount -t tmpfs none /dev/shm && mount -t tmpfs -o ro none /var/tmp && "
        'mount -o bind,ro "$1" "$1" && exec "$0" node --dir "$@"'
    )
    command = "unshare", "--mount", "sh", "-c", script, PROGRAM, site.dir
    listen = f"--set=api.listen=127.0.0.1:{site.api_port}"
    site.process = spawn(site.dir.name, *site.host.enter, *command, listen)


def turn_forgetful(site: Site) -> None:
    site.kill()
    for seed in range(100):
        liar = LIAR, "--dir", site.dir, "--lie=forget", "--at-once", f"--seed={seed}"
        if int(must(*liar, "--print-liars")) == site.number:
            site.process = spawn("liar", *site.host.enter, *liar)
            return


def shows_mark(site: Site) -> bool:
    return bool(site.view()["slots"][LIGHT].get("equivocated"))


def convict(light: Site, voters: list[Site]) -> None:
    """Has the light site equivocate until every voter has the proof, and stops it."""
    liar = LIAR, "--dir", light.dir, "--guest-lie=equivocate"
    light.process = spawn("light", *light.host.enter, *liar)

    def is_convicted() -> bool:
        light.call("PUT", "/v1/slot?timeout_ms=500", b"value")
        return all(map(shows_mark, voters))

    reach(is_convicted, "every voter shows the mark")
    light.kill()
