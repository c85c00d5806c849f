//! A salvage can be far larger than any view.

use std::sync::Arc;

use stillframe_core::{Salvage, Snapshot, Status};

use crate::fixture::{Served, healthy};
use crate::snapshots::refilled;

/// As the view that restart `number` begins from.
fn restart(number: u64, mut snapshot: Arc<Snapshot>) -> Arc<Snapshot> {
    Arc::make_mut(&mut snapshot).certificate.votes.signers = Default::default();
    let ballot = &mut Arc::make_mut(&mut snapshot).certificate.ballot;
    (ballot.round, ballot.weight) = (number << 36, 1);
    snapshot
}

#[tokio::test]
async fn a_large_salvage_arrives_whole_though_a_scan_has_encoded_its_view() {
    let mut served = Served::start(600).await;
    let scanned = refilled(&served.genesis, 1000);
    let mut salvage = Salvage::from(restart(1, refilled(&served.genesis, 65_536)));
    salvage.extend(&restart(2, scanned.clone()).into());
    let client = served.client.clone();
    served.inbox.advanced(scanned.clone());
    served.showing(&scanned, client.scan()).await.unwrap();
    let answer = served.stalled(&Status { salvage, ..healthy() }, client.salvage()).await;
    assert!(answer.unwrap().len() > 600 * 65_536);
}
