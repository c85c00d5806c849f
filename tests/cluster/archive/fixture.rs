//! An archive that an earlier build has stored gives the answers that it gave then.

use std::fs;
use std::path::PathBuf;

use stillframe_client::{Bid, Keep, Leg};

use super::ledger::claim;
use super::{Fleet, OBSERVER};
use crate::common::{Cluster, Process, until};

/// `{}` stands for the time of the last view.
const QUESTIONS: [&str; 7] = [
    "scan --round=0 --proof",
    "scan --at={} --proof",
    "scan --at={} --proof --slots=1-2",
    "sale grant.json --json",
    "values 0 --until={}",
    "totals /kw --until={}",
    "ledger --pool=line --from=10 --count=4 --rows",
];

fn fixture() -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/archive-1.tar.xz")
}

impl Fleet {
    async fn answers(&self) -> [String; QUESTIONS.len()] {
        let last = self.await_status("it has views", |it| it.last.is_some()).await.last.unwrap();
        QUESTIONS.map(|it| self.history(&it.replace("{}", &last.seen_at.to_string())).unwrap())
    }
}

#[tokio::test]
async fn a_stored_archive_answers_as_it_did_with_its_index_or_without() {
    let mut fleet = Fleet { cluster: Cluster::empty(OBSERVER + 1), process: None };
    fleet.cluster.shell(&format!("tar -xf {}", fixture().display()));
    let saved = |at: usize| fs::read_to_string(fleet.path(&format!("answers/{at}"))).unwrap();
    let saved: [_; QUESTIONS.len()] = std::array::from_fn(saved);
    for _ in 0..2 {
        fleet.process = Some(Process::spawn(&mut fleet.command(OBSERVER)));
        assert_eq!(fleet.answers().await, saved);
        assert!(fleet.archive().status().await.unwrap().damaged.is_empty());
        fleet.history("ledger --pool=line --from=10 --count=4 --proofs=day").unwrap();
        assert_eq!(fleet.verify("day").unwrap()["ledgers"][0]["kept"], 4 * 200 + 70);
        fleet.process = None;
        fleet.cluster.shell("rm -r day archive/index.redb");
    }
    for name in ["answers/0", "answers/1", "answers/2", "grant.json"] {
        fleet.verify(name).unwrap();
    }
}

/// Release 0.5.0 recorded a site that traded until its list had dropped a part of a day, and was then
/// retired. Its index has that part as given back. `books.json` has what the site kept in each period,
/// and `day` the ledger that this release saved before the retirement.
#[tokio::test]
async fn an_index_that_release_0_5_0_got_wrong_is_made_again_and_loses_nothing() {
    for lacks_first_segment in [false, true] {
        let mut fleet = Fleet { cluster: Cluster::empty(OBSERVER + 1), process: None };
        fleet.cluster.shell(&format!(
            "tar -xf {}",
            fixture().with_file_name("archive-0.5.0.tar.xz").display()
        ));
        let books: Vec<u64> =
            serde_json::from_slice(&fs::read(fleet.path("books.json")).unwrap()).unwrap();
        if lacks_first_segment {
            fs::remove_file(&fleet.segments()[0]).unwrap();
        }
        fleet.process = Some(Process::spawn(&mut fleet.command(OBSERVER)));
        fleet.process.as_ref().unwrap().logs("making it again").await;
        fleet.await_status("it has views", |it| it.last.is_some()).await;
        let periods = format!("--pool=line --from=10000 --count={}", books.len());
        let rows = fleet.rows(&format!("ledger {periods} --rows"));
        let rows = Vec::from_iter(rows.iter().filter(|it| it["slot"] == 3));
        let wrong =
            Vec::from_iter(rows.iter().zip(&books).filter(|(row, own)| row["kept"] != **own));
        // Without the views, what that release made of the one day stays, with a mark.
        let most = if lacks_first_segment { 95 } else { 0 };
        assert!(rows.len() == books.len() && wrong.len() <= most, "{wrong:?}");
        assert!(wrong.iter().all(|(row, _)| row["partial"] == true), "{wrong:?}");
        assert_eq!(fleet.verify("day").unwrap()["ledgers"][0]["kept"], books.iter().sum::<u64>());
        if !lacks_first_segment {
            fleet.history(&format!("ledger {periods} --proofs=now")).unwrap();
            assert_eq!(
                fleet.verify("now").unwrap()["ledgers"][0]["kept"],
                books.iter().sum::<u64>()
            );
        }
    }
}

/// It has two segments, a gap, a change of the roster, a bid that was partly given back, and a reservation.
#[tokio::test]
#[ignore = "it writes the newest fixture"]
async fn write_the_archive() {
    assert!(!fixture().exists(), "a fixture is never written again");
    let mut fleet = Fleet::recording().await;
    let site = fleet.cluster.client(1);
    fleet.keep(r#"{"kw": 5}"#).await;
    let grant = site.bid(&Bid::new("day", [Leg::new("line", 10, [400; 4])])).await.unwrap();
    fs::write(fleet.path("grant.json"), serde_json::to_vec(&grant).unwrap()).unwrap();
    fleet.keep(r#"{"kw": 6.5}"#).await;
    fleet.process = None;
    site.give_back_bid("day", &Keep::at_most(200)).await.unwrap();
    fleet.record(&[]).await;
    fleet.cluster.operate("roster pool line --limit=900").unwrap();
    fleet.cluster.submit_once_all_are_heard(0).await;
    assert!(fleet.cluster.client(2).reserve(&claim(11, 70, "one")).await.unwrap().granted);
    let ledger = async || fleet.archive().ledger("line", 10, 4).await.unwrap().amounts;
    until("it has all sales", async || ledger().await.kept == 4 * 200 + 70).await;
    fleet.keep(r#"{"kw": -7}"#).await;
    fleet.cluster.blackout();
    fleet.await_status("it has lost its node", |it| !it.recording).await;

    fs::create_dir(fleet.path("answers")).unwrap();
    for (at, answer) in fleet.answers().await.into_iter().enumerate() {
        fs::write(fleet.path(&format!("answers/{at}")), answer).unwrap();
    }
    fleet.process = None;
    let files = "archive answers grant.json roster.toml";
    fleet.cluster.shell(&format!("tar -cJf {} --owner=0 --group=0 {files}", fixture().display()));
}
