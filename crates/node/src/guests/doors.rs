//! The voters at which a joining site knocks, and whose turn it is.
//!
//! Most may be behind NAT, and so never answer. The site remembers those that do.

use std::collections::{HashSet, VecDeque};

use stillframe_core::Roster;
use stillframe_core::roster::{Member, SigningKey};

/// So many knocks go out together, while no voter is known to answer or the site is in a hurry.
pub const CROWD: usize = 16;

/// A voter is in no queue while a knock at it is under way, so a slow one holds up no other.
#[derive(Default)]
pub struct Doors {
    known: HashSet<(SigningKey, String)>,
    urgent: VecDeque<Member>,
    answering: VecDeque<Member>,
    /// Those that gave no answer last time, or have not been tried.
    silent: VecDeque<Member>,
}

impl Doors {
    /// Adds the voters of `roster` that are new, in the order of `draw`, ahead of the silent ones.
    pub fn learn(&mut self, roster: &Roster, mut draw: impl FnMut() -> u64) {
        let mut voters = Vec::from_iter(roster.voters().iter());
        voters.sort_by_cached_key(|_| draw());
        for member in voters.into_iter().map(|id| &roster.listing().members[usize::from(id)]) {
            if self.known.insert((member.keys.signing, member.address.clone())) {
                self.silent.push_front(member.clone());
            }
        }
    }

    /// Those to knock at after a gap. Silent ones go on being tried, since all that answer may lie.
    pub fn take_turn(&mut self) -> Vec<Member> {
        let first = self.urgent.pop_front().or_else(|| self.answering.pop_front());
        let silent = self.silent.len().min(if first.is_some() { 1 } else { CROWD });
        first.into_iter().chain(self.silent.drain(..silent)).collect()
    }

    /// Has every voter asked once, with no gap.
    pub fn hurry(&mut self) {
        self.urgent.extend(self.answering.drain(..).chain(self.silent.drain(..)));
    }

    pub fn take_urgent(&mut self) -> Option<Member> {
        self.urgent.pop_front()
    }

    pub fn put_back(&mut self, voter: Member, has_answered: bool) {
        if has_answered { &mut self.answering } else { &mut self.silent }.push_back(voter);
    }
}
