"""An operator who makes followers of voters, and voters of followers. Nodes take their new roles unaided."""

import shutil

from .changes import Changes
from .sites import Site, must


class Roles(Changes):
    def has_cases_left(self) -> bool:
        return not self.noted.issuperset(self.plan.needs.split(", "))

    def change_role(self, site: Site, role: str, *words: object) -> None:
        self.back_up(site)
        self.sign(*words)
        self.submit([site])
        site.role, site.is_faulty = role, role == "voter"
        self.note(f"new {role}", site)

    def follow(self) -> None:
        if self.can_do_with_fewer():
            (site := self.one("voter")).is_faulty = True
            self.change_role(site, "follower", "demote", site.slot, "--follower")

    def promote(self) -> None:
        if self.spare() > len(self.thinned) and len(self.correct("follower")) > 1:
            site = self.one("follower")
            self.change_role(site, "voter", "promote", site.slot, "--key", site.folder / "public.key")

    def add_follower(self) -> None:
        self.bring("follower", None, "add", "--follower", "--region=r0", "--key")

    def rekey_follower(self) -> None:
        old = self.one("follower")
        self.bring("follower", old.slot, "rekey", old.slot, "--key", but=[old])

    def retire_follower(self) -> None:
        self.retire("follower")

    def back_up(self, site: Site) -> None:
        site.kill()
        shutil.rmtree(backup := site.log.with_suffix(".folder"), ignore_errors=True)
        must("cp", "-a", site.folder, backup)
        site.start()

    def old_role(self) -> None:
        """A site's whole folder is restored from before its last change of role."""
        saved = [it for it in self.correct() if it.log.with_suffix(".folder").exists()]
        if saved and self.spare() > 0:
            self.note("old_role", site := self.rng.choice(saved))
            site.kill()
            shutil.rmtree(site.folder)
            must("cp", "-a", site.log.with_suffix(".folder"), site.folder)
            site.is_faulty = site.role == "voter"
            site.start()
