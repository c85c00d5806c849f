"""`verify` passes a true ledger in which an id was used again after its site had forgotten it.

Steps: a site bids and gives back at once. It trades in other periods until it has forgotten those ids, and uses them again.
Got: the ledger is exact and has no mark, and `verify` rejects it, since it takes two bids with one id for one.
Control: the later bids have new ids.
"""

from harness.fleet import PROGRAM, ROSTER, Site, on_loopback, start
from harness.reused_ids import forget_departed_ids
from harness.steps import CONTROL, Verdict, must, need, reach, run, spawn

COUNT = 10


def case() -> Verdict:
    sites, archive = start(on_loopback(4, "--pool=line=1000", "--rating=600")), Site(9)
    place = "--dir=archive", f"--listen=127.0.0.1:{archive.api_port}"
    spawn("archive", PROGRAM, "archive", f"--node={sites[0].url}", *place)
    reach(archive.is_ready, "the archive records")

    def trade(name: str, period: int, amount: int) -> None:
        legs = [{"pool": "line", "from": period, "amounts": [amount]}]
        need(sites[3].post("/v1/bids", id=name, legs=legs)["granted"], "it is granted")
        sites[3].post(f"/v1/bids/{name}/give-back")

    for period in range(COUNT):
        trade(f"bid-{period}", period, 500)
    for count in range(70):
        trade(f"{count:0200}", 50, 1)
    forget_departed_ids(sites[3])
    for period in range(COUNT):
        trade(f"{'new' if CONTROL else 'bid'}-{period}", period, 300)
    sites[0].view()
    path = f"/v1/pools/line/ledger?from={COUNT - 1}&count=1"
    reach(
        lambda: (archive.ask("GET", path) or {}).get("given_back") == 800,
        "the archive has it",
    )
    refusals = []
    for period in range(COUNT):
        flags = (
            "ledger",
            "--pool=line",
            f"--from={period}",
            f"--proofs=period-{period}",
            "--json",
        )
        must(PROGRAM, "history", "--archive", archive.url, *flags)
        done = run(PROGRAM, "verify", f"period-{period}", "--roster", ROSTER)
        refusals += [done.stderr] if done.returncode else []
    return bool(
        refusals
    ), f"{len(refusals)} of {COUNT} true ledgers were rejected: {refusals[:1]}"
