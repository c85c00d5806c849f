#!/usr/bin/env python3
"""Re-keying a proven liar frees power that its site had sold, so a period is oversold.

What a user sees: a site sells 600 kW by the rules. Its key is stolen, and scans mark the slot
`equivocated`, so the others count it at 600 kW and sell only 400 more. The operator gives the slot
a new key, as the runbook says. The others then sell those 600 kW again: 1,600 of 1,000 kW.

Trigger: the thief saves a low claim and is then caught. The key is replaced (or, with RETIRE=1, the
site is retired) before the period that the site had sold is over. Until the thief is caught nobody
can tell, so this script sells nothing then.

Cause: the mark goes with the key, but the value that the key signed stays. `Fleet.report` in
examples/fleet.py then believes it, although the same agent has just seen it marked.

CONTROL=1 leaves the change of roster out.
"""

import asyncio
import os
import subprocess
import sys
import time

from lib import API, CONTROL, PROGRAM, REPO, call, main, need, scan, until

sys.dont_write_bytecode = True
sys.path[:0] = [str(REPO / "python/src"), str(REPO / "examples")]

PERIOD_SECONDS = 900
LOW = '{"period": 0, "kw": 0}'


def first_liar(fleet):
    liar = [PROGRAM.with_name("stillframe-liar"), "--lie=equivocate", "--print-liars"]
    need(liar[0].exists(), "there is no stillframe-liar")
    return int(subprocess.check_output([*liar, f"--dir={fleet.root / 'node-0'}"]))


def steal(fleet, site):
    need(call(site, "PUT", "/v1/slot", LOW)[0] == 200, "the low claim was not saved")
    fleet.kill(site)
    liar = PROGRAM.with_name("stillframe-liar")
    folder = fleet.root / f"node-{site}"
    fleet.nodes[site] = fleet.spawn(
        "thief", liar, "--lie=equivocate", f"--dir={folder}"
    )
    fleet.ready(site)

    def is_marked():
        call(site, "PUT", "/v1/slot?timeout_ms=1000", LOW)
        return scan((site + 1) % 4)["slots"][site].get("equivocated")

    need(until(is_marked, 20), "the slot was not marked")
    fleet.kill(site)


async def trade(fleet):
    import stillframe
    from agent import Agent

    robbed = first_liar(fleet)
    period, agents, sales = int(time.time() / PERIOD_SECONDS) + 1, {}, []
    for site in range(4):
        node = stillframe.AsyncClient(f"http://127.0.0.1:{API + site}")
        agents[site] = Agent(node, dict, PERIOD_SECONDS)
        await agents[site].open()
    runs = {site: asyncio.create_task(agent.run()) for site, agent in agents.items()}
    second, third, _ = (site for site in agents if site != robbed)

    async def sell(site, kw):
        if is_sold := await agents[site].reserve(period, kw):
            sales.append(kw)
        return is_sold

    need(await sell(robbed, 600), "the first sale failed")
    runs[robbed].cancel()
    await asyncio.sleep(0.5)
    await asyncio.to_thread(steal, fleet, robbed)
    await asyncio.sleep(2)
    need(await sell(second, 400), "the second sale failed")
    need(not await sell(third, 600), "the liar did not count as 600 kW")
    if not CONTROL:
        fleet.must("keygen", "--dir=new")
        rekey = "rekey", robbed, "--key=new/public.key"
        fleet.must(
            "roster", *(("retire", robbed) if os.environ.get("RETIRE") else rekey)
        )
        submit = "roster", "submit", f"--node=http://127.0.0.1:{API + second}"
        await asyncio.to_thread(fleet.must, *submit)
    await asyncio.sleep(3)
    await sell(third, 600)
    return sum(sales) > 1000, f"sold {sales}: {sum(sales)} of 1000 kW"


main(lambda fleet: asyncio.run(trade(fleet)))
