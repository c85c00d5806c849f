#!/usr/bin/env python3
"""A slot's value never goes back to one that scans have shown replaced, unless a client writes it again.

Steps: a site saves "first", and signs "second", which only the cutter gets. The cutter is paused, and the site is restarted with an empty disk.
Its first call is a reservation, so it signs its claims with "first". That entry is delayed until the cutter has had "second" certified.
Expected: scans go on showing "second". Got: they show "first" again.
Control: the site keeps its disk.
"""

import itertools

from lib import *


def case() -> tuple[bool, str]:
    os.environ["STILLFRAME_SET"] = "tuning.cutter_rounds=1000000000"
    fleet = Fleet(7, apart=True).start()
    fleet.do("pool", "line", "--limit", 1000, "--rating", 600)
    fleet.submit(fleet.sites[0])
    need(fleet.sites[0].serves(), "the fleet does not serve with its pool")
    cutter = fleet.sites[fleet.sites[0].status()["lead"]]
    owner, witness, *_ = (site for site in fleet.sites if site is not cutter)
    shown: list[str] = []

    def look_after_update_at(site: Site) -> str:
        site.put("another round")
        shown.append(value(need(until(witness.scan, 10), "no scan"), owner.slot))
        return shown[-1]

    # An entry from a roster's first rounds would lapse too soon.
    for _ in range(40):
        owner.put("first")
    cutter.firewall("output", 'oifname "wan" drop')
    owner.firewall("output", f'oifname "wan" ip daddr != {cutter.host} drop')
    owner.call("PUT", "/v1/slot?timeout_ms=400", b"second")
    cutter.pause()
    owner.kill()
    if not CONTROL:
        shutil.rmtree(owner.dir + "/data")
    # Otherwise its closed connections would still deliver the entry.
    sh(*owner.enter, "ss", "-K", "dst", "10.9.0.0/24")
    owner.firewall()
    owner.start()
    need(until(owner.is_ready, 30), "the site did not come back")

    # Polls pass as datagrams, and the entry waits.
    owner.firewall("output", 'oifname "wan" meta l4proto tcp drop')
    claim = b'{"pool": "line", "period": 1, "amount": 1}'
    call = ["POST", "/v1/reserve?timeout_ms=20000", claim, 25]
    threading.Thread(target=owner.call, args=call, daemon=True).start()
    time.sleep(0.4)
    owner.pause()
    cutter.firewall()
    cutter.resume()
    is_cut = until(lambda: look_after_update_at(cutter) == "second", 20)
    need(is_cut, "the earlier process's entry was not certified")
    owner.firewall()
    time.sleep(1.5)
    owner.resume()
    until(lambda: look_after_update_at(witness) == "first", 5)
    values = [it for it, _ in itertools.groupby(shown)]
    return values[-1] == "first", f"scans at one site showed {values}"


main(case)
