//! Sites trade with full lists, through a new key, an outage and retention.

use std::collections::BTreeMap;

use serde_json::Value;
use stillframe_client::{Bid, Keep, Leg};

use super::Fleet;

const FIRST: u64 = 10_000;
/// Long enough that a few fill a list.
const DAY: u64 = 400;
const DAYS: u64 = 12;

/// By period and slot, what was claimed and what is kept.
type Books = BTreeMap<(u64, u64), [u64; 2]>;

impl Fleet {
    /// Bids twice for the day, and then gives back a part of the first bid, in some periods all of it.
    async fn trade(&self, site: usize, day: u64, dice: &mut fastrand::Rng, books: &mut Books) {
        let (client, first) = (self.cluster.client(site), FIRST + day * DAY);
        let [base, extra] = [(); 2].map(|()| Vec::from_iter((0..DAY).map(|_| dice.u64(300..900))));
        let sold = Vec::from_iter(base.iter().map(|it| it.saturating_sub(dice.u64(..400))));
        let leg = |amounts: &[u64]| [Leg::new("big", first, amounts.to_vec())];
        for (id, amounts) in [("day", &base), ("extra", &extra)] {
            assert!(
                client.bid(&Bid::new(format!("{id}-{day}"), leg(amounts))).await.unwrap().granted
            );
            self.keep_up().await;
        }
        client.give_back_bid(&format!("day-{day}"), &Keep::within(leg(&sold))).await.unwrap();
        self.keep_up().await;
        for (period, at) in (first..).zip(0..base.len()) {
            books.insert((period, site as u64), [base[at] + extra[at], sold[at] + extra[at]]);
        }
    }

    /// So that a busy machine makes the archive miss no step, if it runs.
    async fn keep_up(&self) {
        if self.process.is_some() {
            self.keep(&fastrand::u64(..).to_string()).await;
        }
    }

    /// Gives the number of rows that are marked. All others must be the sellers' own, and add up to the totals.
    async fn audit(&self, books: &Books) -> usize {
        let rows =
            self.rows(&format!("ledger --pool=big --from={FIRST} --count={} --rows", DAYS * DAY));
        let number = |row: &Value, key| row[key].as_u64().unwrap();
        let rows = rows.iter().filter(|it| it["gap"].is_null());
        let rows =
            BTreeMap::from_iter(rows.map(|it| ((number(it, "period"), number(it, "slot")), it)));
        let mut marked = 0;
        for (key, own) in books {
            let told = ["claimed", "kept"]
                .map(|it| number(rows[key], it) + number(rows[key], "undecided"));
            assert!(told == *own || rows[key]["partial"] == true, "{own:?}: {}", rows[key]);
            marked += usize::from(rows[key]["partial"] == true);
        }
        let totals = self.archive().ledger("big", FIRST, DAYS * DAY).await.unwrap().amounts;
        let sum = |key| rows.values().map(|row| number(row, key)).sum::<u64>();
        assert_eq!([totals.claimed, totals.kept], [sum("claimed"), sum("kept")]);
        assert!(totals.partial || marked == 0);
        marked
    }

    fn assert_proves(&self, first: u64, count: u64, folder: &str) {
        let saved = self
            .rows(&format!("ledger --pool=big --from={first} --count={count} --proofs={folder}"));
        assert_eq!(self.verify(folder).unwrap()["ledgers"][0]["claimed"], saved[0]["claimed"]);
    }

    async fn with_big_pool() -> Self {
        let mut fleet = Self::start().await;
        fleet.cluster.operate("roster pool big --limit=100000 --rating=20000").unwrap();
        fleet.cluster.submit_once_all_are_heard(0).await;
        fleet.record(&[]).await;
        fleet
    }
}

#[tokio::test]
async fn each_row_is_the_sellers_own_or_is_marked_through_a_new_key_an_outage_and_retention() {
    let mut fleet = Fleet::with_big_pool().await;
    let (dice, books) = (&mut fastrand::Rng::with_seed(1), &mut Books::new());
    for day in 0..6 {
        fleet.trade(1, day, dice, books).await;
        fleet.trade(3, day, dice, books).await;
    }
    fleet.cluster.operate("keygen --dir=heir").unwrap();
    fleet.cluster.operate("roster rekey 3 --key=heir/public.key").unwrap();
    fleet.cluster.submit_once_all_are_heard(0).await;
    let last = fleet.keep("under the new key").await;
    // A busy machine can open a gap at any moment.
    let marked = fleet.audit(books).await;
    assert!(marked == 0 || !fleet.archive().status().await.unwrap().gaps.is_empty());
    fleet.assert_proves(FIRST, 6 * DAY, "before");

    fleet.process = None;
    for day in 6..DAYS {
        fleet.trade(1, day, dice, books).await;
    }
    fleet.record(&[]).await;
    fleet.keep("after the outage").await;
    let after_outage = fleet.audit(books).await;
    assert!(after_outage > 0);
    fleet.assert_proves(FIRST, DAYS * DAY, "after");

    fleet.record(&["--keep-bytes=1MB"]).await;
    fleet.expire(&last).await;
    assert!(fleet.audit(books).await >= after_outage);
    let first_day = fleet.archive().ledger("big", FIRST, DAY).await.unwrap().amounts;
    assert!(first_day.partial && first_day.claimed == 0, "{first_day:?}");
}

#[tokio::test]
async fn the_proofs_of_periods_that_were_revised_many_times_show_each_revision() {
    let fleet = Fleet::with_big_pool().await;
    let site = fleet.cluster.client(1);
    // Long bids, so that the site soon forgets each.
    for id in 0..30 {
        assert!(
            site.bid(&Bid::new(id, [Leg::new("big", 100, [400; 3000])])).await.unwrap().granted
        );
        fleet.keep_up().await;
        site.give_back_bid(&id.to_string(), &Keep::NOTHING).await.unwrap();
    }
    fleet.keep_up().await;
    let totals = fleet.archive().ledger("big", 120, 300).await.unwrap().amounts;
    assert_eq!((totals.given_back, totals.kept), (30 * 400 * 300, 0));
    fleet.assert_proves(120, 300, "revised");
}
