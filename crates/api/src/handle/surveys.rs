//! What the members have said of themselves, and whom the server wants asked.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::BoxFuture;
use stillframe_core::crypto::Signature;
use stillframe_core::lattice::Round;
use stillframe_core::message::{Health, OLD_GUESTS_MAX, POSITIONS_MAX, Position};
use stillframe_core::roster::{Challenge, Member};
use stillframe_core::{NodeId, Roster, Salvage, Time};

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

/// By follower.
type Positions = BTreeMap<NodeId, Position>;

type Probe = dyn Fn(Member, Option<Arc<Roster>>) -> BoxFuture<'static, bool> + Send;

/// Reads the log that a guest has kept from its time as a voter. It blocks, and takes one caller at a time.
pub(crate) type OldLog = Arc<Mutex<dyn Fn() -> Result<Salvage, String> + Send>>;

#[derive(Clone, Default)]
pub(super) struct Surveys(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    words: BTreeMap<NodeId, Word>,
    /// Each member's last signature on its wire versions. Answers that have none leave it.
    signatures: BTreeMap<NodeId, (Challenge, Signature)>,
    /// The last roster that each of these can vote under, and when it said so.
    confined: BTreeMap<NodeId, (u32, Time)>,
    old_guests: BTreeMap<NodeId, Vec<NodeId>>,
    /// What each voter has last passed on from its followers, and when.
    positions: BTreeMap<NodeId, (Positions, Time)>,
    wanted: (Vec<NodeId>, Option<Challenge>),
    probe: Option<Box<Probe>>,
    /// The members that are to be asked to dial this node, and when one last did.
    diallers: Vec<NodeId>,
    dialled_at: Option<Time>,
    precedence: Precedence,
    /// Each submission that waits for its roster has a copy.
    submissions: Arc<()>,
    old_log: Option<OldLog>,
}

/// Members answer only ten surveys a second. While a request holds this, those that lack it ask nothing.
#[derive(Clone, Default)]
pub(crate) struct Precedence(Arc<()>);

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

    /// `probe` says whether a site's key answers a call at its address, with a history that agrees with any given roster's.
    pub fn set_probe(
        &self,
        probe: impl Fn(Member, Option<Arc<Roster>>) -> BoxFuture<'static, bool> + Send + 'static,
    ) {
        self.surveys.state().probe = Some(Box::new(probe));
    }

    /// `read` gives what a guest's log holds, or why that cannot be read.
    pub fn set_old_log(&self, read: impl Fn() -> Result<Salvage, String> + Send + 'static) {
        self.surveys.state().old_log = Some(Arc::new(Mutex::new(read)));
    }

    /// Whether a submission has yet to be told that its roster is in force.
    pub fn awaits_roster(&self) -> bool {
        Arc::strong_count(&self.surveys.state().submissions) > 1
    }

    /// Look after each [`Command::Status`](super::Command::Status).
    pub fn take_members_to_survey(&self) -> (Vec<NodeId>, Option<Challenge>) {
        std::mem::take(&mut self.surveys.state().wanted)
    }

    /// Look after each [`Command::Status`](super::Command::Status), and ask them to dial this node.
    pub fn take_diallers(&self) -> Vec<NodeId> {
        std::mem::take(&mut self.surveys.state().diallers)
    }

    pub fn note_dialled(&self) {
        self.surveys.state().dialled_at = Some(since_boot());
    }

    /// A member's answer, which took `trip`, or this node's own figures.
    pub fn note_health(&self, from: NodeId, trip: Duration, rounds_behind: u64, health: Health) {
        let word = Word { came_at: since_boot(), trip, rounds_behind, health };
        self.surveys.state().words.insert(from, word);
    }

    /// That member, or this node, will vote under no roster after this one until it is given the file.
    pub fn note_confined(&self, from: NodeId, roster: u32) {
        self.surveys.state().confined.insert(from, (roster, since_boot()));
    }

    /// The guests of that member's gateway that cannot follow wire version 9.
    pub fn note_old_guests(&self, from: NodeId, mut guests: Vec<NodeId>) {
        guests.truncate(OLD_GUESTS_MAX);
        guests.shrink_to_fit();
        self.surveys.state().old_guests.insert(from, guests);
    }

    /// What that member's followers say of themselves.
    pub fn note_positions(&self, from: NodeId, positions: Vec<(NodeId, Position)>) {
        let positions = positions.into_iter().take(POSITIONS_MAX).collect();
        self.surveys.state().positions.insert(from, (positions, since_boot()));
    }

    pub fn note_signature(&self, from: NodeId, challenge: Challenge, signature: Signature) {
        self.surveys.state().signatures.insert(from, (challenge, signature));
    }
}

impl Handle {
    /// Whether the site's key answers a call at its address. It has no timeout of its own.
    pub(crate) async fn reaches(&self, site: Member, roster: Option<Arc<Roster>>) -> bool {
        let call = self.0.surveys.state().probe.as_ref().map(|probe| probe(site, roster));
        let Some(call) = call else { return false };
        call.await
    }

    /// They are asked to dial this node when the driver next gives its status.
    pub(crate) fn want_dialled_by(&self, members: Vec<NodeId>) {
        self.0.surveys.state().diallers = members;
    }

    pub(crate) fn was_dialled_since(&self, time: Time) -> bool {
        self.0.surveys.state().dialled_at >= Some(time)
    }

    /// The member's last answer, unless that is older than `age`.
    pub(crate) fn word_of(&self, member: NodeId, age: Duration) -> Option<Word> {
        let word = self.0.surveys.state().words.get(&member).copied();
        word.filter(|word| since_boot() < word.came_at + age)
    }

    /// Whether the member said, within `age` of its last answer, that it would not vote under that `roster` (H15).
    pub(crate) fn lacks_file(&self, member: NodeId, roster: u32, age: Duration) -> bool {
        let state = self.0.surveys.state();
        let answered_at = state.words.get(&member).map_or(Time::ZERO, |it| it.came_at);
        state
            .confined
            .get(&member)
            .is_some_and(|(last, at)| *last < roster && answered_at < *at + age)
    }

    /// The member's answer to `challenge`. Only the operator checks it.
    pub(crate) fn signature_of(&self, member: NodeId, challenge: Challenge) -> Option<Signature> {
        let last = self.0.surveys.state().signatures.get(&member).copied();
        last.filter(|last| last.0 == challenge).map(|last| last.1)
    }

    /// As of the member's last answer to a challenge.
    pub(crate) fn old_guests_of(&self, member: NodeId) -> Vec<NodeId> {
        self.0.surveys.state().old_guests.get(&member).cloned().unwrap_or_default()
    }

    /// What the member has last passed on, unless that is older than `age`.
    pub(crate) fn positions_from(&self, member: NodeId, age: Duration) -> Option<Positions> {
        let last = self.0.surveys.state().positions.get(&member).cloned();
        last.filter(|(_, at)| since_boot() < *at + age).map(|it| it.0)
    }

    pub(crate) fn old_log(&self) -> Option<OldLog> {
        self.0.surveys.state().old_log.clone()
    }

    /// [`Inbox::awaits_roster`] holds until this is dropped.
    pub(crate) fn await_roster(&self) -> impl Send + use<> {
        self.0.surveys.state().submissions.clone()
    }

    pub(crate) fn precedence(&self) -> Precedence {
        self.0.surveys.state().precedence.clone()
    }

    /// They are asked when the driver next gives its status.
    pub(crate) fn want_surveyed(
        &self,
        members: Vec<NodeId>,
        challenge: Option<Challenge>,
        precedence: Option<&Precedence>,
    ) {
        let mut state = self.0.surveys.state();
        if precedence.is_some() || Arc::strong_count(&state.precedence.0) == 1 {
            state.wanted = (members, challenge);
        }
    }
}

#[cfg(test)]
mod tests {
    use stillframe_core::Roster;

    #[test]
    fn a_readers_challenge_does_not_displace_the_operators() {
        let (handle, inbox) = crate::channel(0, Roster::stand_in(4, 1).0.into(), String::new);
        let (operators, readers, precedence) = (Some([1; 16]), Some([2; 16]), handle.precedence());
        handle.want_surveyed(vec![1], operators, Some(&precedence));
        handle.want_surveyed(vec![2], readers, None);
        assert_eq!(inbox.take_members_to_survey(), (vec![1], operators));
        drop(precedence);
        handle.want_surveyed(vec![2], readers, None);
        assert_eq!(inbox.take_members_to_survey(), (vec![2], readers));
    }
}
