//! The machines that lost most processor time to their hosts' other tenants. A few of those can set a pooled p99.

use std::collections::BTreeSet;

use serde::Serialize;
use stillframe_history::Node;

use crate::recording::Steal;

#[derive(Debug, Serialize)]
pub(crate) struct Stolen {
    /// Shares of a machine's processor time.
    pub median: f64,
    pub most: f64,
    /// The nodes of the tenth of the machines that lost most, rounded down.
    pub nodes: BTreeSet<Node>,
}

impl Stolen {
    pub fn of(machines: &[Steal]) -> Option<Self> {
        let mut worst_first = Vec::from_iter(machines);
        worst_first.sort_by(|a, b| b.share.total_cmp(&a.share));
        let tenth = worst_first.iter().take(machines.len() / 10);
        Some(Self {
            most: worst_first.first()?.share,
            median: worst_first[machines.len() / 2].share,
            nodes: tenth.flat_map(|machine| &machine.nodes).copied().collect(),
        })
    }
}

#[test]
fn the_worst_tenth_is_set_apart() {
    let machine = |at: Node| Steal { nodes: vec![2 * at, 2 * at + 1], share: (at * 7 % 25).into() };
    let machines = Vec::from_iter((0..25).map(machine));
    let stolen = Stolen::of(&machines).unwrap();
    assert_eq!((stolen.median, stolen.most, stolen.nodes), (12.0, 24.0, [14, 15, 28, 29].into()));
    assert!(Stolen::of(&machines[..9]).unwrap().nodes.is_empty());
}
