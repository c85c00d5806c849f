//! Saved ledgers, and what `verify` says of them.

use std::fs;

use serde_json::{Value, json};
use stillframe_client::history::Time;
use stillframe_client::{Bid, Keep, Leg};

use super::Fleet;
use crate::rosters::assert_says;

#[tokio::test]
async fn verify_passes_on_every_mark_and_no_amount_that_the_views_lack() {
    let fleet = Fleet::recording().await;
    let bid = Bid::new("day", [Leg::new("line", 10, [100; 4])]);
    assert!(fleet.cluster.client(1).bid(&bid).await.unwrap().granted);
    fleet.await_ledger(10, 4, [400, 0, 400, 0]).await;
    fleet.history("ledger --pool=line --from=10 --count=4 --proofs=day").unwrap();
    let path = fleet.path("day/ledger.json");
    let saved: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let state = |key: &str, all: Value, site: Value| {
        let mut ledger = saved.clone();
        (ledger[key], ledger["sites"][0][key]) = (all, site);
        fs::write(&path, ledger.to_string()).unwrap();
    };
    for mark in ["partial", "doubtful"] {
        state(mark, json!(false), json!(true));
        let said = &fleet.verify("day").unwrap()["ledgers"][0];
        assert_eq!((&said[mark], &said[format!("{mark}_sites")]), (&json!(true), &json!([1])));
        assert_says(fleet.cluster.operate("verify day --roster=roster.toml").unwrap(), mark);
    }
    for site in [5000, 0] {
        state("undecided", json!(5000), json!(site));
        assert_says(fleet.verify("day").unwrap_err(), "undecided, and it says 5000");
    }
}

#[tokio::test]
async fn a_second_ledger_in_one_folder_leaves_the_first_as_it_was() {
    let fleet = Fleet::recording().await;
    let (site, bid) = (fleet.cluster.client(1), Bid::new("day", [Leg::new("line", 10, [100; 4])]));
    assert!(site.bid(&bid).await.unwrap().granted);
    fleet.await_ledger(10, 4, [400, 0, 400, 0]).await;
    fleet.history("ledger --pool=line --from=10 --count=4 --proofs=day").unwrap();
    site.give_back_bid("day", &Keep::at_most(30)).await.unwrap();
    fleet.await_ledger(10, 4, [400, 280, 120, 0]).await;
    fleet.history("ledger --pool=line --from=10 --count=4 --proofs=day").unwrap();
    let ledgers = fleet.verify("day").unwrap()["ledgers"].as_array().unwrap().clone();
    let mut kept = Vec::from_iter(ledgers.iter().map(|it| it["kept"].as_u64().unwrap()));
    kept.sort_unstable();
    assert_eq!(kept, [120, 400]);
}

#[tokio::test]
async fn a_ledger_takes_a_time_in_a_pool_with_a_calendar() {
    let fleet = Fleet::recording().await;
    fleet.cluster.operate("roster pool day --limit=1000 --rating=600 --calendar=15min").unwrap();
    fleet.cluster.submit_once_all_are_heard(0).await;
    let first = Time::now().0 / 900_000 + 8;
    let bid = Bid::new("day", [Leg::new("day", first, [100; 4])]);
    assert!(fleet.cluster.client(1).bid(&bid).await.unwrap().granted);
    fleet.keep("sold").await;
    let time = Time(first * 900_000);
    assert_eq!(fleet.rows(&format!("ledger --pool=day --from={time} --count=4"))[0]["from"], first);
    assert_says(
        fleet.history(&format!("ledger --pool=line --from={time}")).unwrap_err(),
        "no calendar",
    );
}
