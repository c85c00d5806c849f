//! Wire version 8 stays in force only if its release would neither miscount nor erase a claim.

use std::time::Duration;

use stillframe_core::crypto::encode;

use crate::common::Cluster;
use crate::rosters::assert_says;

const HOME: usize = 5;

/// Five voters and a light site. The `seller` has a grant, and a value that points to it.
async fn market(seller: usize) -> Cluster {
    let mut cluster = Cluster::empty(6);
    let ports = cluster.ports.args().join(" ");
    let flags = "--nodes=5 --light=1 --pool=line=1000 --rating=600";
    cluster.operate(&format!("init --dir=. {flags} {ports}")).unwrap();
    cluster.start_all().await;
    let claim = "--pool=line --period=700 --amount=600 --timeout-ms=60000";
    cluster.operate(&format!("reserve {claim} --node={}", cluster.url(seller))).unwrap();
    cluster.update(seller, "after the grant").await;
    cluster
}

impl Cluster {
    fn go_back(&self) -> Result<String, String> {
        let node = self.url(0);
        self.operate(&format!("roster version 8 --timeout-ms=60000 --node={node}"))
    }

    /// As a run that was ended before it could undo its switch.
    async fn switch_unchecked(&self) {
        self.sign_version(8);
        let change = encode(self.signed_roster().changes().last().unwrap());
        let client = self.client(0).with_timeout(Duration::from_secs(60));
        client.submit_roster(change).await.unwrap();
    }

    async fn wire_version(&self) -> u16 {
        self.client(0).status().await.unwrap().wire_version
    }
}

#[tokio::test]
async fn a_retired_sites_claims_close_the_way_back() {
    let cluster = market(4).await;
    cluster.operate("roster retire 4").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    assert_says(cluster.go_back().unwrap_err(), "1 retired slot(s) show claims");
    assert_eq!(cluster.wire_version().await, 9);
}

#[tokio::test]
async fn the_way_back_is_undone_unless_every_seller_has_written_its_claims_anew() {
    let mut cluster = market(HOME).await;
    cluster.kill(HOME);
    assert_says(cluster.go_back().unwrap_err(), "wire version 8 lists them: 5.");
    assert_eq!(cluster.wire_version().await, 9);

    cluster.start(HOME);
    cluster.go_back().unwrap();
    assert_eq!(cluster.wire_version().await, 8);
}

#[tokio::test]
async fn a_later_run_undoes_the_way_back_only_if_that_leaves_no_voter_behind() {
    let mut cluster = market(1).await;
    let leg = "line@10=600x2 --id=day --timeout-ms=60000";
    cluster.operate(&format!("bid {leg} --node={}", cluster.url(1))).unwrap();
    assert_says(cluster.go_back().unwrap_err(), "nothing was changed: 1 site(s) hold bids");
    cluster.switch_unchecked().await;

    cluster.kill(4);
    assert_says(cluster.go_back().unwrap_err(), "1 voter(s) would be left behind");
    assert_eq!(cluster.wire_version().await, 8);
    cluster.start(4);
    cluster.ready(4).await;
    assert_says(cluster.go_back().unwrap_err(), "under its later wire version again");
    assert_eq!(cluster.wire_version().await, 9);
}
