//! What a node or a follower and its feeder leave for each other. No answer rests on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use stillframe_kernel::lock::{Guard, Lock, Rank, Ranked};
use stillframe_kernel::{Contents, Held, Nonce};

use super::difference::Difference;
use crate::crypto::MultiSignature;
use crate::gateway::GuestReport;
use crate::lattice::{Ballot, Certificate, Part, Path, Values, View, cells_of};
use crate::members::Members;
use crate::spread::Delta;
use crate::{NodeId, Roster, Snapshot, Time};

/// A follower that moves is up to three seconds behind on a thin link, and gets all values again if its base has been forgotten. One that is
/// referred to another follower is not behind.
const RECENT_AT_VOTER: usize = 24;
const RECENT_AT_FOLLOWER: usize = 3;
const RECENT_BYTES_MAX: usize = 32 << 20;
/// The feeder takes them at its next turn, so this is reached only if its thread hangs.
const REPORTS_MAX: usize = 1024;

/// The views that there are to feed.
#[derive(Clone)]
pub(crate) struct Offer {
    pub roster: Arc<Roster>,
    /// The last few certified views, newest first. There is none until this roster has a certificate.
    pub recent: Arc<VecDeque<Arc<Snapshot>>>,
    /// The view that the next certificate will probably be for.
    pub draft: Option<Arc<Snapshot>>,
    /// At a voter: what owners have made of the draft's new values. Each may be from another base.
    pub packed: Arc<BTreeMap<NodeId, Delta>>,
    /// At a follower: how the last view came. Its subscribers mostly need the same.
    pub received: Option<Arc<Difference>>,
    /// When the next wave begins, and how far apart waves are.
    pub beat: (Time, Duration),
}

pub(crate) struct Tray {
    pub offer: Offer,
    /// It is set while the feeder has a seat.
    pub(super) waker: Option<Waker>,
    /// The same, even with no seat. A feeder that slept through a change would keep every later roster in memory.
    pub on_change: Option<Waker>,
    /// From the read path: hubs' reports on guests' polls.
    reports: Vec<GuestReport>,
    /// The polls that the feeder has a use for reports on, and how many answers those have had, counting repeats.
    awaited: BTreeMap<Nonce, usize>,
    /// For the node: each follower's newest entry, whose signature has been checked.
    pub entries: BTreeMap<NodeId, Arc<Held>>,
    recent_max: usize,
}

#[derive(Clone)]
pub(crate) struct SharedTray(Arc<Lock<Tray>>);

impl Ranked for Tray {
    const RANK: Rank = Rank::Tray;
}

impl SharedTray {
    pub fn at_voter(roster: Arc<Roster>) -> Self {
        // In a fleet with no follower, old views would be kept for nothing.
        let recent_max = if roster.followers() > 0 { RECENT_AT_VOTER } else { 1 };
        Self::new(roster, recent_max)
    }

    /// It is offered views only while a voter has a seat.
    pub fn for_voters(roster: Arc<Roster>) -> Self {
        Self::new(roster, RECENT_AT_VOTER)
    }

    pub fn at_follower(roster: Arc<Roster>) -> Self {
        Self::new(roster, RECENT_AT_FOLLOWER)
    }

    fn new(roster: Arc<Roster>, recent_max: usize) -> Self {
        let (waker, on_change, reports, awaited, entries) = Default::default();
        let offer = Offer::empty(roster);
        let tray = Tray { offer, waker, on_change, reports, awaited, entries, recent_max };
        Self(Arc::new(Lock::new(tray)))
    }

    #[track_caller]
    pub fn lock(&self) -> Guard<'_, Tray> {
        self.0.lock()
    }
}

impl Offer {
    pub fn empty(roster: Arc<Roster>) -> Self {
        let (recent, draft, packed, received, beat) = Default::default();
        Self { roster, recent, draft, packed, received, beat }
    }

    /// Whether its views have only the main slots. If not, the older ones may all the same.
    pub fn is_partial(&self) -> bool {
        self.recent.front().is_some_and(|it| it.part.is_some())
    }
}

impl Tray {
    pub fn is_wanted(&self) -> bool {
        self.waker.is_some()
    }

    pub fn ring(&self) {
        self.waker.iter().for_each(Waker::wake_by_ref);
    }

    /// A follower has entered that roster, or has chosen other slots.
    pub fn move_to(&mut self, roster: Arc<Roster>) {
        self.offer = Offer::empty(roster);
    }

    /// `snapshot` must be higher than the last.
    pub fn offer_snapshot(&mut self, snapshot: Arc<Snapshot>, beat: (Time, Duration)) {
        let Offer { roster, recent, draft, .. } = &mut self.offer;
        if snapshot.round() > roster.first_round() {
            let (recent, most) = (Arc::make_mut(recent), self.recent_max - 1);
            let affordable = |it: &Snapshot| most.min(RECENT_BYTES_MAX / it.values.bytes().max(1));
            // Among many light sites few whole views fit, but followers need only the main slots of theirs.
            let whole = affordable(&snapshot);
            if whole < most && roster.light_sites() > 0 {
                let main = roster.main_slots();
                let older = recent.iter_mut().skip(whole).filter(|it| it.part.is_none());
                older.for_each(|it| *it = only(it, &main).into());
            }
            let oldest = recent.back().filter(|it| it.part.is_some());
            recent.truncate(oldest.map_or(whole, |it| affordable(it).max(whole)));
            recent.push_front(snapshot);
            (*draft, self.offer.beat) = (None, beat);
            self.ring();
        }
    }

    pub fn offer_draft(&mut self, draft: Snapshot) {
        self.offer.draft = Some(draft.into());
        self.ring();
    }

    /// It wakes the feeder only once the poll may have a quorum, since fewer answers are of no use.
    pub fn add_report(&mut self, it: &GuestReport) {
        let Some(answers) = self.awaited.get_mut(&it.report.nonce) else { return };
        *answers += it.report.parts.iter().map(|part| part.voters.len()).sum::<usize>();
        self.reports.extend((self.reports.len() < REPORTS_MAX).then(|| it.clone()));
        if *answers >= self.offer.roster.quorum() || self.reports.len() >= REPORTS_MAX / 2 {
            self.ring();
        }
    }

    pub(super) fn await_reports(&mut self, nonce: Nonce) {
        self.awaited.entry(nonce).or_default();
    }

    pub(super) fn take_reports(&mut self) -> Vec<GuestReport> {
        std::mem::take(&mut self.reports)
    }

    /// Further reports on any other poll are dropped.
    pub(super) fn await_only(&mut self, polls: &BTreeSet<Nonce>) {
        self.awaited.retain(|nonce, _| polls.contains(nonce));
    }
}

/// A base for differences in those `slots`. It has no path, so it can prove nothing.
fn only(snapshot: &Snapshot, slots: &Members) -> Snapshot {
    let count = snapshot.view.slots();
    let (mut view, mut values) = (View::empty(count), Values::empty(count));
    for cell in slots.iter().flat_map(cells_of).filter(|it| snapshot.view.version(*it).seq > 0) {
        view.set(cell, snapshot.view.version(cell));
        values.set(cell, Some(snapshot.body(cell).clone()));
    }
    let part = Some(Part { slots: slots.clone(), path: Path::default() }.into());
    Snapshot { certificate: snapshot.certificate.clone(), view, values, part }
}

/// Only the hash in its certificate means anything.
pub(crate) fn draft_of(contents: &Contents) -> Snapshot {
    let ballot = Ballot::new(0, contents.hash(), 0, None);
    contents.to_snapshot(Certificate { ballot, votes: MultiSignature::none() })
}

#[cfg(feature = "stand-in")]
#[test]
fn among_large_views_a_follower_that_is_many_rounds_behind_is_fed_only_what_has_changed() {
    use super::difference::{Differences, hash_of};
    use super::subscription::Subscription;
    use crate::crypto::Digest;
    use crate::lattice::{Published, seq_of};
    use crate::roster::{GuestEdit, GuestKeys, Limits};

    let keys = (4..304_u32).map(|slot| Digest::plain(&slot.to_le_bytes()).0);
    let keys = keys.map(|key| GuestKeys { signing: key, exchange: key }).collect();
    let roster = Roster::stand_in_with(4, 1, vec![GuestEdit::Admit(keys, Some(Limits::default()))]);
    let (tray, value) =
        (SharedTray::for_voters(roster.0.into()), bytes::Bytes::from(vec![0; 60_000]));
    let held = |slot, round| {
        let (seq, value) = (seq_of(round), value.clone());
        Held::new(Published { slot, seq, signature: [0; 64], value }).unwrap()
    };
    let first = Contents::made_of(None, 304, &Vec::from_iter((0..304).map(|it| held(it, 1))), None);
    let view = |round| {
        let mut view =
            draft_of(&first.as_ref().unwrap().with(&[held(2, round), held(9, round)]).unwrap());
        view.certificate.ballot.round = round;
        Arc::new(view)
    };
    (1..=30).for_each(|round| tray.lock().offer_snapshot(view(round), Default::default()));
    let offer = tray.lock().offer.clone();
    let begin = |is_whole| {
        Subscription::from_base(&offer, &VecDeque::new(), Some(hash_of(&view(10))), is_whole)
    };
    let fed = Differences::default().between(&offer, begin(false).last(), &view(30), false);
    assert_eq!(Vec::from_iter(fed.cells.iter().map(|it| it.cell)), [2]);
    assert!(begin(true).last().is_none() && !offer.is_partial());
    assert_eq!(offer.recent.iter().filter(|it| it.part.is_none()).count(), 2);
}
