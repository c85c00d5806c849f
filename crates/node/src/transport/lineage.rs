//! Finds out whether two nodes' rosters have one history, and if not, where their files differ.

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_config::keys::format_public;
use stillframe_core::Roster;
use stillframe_core::crypto::{Digest, hash_of};

/// Rosters that are further apart than this are compared only by their first.
const RECENT_MAX: usize = 16;
/// A peer's text is cut to this length in the log.
const SHOWN_MAX: usize = 300;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    pub number: u32,
    first: Digest,
    /// The digests of the last few rosters, the newest first.
    recent: Vec<Digest>,
}

impl Lineage {
    pub fn of(roster: &Roster) -> Self {
        Self {
            number: roster.number(),
            first: roster.digests().next().unwrap_or_default(),
            recent: roster.digests().rev().take(RECENT_MAX).collect(),
        }
    }

    /// Whether one of the two can follow from the other. Both ends come to the same answer.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let common = self.number.min(other.number);
        let [ours, theirs] = [self, other].map(|it| it.recent.get((it.number - common) as usize));
        self.first == other.first && ours.zip(theirs).is_none_or(|(ours, theirs)| ours == theirs)
    }
}

/// The name and value of each line of `roster.toml` that could differ within one cluster.
fn lines(roster: &Roster) -> impl Iterator<Item = (String, String)> {
    let first = roster.first();
    let head = [
        ("`faults`", first.faults.to_string()),
        ("`operator`", roster.first_operator().map(hex::encode).unwrap_or_default()),
        ("the number of members", first.members.len().to_string()),
    ];
    let members = first.members.iter().enumerate().flat_map(|(slot, member)| {
        let hash = hex::encode(&hash_of("key line", &member.keys).0[..4]);
        let key = format!("{}... with hash {hash}", &format_public(&member.keys)[..16]);
        [("address", member.address.clone()), ("region", member.region.clone()), ("key", key)]
            .map(|(field, value)| (format!("slot {slot}'s {field}"), value))
    });
    let changes = roster.changes().iter().map(|it| {
        (format!("change {}", it.change.number), format!("{}...", hex::encode(&it.signature[..8])))
    });
    head.map(|(name, value)| (name.to_owned(), value)).into_iter().chain(members).chain(changes)
}

pub fn outline(roster: &Roster) -> Vec<String> {
    lines(roster).map(|(_, value)| value).collect()
}

/// Tells an operator how the roster with that [`outline`] differs from `roster`.
pub fn difference(roster: &Roster, outline: &[String]) -> String {
    let line = lines(roster).zip(outline).find(|((_, ours), theirs)| ours != *theirs);
    let place = line.map_or(String::new(), |((name, ours), theirs)| {
        let theirs = String::from_iter(theirs.chars().take(SHOWN_MAX));
        format!(" in {name}, which is {theirs:?} there and {ours:?} here")
    });
    format!("its roster.toml differs from this node's{place}: give both the same file, and restart")
}
