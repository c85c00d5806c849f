"""The fleet of the scripts on a status's `unheard_followers`."""

from pathlib import Path

from harness.fleet import Site, on_lines, start
from harness.network import Line, delay


def with_two_followers(round_trip_ms: int = 0) -> list[Site]:
    """Starts four voters and two followers, each on a line of its own, and waits until all serve."""
    lines = [Line(it) for it in range(6)]
    Path("followers.csv").write_text(
        "host\n" + "\n".join(it.address for it in lines[4:])
    )
    on_lines(lines[:4], "--follower-hosts=followers.csv")
    if round_trip_ms:
        delay(lines, round_trip_ms // 2)
    sites = [Site(at, it.host) for at, it in enumerate(lines)]
    start(sites[:4])
    for follower in sites[4:]:
        follower.start()
    for follower in sites[4:]:
        follower.view()
    return sites
