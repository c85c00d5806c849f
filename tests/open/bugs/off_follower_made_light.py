"""A site that was off while its role changed learns of that from any voter, and serves.

Steps: a follower is stopped. The operator promotes it and then demotes it to a light site, which is the only way from one to the other. It is started again.
Control: it is demoted to a follower.
"""

from harness.fleet import Site, init, need_running, sign, start, submit
from harness.steps import CONTROL, Verdict, within


def case() -> Verdict:
    init("--nodes", 4, "--followers", 1)
    *voters, site = start([Site(it) for it in range(5)])
    site.save(b"before")
    site.kill()
    sign("promote", 4, "--key", site.dir / "public.key")
    sign("demote", 4, *["--follower"] * CONTROL)
    submit(voters[0])
    site.start()
    serves = within(60, site.serves)
    need_running([*voters, site])
    status = site.status()
    seen = f"roster {status.get('roster')} of {voters[0].status()['roster']}"
    return not serves, f"it is under {seen}, and says: {site.call('GET', '/readyz')}"
