"""What each run consists of."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Plan:
    faults: str  # Methods of `Changes`. One that is named twice is drawn twice as often.
    voters: int = 7
    followers: int = 0  # Every third is behind NAT.
    light: int = 2
    observers: int = 1
    hidden: int = 0  # Voters behind NAT.
    tcp_only: int = 0  # Voters whose firewalls drop UDP. With any, all paths also lose large packets.
    liars: int = 0
    lie: str = "mixed"  # As for `stillframe-liar`, or "gateway" for liars that lie to guests.
    feed_lie: str = ""  # The liars tell this to followers too.
    lying_followers: int = 0
    hostile: str = ""  # A lie for each of the last light sites.
    thin_kbit: int = 0  # The rate of the links that `thin` slows.
    round_trip_ms: int = 0
    repeated: float = 0  # With a round trip, the share of packets that come again seconds later.
    own_disks: bool = False  # Each site has a file system whose power can be cut.
    no_disks: bool = False  # A guest of each kind can write nowhere.
    large: bool = False  # Views are so large that both libraries take values ahead.
    equal: bool = False  # Most values are one of two.
    ranked: bool = False  # Updates have stamps or fences, and come from rival programs.
    upgrades: bool = False  # It needs a next release.
    from_release: bool = False  # The first program is the last release.
    traders: int = 1  # A site's programs that reserve. They share their claims, and so race on them.
    bidders: int = 0  # The same for bids, which have two pools of their own.
    full_lists: bool = False  # Bids have long ids, and their pools keep few periods listed.
    proofs: float = 0.01  # The share of the scans over bare HTTP that ask for a proof.
    wide: bool = False  # Most slots are never written, so the rest stand for a whole view.
    main_slots: bool = False  # Followers are mostly asked only for the slots of voters and followers.
    totals: bool = False  # Values are JSON, and each site asks for totals of them.
    archives: int = 0  # So many correct sites have one, of each role in turn.
    asks_ages: bool = False  # Each site's status page is open.
    gap: float = 0.1  # A client's mean pause, in seconds.
    storms: int = 2
    storm_seconds: float = 22
    needs: str = ""  # Counts that must not be zero, or the run has missed its case.


PLANS = {
    "crashes": Plan("kill restart pause cut wipe blackout copy wipe_guest old_guest", asks_ages=True),
    "power": Plan("power power restart cut wipe move wipe_guest", own_disks=True, large=True),
    "guests": Plan(
        "rekey_light wipe_guest old_guest admit limit retire_light blackout cut",
        voters=4,
        light=4,
        round_trip_ms=50,
    ),
    "joining": Plan("power demote add rekey retire admit cut refile readdress", voters=8, own_disks=True),
    "hidden": Plan(
        "kill pause cut blackout wipe readdress image withdraw rebind rebind rekey",
        hidden=4,
        equal=True,
        large=True,
    ),
    "relays": Plan(
        "pause kill cut blackout move wipe tune rebind", voters=16, liars=4, hidden=8, gap=0.3, needs="lies"
    ),
    "echoes": Plan(
        "restart restart blackout rebind readdress rekey wipe wipe_guest",
        hidden=3,
        round_trip_ms=10,
        repeated=0.5,
    ),
    "disasters": Plan("disaster blackout demote rekey pool copy wipe_guest", voters=5, large=True),
    "equivocators": Plan(
        "blackout restart move rekey_light cut",
        liars=2,
        lie="equivocate+fork+sign-anything+launder",
        large=True,
        needs="lies",
    ),
    "polls": Plan(
        "blackout blackout cut pause image move",
        voters=13,
        liars=3,
        lie="false-vote+phantom-vote+withhold-shares+recant",
        round_trip_ms=40,
        gap=0.2,
        needs="lies",
    ),
    "gateways": Plan(
        "kill restart move wipe_guest old_guest cut",
        light=7,
        liars=2,
        lie="gateway",
        hostile="equivocate usurp hurry bloat",
        gap=0.15,
    ),
    "marks": Plan(
        "restart restart restart_guests restart_guests blackout cut pause move",
        followers=2,
        light=4,
        observers=2,
        liars=2,
        lie="forget",
        hostile="equivocate equivocate",
        no_disks=True,
        gap=0.2,
        needs="marks with no disk, lies",
    ),
    "thin": Plan(
        "thin thin thin thin restart move image cut blackout",
        light=1,
        thin_kbit=400,
        gap=0.06,
        storm_seconds=40,
        needs="away",
    ),
    "waylaid": Plan(
        "thin thin thin restart cut",
        light=1,
        liars=1,
        lie="waylay",
        thin_kbit=400,
        gap=0.06,
        storms=1,
        storm_seconds=40,
        needs="away, lies",
    ),
    "starved": Plan(
        "starve starve starve thin restart move cut blackout wipe",
        followers=2,
        light=1,
        thin_kbit=400,
        bidders=1,
        storm_seconds=40,
        needs="starve",
    ),
    "away": Plan(
        "change_while_away restart",
        voters=11,
        thin_kbit=400,
        equal=True,
        asks_ages=True,
        storm_seconds=50,
        needs="change while away",
    ),
    "firewalls": Plan(
        "restart blackout cut wipe rekey wipe_guest rebind", tcp_only=2, hidden=2, round_trip_ms=10
    ),
    "terms": Plan(
        "lower_terms lower_terms periods rekey_light blackout wipe wipe_guest pause",
        traders=4,
        needs="terms, dropped",
    ),
    "bids": Plan(
        "kill restart pause cut wipe blackout copy wipe_guest wipe_guest old_guest move",
        voters=4,
        followers=2,
        bidders=2,
        gap=0.2,
        needs="bid granted, bid limit, bid given_back, bid-list, bid-range, verified",
    ),
    "bids-among-liars": Plan(
        "restart pause cut wipe_guest blackout move add rekey_light retire_light admit demote",
        voters=8,
        followers=2,
        light=3,
        liars=1,
        bidders=2,
        gap=0.25,
        needs="bid granted, bid limit, bid given_back, lies, roster rekey",
    ),
    "full-lists": Plan(
        "restart pause cut blackout rekey_light retire_light",
        voters=4,
        followers=1,
        light=4,
        traders=0,
        bidders=3,
        full_lists=True,
        archives=1,
        gap=0.2,
        storm_seconds=40,
        needs="bid granted, full list, list in a give-back, ledger rows, roster rekey",
    ),
    "history": Plan(
        "power power restart pause cut wipe wipe_guest move kill_archive pause_archive drop_index",
        voters=4,
        followers=2,
        own_disks=True,
        bidders=1,
        totals=True,
        archives=3,
        gap=0.15,
        needs="kept, in a gap, ledger rows, total, verified",
    ),
    "absent-archive": Plan(
        "shelve_archive shelve_archive restart pause wipe_guest wipe_guest",
        voters=4,
        followers=1,
        traders=3,
        bidders=3,
        archives=2,
        storms=3,
        needs="partial rows",
    ),
    "wide": Plan(
        "kill restart pause cut wipe blackout wipe_guest wipe_guest old_guest move kill_archive",
        voters=4,
        followers=1,
        light=1,
        bidders=1,
        wide=True,
        totals=True,
        archives=1,
        gap=0.4,
        needs="kept, total, bid granted, verified, all slots",
    ),
    "admission": Plan(
        "admit_crowd admit_crowd budget budget power power restart pause cut wipe wipe_guest old_guest",
        followers=1,
        light=3,
        liars=1,
        lie="gateway",
        own_disks=True,
        bidders=1,
        wide=True,
        gap=0.3,
        needs="crowd, roster limit, bid granted, all slots",
    ),
    "host-lists": Plan("apply apply operator restart cut power", own_disks=True, needs="roster apply"),
    "followers": Plan(
        "kill restart pause cut wipe blackout copy wipe_guest wipe_guest old_guest move rebind",
        voters=4,
        followers=6,
        light=1,
        large=True,
        needs="at follower",
    ),
    "feeds": Plan(
        "blackout restart cut pause move pool wipe_guest",
        followers=4,
        light=1,
        liars=2,
        lie="false-vote+phantom-vote+equivocate+fork+withhold-shares+recant",
        round_trip_ms=40,
        gap=0.2,
        needs="at follower, lies",
    ),
    "lying-feeds": Plan(
        "restart cut pause move blackout wipe_guest old_guest",
        followers=8,
        light=1,
        liars=2,
        lie="false-vote+phantom-vote+sign-anything",
        feed_lie="mixed",
        lying_followers=4,
        round_trip_ms=10,
        gap=0.2,
        needs="at follower, lies",
    ),
    "main-slots": Plan(
        "restart restart cut pause move blackout wipe_guest wipe_guest old_guest",
        voters=4,
        followers=5,
        light=10,
        liars=1,
        lie="false-vote+phantom-vote+sign-anything",
        feed_lie="mixed",
        lying_followers=1,
        main_slots=True,
        totals=True,
        proofs=0.5,
        gap=0.3,
        needs="proof at follower, lies",
    ),
    "roles": Plan(
        "follow follow promote promote add_follower rekey_follower retire_follower old_role old_role "
        "restart cut wipe blackout old_guest",
        voters=6,
        followers=3,
        light=1,
        gap=0.2,
        needs="new follower, new voter, old_role",
    ),
    "upgrade": Plan(
        "upgrade upgrade upgrade downgrade switch switch kill cut blackout",
        upgrades=True,
        needs="roster version",
    ),
    "writers": Plan("kill restart pause cut wipe blackout copy wipe_guest move", ranked=True),
    "manual": Plan(
        "add admit rekey retire retire_light demote readdress operator withdraw apply apply",
        hidden=3,
        gap=0.4,
        storms=1,
    ),
    "rolling": Plan(
        "", upgrades=True, from_release=True, gap=0.3, needs="granted, verified, roster version, downgrade"
    ),
    "roll-and-back": Plan(
        "",
        followers=3,
        bidders=1,
        archives=1,
        upgrades=True,
        gap=0.3,
        needs="at follower, bid granted, ledger rows, kept, downgrade",
    ),
}
HOUR = Plan("", light=4, observers=2)
