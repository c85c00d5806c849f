//! Wire version 8 stays in force only if its release would neither miscount nor erase a claim.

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
    fn go_back(&self, flags: &str) -> Result<String, String> {
        let node = self.url(0);
        self.operate(&format!("roster version 8 --timeout-ms=60000 --node={node}{flags}"))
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
    for flags in ["", " --despite-bids"] {
        assert_says(cluster.go_back(flags).unwrap_err(), "1 retired slot(s) show claims");
    }
    assert_eq!(cluster.wire_version().await, 9);
}

#[tokio::test]
async fn the_way_back_is_undone_unless_every_seller_has_written_its_claims_anew() {
    let mut cluster = market(HOME).await;
    cluster.kill(HOME);
    assert_says(cluster.go_back("").unwrap_err(), "wire version 8 lists them: 5.");
    assert_eq!(cluster.wire_version().await, 9);

    cluster.start(HOME);
    cluster.go_back("").unwrap();
    assert_eq!(cluster.wire_version().await, 8);
}

#[tokio::test]
async fn a_later_run_never_undoes_the_way_back() {
    let cluster = market(1).await;
    let leg = "line@10=600x2 --id=day --timeout-ms=60000";
    cluster.operate(&format!("bid {leg} --node={}", cluster.url(1))).unwrap();
    cluster.go_back(" --despite-bids").unwrap();
    assert_says(cluster.go_back("").unwrap_err(), "nothing was changed");
    assert_eq!(cluster.wire_version().await, 8);
}

#[tokio::test]
async fn no_flag_leaves_a_bid_to_a_rating_that_has_been_lowered() {
    let cluster = market(1).await;
    let leg = "line@10=600x2 --id=day --timeout-ms=60000";
    cluster.operate(&format!("bid {leg} --node={}", cluster.url(1))).unwrap();
    cluster.operate("roster pool line --rating=100").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    assert_says(cluster.go_back(" --despite-bids").unwrap_err(), "would count too little");
}
