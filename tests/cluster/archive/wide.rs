//! An archive through a fleet's growth past the slots that wire version 8 can number.

use stillframe_client::history::Moment;
use stillframe_client::{Archive, Claim};

use super::Fleet;
use crate::common::until;
use crate::wide::{FOLLOWER, LIGHT, written};

#[tokio::test]
async fn wide_slots_are_kept_proved_and_in_the_ledger() {
    let mut fleet = Fleet::recording().await;
    fleet.cluster.write_numbers([(0, 0)]).await;
    let narrow = fleet.catch_up().await;
    fleet.cluster.widen().await;
    fleet.cluster.write_numbers(LIGHT.into_iter().chain([FOLLOWER])).await;
    let claim = Claim { pool: "feeder".into(), period: 7, amount: 500, id: None, receipt: false };
    assert!(fleet.cluster.client(LIGHT[1].0).reserve(&claim).await.unwrap().granted);
    until("the ledger has it", async || {
        fleet.archive().ledger("feeder", 7, 1).await.is_ok_and(|it| it.amounts.kept == 500)
    })
    .await;
    let ledger = fleet.history("ledger --pool=feeder --from=7 --rows").unwrap();
    assert!(ledger.contains("feeder,7,65535,500,"), "{ledger}");

    let wide = fleet.catch_up().await;
    assert_eq!(written(&wide.view), [0, 16_384, 65_535, 65_536]);
    fleet.record(&[]).await;
    let choosing = Archive::new(fleet.client().with_slots("16384,65536".parse().unwrap()));
    let part = choosing.scan(Moment::At(wide.seen_at)).await.unwrap();
    assert_eq!(written(&part.view), [16_384, 65_536]);
    for past in [&narrow, &wide, &part] {
        fleet.assert_verifies(past);
    }
    fleet.assert_has(&narrow).await;
    assert_eq!(fleet.rows("values 65536").last().unwrap()["seq"], wide.view.slots[65_536].seq);
}
