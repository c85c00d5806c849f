//! A change of one rating does not repeat all the others, which every node would keep for ever.

use stillframe_config::{keys, read_roster, replace_roster};
use stillframe_core::crypto::encode;
use stillframe_core::roster::Edit;

use crate::common::Cluster;

#[test]
fn a_change_names_only_its_own_ratings_unless_version_9_is_on_trial() {
    for is_on_trial in [false, true] {
        let cluster = Cluster::empty(1);
        let path = cluster.dir.path().join("roster.toml");
        cluster.operate("init --dir=. --nodes=1 --light=150 --pool=line=900 --rating=10").unwrap();
        if is_on_trial {
            let (roster, key) = (read_roster(&path).unwrap(), path.with_file_name("operator.key"));
            let switch = roster.propose(vec![Edit::Version(9)]);
            let next = roster.follow(&[switch.sign(&keys::read_secret(&key).unwrap())]).unwrap();
            replace_roster(&path, &next, &Default::default()).unwrap();
        }
        let sites = String::from_iter((0..150).map(|slot| format!(" --site={slot}=20")));
        cluster.operate(&format!("roster pool line{sites}")).unwrap();
        let said = cluster.operate("roster pool line --site=7=15 --free-from=3").unwrap();

        let roster = read_roster(&path).unwrap();
        let terms = &roster.pools().named("line").unwrap().terms;
        assert_eq!([6, 7, 149, 150].map(|slot| terms.rating_of(slot)), [20, 15, 20, 10]);
        assert_eq!(encode(roster.changes().last().unwrap()).len() > 1000, is_on_trial);
        assert_eq!(said.contains("cannot go back to wire version 8"), !is_on_trial, "{said}");
    }
}
