//! What the members have said of themselves, and whom the server wants asked.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use stillframe_core::lattice::Round;
use stillframe_core::message::Health;
use stillframe_core::{NodeId, Time};

use super::{Handle, Inbox};
use crate::clock::since_boot;

/// One member's last answer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Word {
    pub came_at: Time,
    pub trip: Duration,
    pub rounds_behind: u64,
    pub health: Health,
}

#[derive(Clone, Default)]
pub(super) struct Surveys(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    words: BTreeMap<NodeId, Word>,
    wanted: Vec<NodeId>,
}

impl Surveys {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Inbox {
    /// The round of the newest view that clients can be shown.
    pub fn round(&self) -> Round {
        self.newest.borrow().snapshot.round()
    }

    /// Look after each [`Command::Status`](super::Command::Status).
    pub fn take_members_to_survey(&self) -> Vec<NodeId> {
        std::mem::take(&mut self.surveys.state().wanted)
    }

    /// A member's answer, which took `trip`, or this node's own figures.
    pub fn note_health(&self, from: NodeId, trip: Duration, rounds_behind: u64, health: Health) {
        let word = Word { came_at: since_boot(), trip, rounds_behind, health };
        self.surveys.state().words.insert(from, word);
    }
}

impl Handle {
    /// The member's last answer, unless that is older than `age`.
    pub(crate) fn word_of(&self, member: NodeId, age: Duration) -> Option<Word> {
        let word = self.0.surveys.state().words.get(&member).copied();
        word.filter(|word| since_boot() < word.came_at + age)
    }

    /// They are asked when the driver next gives its status.
    pub(crate) fn want_surveyed(&self, members: Vec<NodeId>) {
        self.0.surveys.state().wanted = members;
    }
}
