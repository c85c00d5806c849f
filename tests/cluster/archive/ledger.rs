//! What was sold, and what the fleet looked like at a sale.

use std::fs;

use base64_simd::STANDARD as BASE64;
use serde_json::json;
use stillframe_client::history::{Gap, Moment, Status};
use stillframe_client::{Bid, Claim, Keep, Leg};

use super::{Fleet, OBSERVER};
use crate::common::until;
use crate::rosters::assert_says;

pub fn claim(period: u64, amount: u64, id: &str) -> Claim {
    Claim { pool: "line".into(), period, amount, id: Some(id.into()), receipt: true }
}

impl Fleet {
    /// Saves the answer as `grants/NAME.json`, and says whether it is a grant.
    async fn reserve(&self, node: usize, claim: Claim, name: &str) -> bool {
        let answer = self.cluster.client(node).reserve(&claim).await.unwrap();
        fs::create_dir_all(self.path("grants")).unwrap();
        let path = self.path(&format!("grants/{name}.json"));
        fs::write(path, serde_json::to_vec(&answer).unwrap()).unwrap();
        answer.granted
    }

    /// The export's headings and sites' rows, and its rows for gaps.
    pub(super) fn ledger_csv(&self, from: u64, count: u64) -> (Vec<String>, Vec<String>) {
        let csv = self.history(&format!("ledger --pool=line --from={from} --count={count} --rows"));
        csv.unwrap().lines().map(String::from).partition(|it| !it.starts_with(','))
    }

    /// Waits until the ledger has these totals of what was claimed, given back, kept and undecided.
    pub(super) async fn await_ledger(&self, from: u64, count: u64, expected: [u64; 4]) {
        until(&format!("the ledger says {expected:?}"), async || {
            let it = self.archive().ledger("line", from, count).await.unwrap().amounts;
            [it.claimed, it.given_back, it.kept, it.undecided] == expected
        })
        .await;
    }
}

#[tokio::test]
async fn yesterdays_total_stays_right_when_its_periods_have_left_every_list() {
    let mut fleet = Fleet::recording().await;
    fleet.cluster.operate("roster pool line --periods=2").unwrap();
    fleet.cluster.submit_once_all_are_heard(0).await;
    assert!(fleet.reserve(0, claim(10, 600, "a"), "a").await);
    assert!(fleet.reserve(0, claim(10, 600, "a"), "a-again").await);
    assert!(!fleet.reserve(1, claim(10, 600, "b"), "refused").await);
    fleet.await_ledger(10, 1, [600, 0, 600, 0]).await;
    assert_eq!(fleet.cluster.client(0).give_back("line", 10, "a", 250).await.unwrap(), 250);
    assert!(fleet.reserve(1, claim(10, 500, "b"), "b").await);
    assert!(fleet.reserve(1, claim(11, 70, "c"), "c").await);
    fleet.await_ledger(10, 2, [1170, 350, 820, 0]).await;
    for (node, period) in [(0, 12), (0, 13), (1, 12), (1, 13)] {
        assert!(fleet.cluster.client(node).reserve(&claim(period, 1, "d")).await.unwrap().granted);
    }
    fleet.await_ledger(12, 2, [4, 0, 4, 0]).await;
    let room = fleet.cluster.client(2).free("line", 10).await.unwrap();
    assert!(room.sites.iter().all(|it| it.basis == "dropped") && room.sites.len() == 2);

    let (csv, _) = fleet.ledger_csv(10, 2);
    let rows = Vec::from_iter(csv.iter().map(|row| row.rsplitn(5, ',').last().unwrap()));
    assert_eq!(
        rows,
        [
            "pool,period,slot,claimed,given_back,kept,undecided,partial,doubtful",
            "line,10,0,600,350,250,0,false,false",
            "line,10,1,500,0,500,0,false,false",
            "line,11,1,70,0,70,0,false,false",
        ]
    );
    fleet.process = None;
    fs::remove_file(fleet.path("archive/index.redb")).unwrap();
    fleet.record(&[]).await;
    assert_eq!(fleet.ledger_csv(10, 2).0, csv);
    assert_says(fleet.history("ledger --pool=lime --from=10").unwrap_err(), "a pool \"lime\"");
    assert_says(fleet.history("ledger --pool=line --from=1 --count=0").unwrap_err(), "`count`");

    fleet.history("ledger --pool=line --from=10 --count=2 --proofs=day").unwrap();
    let totals = json!({"pool": "line", "from": 10, "count": 2, "claimed": 1170, "given_back": 350, "kept": 820,
        "undecided": 0, "partial": false, "partial_sites": [], "doubtful": false, "doubtful_sites": []});
    assert_eq!(fleet.verify("day").unwrap()["ledgers"], json!([totals]));
    let stated = fs::read_to_string(fleet.path("day/ledger.json")).unwrap();
    for (old, new) in [(":250,", ":251,"), (":820,", ":1170,"), ("\"count\":2", "\"count\":1")] {
        fs::write(fleet.path("day/ledger.json"), stated.replace(old, new)).unwrap();
        assert_says(fleet.verify("day").unwrap_err(), "ledger.json is NOT verified");
    }

    let verdict = fleet.verify("grants").unwrap();
    assert_eq!((&verdict["grants"], &verdict["refusals"]), (&json!(3), &json!(1)));
    let sums = json!({"pool": "line", "granted": 1170, "periods": {"10": 1100, "11": 70}, "sites": {"0": 600, "1": 570}});
    assert_eq!(verdict["pools"], json!([sums]));
    let grant = fs::read_to_string(fleet.path("grants/c.json")).unwrap();
    fs::write(fleet.path("grants/c.json"), grant.replace(":70,", ":700,")).unwrap();
    assert_says(fleet.verify("grants").unwrap_err(), "c.json is NOT verified");

    // In an open gap, a site may have given back any period that it had not dropped.
    fleet.cluster.kill(OBSERVER);
    let is_open = |it: &Status| it.gaps.last().is_some_and(|gap| gap.until.is_none());
    let status = fleet.await_status("it has lost its node", is_open).await;
    let (rows, gaps) = fleet.ledger_csv(11, 2);
    let is_partial = |row: &String| row.split(',').nth(7) == Some("true");
    assert_eq!(Vec::from_iter(rows[1..].iter().map(is_partial)), [false, true, true], "{rows:?}");
    assert_eq!(gaps.len(), status.gaps.len());
    let Gap { from, cause, .. } = status.gaps.last().unwrap();
    assert_eq!(gaps.last(), Some(&format!(",,,,,,,,,,{from},,{cause}")));
    assert!(fleet.archive().ledger("line", 20, 1).await.unwrap().amounts.partial);
}

#[tokio::test]
async fn bids_that_were_given_back_while_the_archive_was_away_are_whole_in_the_ledger() {
    let mut fleet = Fleet::recording().await;
    let (site, day) =
        (fleet.cluster.client(0), |id, kw| Bid::new(id, [Leg::new("line", 10, [kw; 96])]));
    let grant = site.bid(&day("seen", 100)).await.unwrap();
    fs::write(fleet.path("grant.json"), serde_json::to_vec(&grant).unwrap()).unwrap();
    fleet.await_ledger(10, 96, [9600, 0, 9600, 0]).await;
    fleet.history("sale grant.json").unwrap();
    fleet.process = None;
    for (id, keep) in [("withdrawn", Keep::NOTHING), ("halved", Keep::at_most(200))] {
        assert!(site.bid(&day(id, 400)).await.unwrap().granted);
        site.give_back_bid(id, &keep).await.unwrap();
    }
    fleet.record(&[]).await;
    fleet.await_ledger(10, 96, [900, 600, 300, 0].map(|it| 96 * it)).await;
    assert!(!fleet.archive().ledger("line", 10, 96).await.unwrap().amounts.partial);
    fleet.history("ledger --pool=line --from=10 --count=96 --proofs=day").unwrap();
    assert_eq!(fleet.verify("day").unwrap()["ledgers"][0]["given_back"], 96 * 600);
}

#[tokio::test]
async fn a_bid_that_was_forgotten_while_the_archive_was_away_makes_its_periods_partial() {
    let mut fleet = Fleet::recording().await;
    let site = fleet.cluster.client(0);
    // Each takes a third of the list, so the site forgets it within three more.
    let withdraw = async |id: u64, from| {
        let amounts = (0..1300).map(|it| 200 + it % 2);
        assert!(site.bid(&Bid::new(id, [Leg::new("line", from, amounts)])).await.unwrap().granted);
        site.give_back_bid(&id.to_string(), &Keep::NOTHING).await.unwrap();
    };
    let long = |id: u64| Bid::new(format!("{id:0200}"), [Leg::new("line", 9000, [1])]);
    for id in 0..5 {
        withdraw(id, 0).await;
        fleet.await_ledger(0, 1, [200, 200, 0, 0].map(|it| it * (id + 1))).await;
    }
    fleet.process = None;
    withdraw(5, 3000).await;
    for bid in (0..45).map(long) {
        assert!(site.bid(&bid).await.unwrap().granted);
        site.give_back_bid(&bid.id.unwrap(), &Keep::NOTHING).await.unwrap();
    }
    fleet.record(&[]).await;
    fleet.catch_up().await;
    let ledger = async |from| fleet.archive().ledger("line", from, 1300).await.unwrap().amounts;
    let (seen, missed) = (ledger(0).await, ledger(3000).await);
    assert!(!seen.partial && missed.partial && missed.claimed == 0, "{seen:?} {missed:?}");
    assert_eq!(fleet.ledger_csv(2999, 2).0[1..], ["line,3000,0,0,0,0,0,true,false,,,,"]);
    fleet.history("ledger --pool=line --from=3000 --count=2 --proofs=day").unwrap();
    fleet.verify("day").unwrap();
}

#[tokio::test]
async fn a_sale_has_its_own_view_or_those_on_both_sides() {
    let mut fleet = Fleet::start().await;
    // So it keeps nothing but what claims make it keep.
    fleet.record_with(fleet.command(0).arg("--every=1000days")).await;
    // On a busy machine, a node may skip a view before the archive has taken it.
    let mut exact = None;
    for attempt in 0..20 {
        assert!(fleet.reserve(0, claim(attempt, 5, "seen"), "seen").await);
        exact = fleet
            .rows("sale grants/seen.json --proofs=seen")
            .pop()
            .filter(|it| it["view"].is_object());
        if exact.is_some() {
            break;
        }
    }
    let grant = fleet.verify("grants/seen.json").unwrap();
    let view = &exact.unwrap()["view"];
    let (round, id) = (view["round"].as_u64().unwrap(), view["id"].as_str().unwrap());
    let kept = fleet.archive().scan(Moment::Round(round)).await.unwrap();
    assert!(!kept.view.proof.unwrap().claims.is_empty());
    assert!(round.abs_diff(grant["round"].as_u64().unwrap()) <= 1);
    assert!(fleet.verify("seen").unwrap()["scans"].as_u64() >= Some(1));

    // Another cluster's view can have the same round and weight.
    let mut other: serde_json::Value =
        serde_json::from_slice(&fs::read(fleet.path("grants/seen.json")).unwrap()).unwrap();
    let mut receipt = BASE64.decode_to_vec(other["receipt"].as_str().unwrap()).unwrap();
    let id = hex::decode(id).unwrap();
    let at = receipt.windows(id.len()).position(|it| it == id).unwrap();
    receipt[at] ^= 1;
    other["receipt"] = BASE64.encode_to_string(receipt).into();
    fs::write(fleet.path("other.json"), other.to_string()).unwrap();
    assert_says(fleet.history("sale other.json").unwrap_err(), "another cluster");

    fleet.process = None;
    assert!(fleet.reserve(1, claim(50, 400, "missed"), "missed").await);
    fleet.cluster.client(1).give_back("line", 50, "missed", 100).await.unwrap();
    fleet.record(&[]).await;
    let round = fleet.verify("grants/missed.json").unwrap()["round"].as_u64();
    let sale = fleet.rows("sale grants/missed.json --proofs=missed").pop().unwrap();
    assert!(sale["view"].is_null() && sale["gap"]["cause"] == "stopped");
    assert!(sale["before"]["round"].as_u64() < round && round < sale["after"]["round"].as_u64());
    assert_eq!(fleet.verify("missed").unwrap()["scans"], 2);
    assert_says(fleet.history("sale grants/missed.json").unwrap(), "missed that grant's view");
    let amounts = fleet.archive().ledger("line", 50, 1).await.unwrap().amounts;
    assert_eq!((amounts.claimed, amounts.kept, amounts.partial), (400, 100, false));
}
