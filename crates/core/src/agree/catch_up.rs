//! Fetches a whole certified view that this node did not vote for.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use crate::lattice::{Ballot, Certificate, Entry, View};
use crate::members::Members;
use crate::message::Wanted;
use crate::spread::{CHUNK_BYTES, ENTRY_OVERHEAD_BYTES};
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Snapshot, Time};

const WAIT_MAX: Duration = Duration::from_secs(4);
/// A node that hears the fleet but is not heard asks in vain, and must soon ask again once it is.
const VIEW_WAIT_MAX: Duration = Duration::from_secs(1);
/// A slow link still carries this many values at a time.
const WINDOW_MIN: usize = 8;
/// The window grows and shrinks so that an answer takes about this long.
const WINDOW_TAKES: Range<Duration> = Duration::from_millis(400)..Duration::from_millis(1200);
const PASSED_MAX: usize = 4;
/// Every choice among this many of the last batches is tried before a view is fetched.
const GUESSED_BATCHES_MAX: usize = 3;
/// The lead and the heads show certificates to all. They could not supply a region that asked at once,
/// and decline a peer part way through a large view. So this many others are tried first.
const TRIED_BEFORE_BUSY: usize = 3;
const LOST_AFTER_FAILURES: u32 = 3;
/// What a slow link holds takes about this long to drain, once its senders have been stopped.
const DRAIN_TIME: Duration = Duration::from_millis(300);
/// A node that sees new rounds this often has no reason to think that the fleet is stuck.
const MOVING_WITHIN: Duration = Duration::from_secs(2);

struct Partial {
    certificate: Certificate,
    view: View,
}

/// What has come since the last request, from whichever peer was first.
#[derive(Default)]
struct Gained {
    values: usize,
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct CatchUp {
    /// When the snapshot fell behind the best certificate, if it has not caught up since.
    behind_since: Option<Time>,
    /// Who last showed a certificate above the snapshot.
    holder: Option<NodeId>,
    /// Whom this node is fetching from, and when it gives up on them.
    asked: Option<(NodeId, Time)>,
    failures: u32,
    /// The last few certificates that were the best while this node was behind.
    passed: VecDeque<Certificate>,
    /// Who has been asked in vain. No one is asked twice while others have not been.
    failed: Members,
    partial: Option<Partial>,
    /// How often the number of values asked for at once has been halved. On a slow link a large
    /// answer would come too late to be used, and hold up the next.
    narrowed: u32,
    ask_at: Time,
    asked_at: Time,
    /// How many values were asked for then.
    asked_for: usize,
    /// How long the last answer with values took.
    took: Duration,
    /// Values found or fetched so far, one a slot. They outlive a peer that fails half way.
    values: BTreeMap<NodeId, (Entry, Bytes)>,
    gained: Gained,
}

impl CatchUp {
    pub fn note_holder(&mut self, holder: NodeId) {
        self.holder = Some(holder);
    }

    pub fn behind_since(&self) -> Option<Time> {
        self.behind_since
    }

    /// Gives up the fetch under way, and begins no other before `at`.
    pub fn start_over(&mut self, at: Time) {
        (self.asked, self.partial, self.failures, self.ask_at) = (None, None, 0, at);
    }

    fn is_asking(&self, peer: NodeId) -> bool {
        self.asked.is_some_and(|(asked, _)| asked == peer)
    }
}

impl Node {
    pub(crate) fn advance_catch_up(&mut self) {
        if !self.chain.is_caught_up() {
            self.adopt_if_held();
            self.adopt_passed();
        }
        if self.chain.is_caught_up() {
            if self.catch_up.behind_since.is_some() {
                self.catch_up = CatchUp::default();
            }
            return;
        }
        let since = *self.catch_up.behind_since.get_or_insert(self.cx.now);
        // On a slow link among fast ones, several rounds would pass in the usual wait.
        let is_outrun = self.peers.pings.is_row_far()
            && self.chain.best.ballot.round > self.chain.snapshot.round() + 1;
        match self.catch_up.asked {
            Some((_, until)) if !self.cx.is_due(until) => return,
            Some((peer, _)) => {
                self.catch_up.failures += 1;
                self.catch_up.failed.insert(peer);
                if !self.sources.is_skipping() {
                    self.peers.strike(peer, self.cx.now);
                }
                if self.catch_up.partial.is_some() && self.catch_up.failures > 1 {
                    self.narrow_window(true);
                }
            }
            None if !self.cx.is_due(self.catch_up.ask_at) => return,
            // The proposal for this view may be waiting only for the last of the wave.
            None if self.jobs.has_ballot_for(self.chain.best.ballot.view)
                && !is_outrun
                && !self.cx.is_due(since + self.fetch_grace()) =>
            {
                return;
            }
            None => {}
        }
        if let Some(snapshot) = self.guess_snapshot() {
            self.catch_up = CatchUp::default();
            return self.adopt(snapshot);
        }
        if let Some(peer) = self.pick_holder() {
            if self.catch_up.failures > 0 {
                self.cx.send(peer, Message::Certificate(Box::new(self.chain.best.clone())));
            }
            self.catch_up.partial = None;
            let want = Message::WantView(self.chain.snapshot.certificate.height());
            let signers = Vec::from_iter(self.chain.best.votes.signers.iter());
            // The signers may have failed only because they could not hear this node.
            if self.catch_up.failures > 0
                && !signers.contains(&peer)
                && let Some(signer) = self.pick_peer(&signers)
            {
                self.cx.send(signer, want.clone());
            }
            self.ask_for_view(peer, want, 0);
        }
    }

    /// A voter that was shown another ballot, or none, has usually vouched for the batches that make up
    /// the best certificate's view. The view's hash tells which they are.
    fn guess_snapshot(&self) -> Option<Snapshot> {
        let (certificate, old) = (&self.chain.best, &self.chain.snapshot.view);
        // Its ballot may be only a little late, and has the seals that spare the disk the values (R15).
        if self.lock.voted.round < certificate.ballot.round && self.catch_up.failures == 0 {
            return None;
        }
        let batches = self.voucher.batches.iter().map(|(_, batch)| batch.entries());
        let batches: Vec<_> = batches.take(GUESSED_BATCHES_MAX).collect();
        let joined = |picks: u32| {
            let mut view = old.clone();
            let picked = (0..).zip(&batches).filter(|(at, _)| picks >> at & 1 == 1);
            picked.flat_map(|(_, entries)| *entries).for_each(|entry| _ = view.join(entry));
            view
        };
        let Ballot { weight, view: hash, .. } = certificate.ballot;
        let mut views = (1..1 << batches.len()).map(joined);
        let view = views.find(|view| view.weight() == weight && view.hash() == hash)?;
        let values = view.values(|entry| self.find_value(entry)).ok()?;
        Some(Snapshot { certificate: certificate.clone(), view, values })
    }

    /// Where a fetch takes longer than a round, no fetched view is the newest. The ballots that
    /// have come since lead there, one after another.
    fn adopt_passed(&mut self) {
        let (best, passed) = (&self.chain.best, &mut self.catch_up.passed);
        passed.retain(|passed| passed.height() > self.chain.snapshot.certificate.height());
        if passed.back().is_none_or(|last| last.height() < best.height())
            && !self.chain.is_caught_up()
        {
            passed.push_back(best.clone());
        }
        if passed.len() > PASSED_MAX {
            passed.pop_front();
        }
        let held = |certificate: &Certificate| {
            let contents = self.lock.with_hash(certificate.ballot.view)?;
            let (view, values) = (contents.view.clone(), contents.values.clone());
            Some(Snapshot { certificate: certificate.clone(), view, values })
        };
        if let Some(snapshot) = passed.iter().rev().find_map(held) {
            self.adopt(snapshot);
        }
    }

    /// Whether this node has lacked the best certificate's view for longer than is usual.
    pub(crate) fn is_long_behind(&self) -> bool {
        self.catch_up.behind_since.is_some_and(|at| self.cx.now > at + self.patience() / 2)
    }

    /// Whether the fleet goes on and this node does not keep up. Its own link is then the likely
    /// cause, and whatever it sends to get around others only fills that link.
    pub(crate) fn is_left_behind(&self) -> bool {
        let is_behind = self.is_long_behind();
        let is_moving = self.cx.now < self.chain.round_at + MOVING_WITHIN;
        // A clogged link may bring no news of rounds either.
        if self.sources.is_skipping() { is_behind || is_moving } else { is_behind && is_moving }
    }

    /// Gives up the fetch under way, for one that a slow link can carry. Returns who was asked.
    pub(crate) fn fetch_gently(&mut self) -> Members {
        let catch_up = &mut self.catch_up;
        let mut asked = std::mem::take(&mut catch_up.failed);
        asked.extend(catch_up.asked.map(|(peer, _)| peer));
        catch_up.start_over(self.cx.now);
        catch_up.narrowed = (self.cx.roster.slots() / WINDOW_MIN).max(1).ilog2();
        catch_up.took = DRAIN_TIME;
        asked
    }

    /// `certificate` has ended a long silence. Whoever failed this node meanwhile, or seemed down, was
    /// probably only out of reach.
    pub(super) fn note_silence_ended(&mut self, certificate: &Certificate) {
        self.peers.note_signers(&certificate.votes.signers, self.cx.now);
        if self.catch_up.partial.is_none() {
            self.catch_up.failed = Members::default();
            self.catch_up.start_over(self.cx.now);
        }
    }

    /// Signers in the row and among the sources come first, since they need no new connection.
    fn pick_holder(&mut self) -> Option<NodeId> {
        let (lead, sources) = (self.lead(), self.sources.current());
        let (voters, failed) = (self.cx.roster.voters(), &mut self.catch_up.failed);
        let is_worth_asking = |id: NodeId| id != self.cx.me && !self.peers.is_down(id);
        if voters.iter().all(|id| failed.contains(id) || !is_worth_asking(id)) {
            *failed = Members::default();
        }
        let untried = || voters.iter().filter(|id| !failed.contains(*id) && is_worth_asking(*id));
        let signers = || untried().filter(|id| self.chain.best.votes.signers.contains(*id));
        let is_near = |id: &NodeId| failed.is_empty() && self.cx.grid.row_of(*id) == self.cx.row();
        let is_source = |id: &NodeId| failed.is_empty() && sources.contains(id);
        let is_busy = |id: NodeId| id == lead || self.heads.is_head(id);
        let spares_busy = failed.len() < TRIED_BEFORE_BUSY && !self.cx.grid.is_flat();
        let is_free = |id: &NodeId| !(spares_busy && is_busy(*id));
        let choices: [Vec<_>; 5] = [
            signers().filter(is_free).filter(is_near).collect(),
            signers().filter(is_free).filter(is_source).collect(),
            untried().filter(is_free).filter(|id| self.catch_up.holder == Some(*id)).collect(),
            signers().filter(is_free).collect(),
            untried().collect(),
        ];
        choices.iter().find_map(|among| self.pick_peer(among)).or_else(|| self.pick_voter())
    }

    /// Whether the best certificate's view may be held by no one: its voters' locks may all have
    /// moved on before they saw the certificate. Only a higher certificate helps then.
    pub(crate) fn is_view_lost(&self) -> bool {
        self.catch_up.failures >= LOST_AFTER_FAILURES && self.catch_up.partial.is_none()
    }

    /// A slow link needs longer for `bytes` than a ping shows, so failures lengthen the wait. But
    /// a third of the peers may be dead or lying, so it takes a few.
    fn ask_for_view(&mut self, peer: NodeId, want: Message, bytes: usize) {
        let is_prompt = self.catch_up.failures < 2 && !self.sources.is_skipping();
        let base = self.fetch_grace() * if is_prompt { 1 } else { 2 } + self.cx.time_for(bytes) * 4;
        let base = match self.sources.is_skipping() {
            // The window may have doubled since.
            true => (base + self.catch_up.took * if bytes > 0 { 4 } else { 1 }).min(WAIT_MAX),
            false => base,
        };
        let wait_max = if self.catch_up.partial.is_some() { WAIT_MAX } else { VIEW_WAIT_MAX };
        let wait = doubled(base, self.catch_up.failures / 2, wait_max);
        (self.catch_up.asked, self.catch_up.asked_at) =
            (Some((peer, self.cx.after(wait))), self.cx.now);
        self.catch_up.gained = Gained::default();
        self.cx.send(peer, want);
    }

    pub(crate) fn on_view(&mut self, from: NodeId, certificate: Certificate, view: View) {
        // An answer that comes late is still good, unless another peer's is under way.
        if (self.chain.is_caught_up() && self.rebuild.is_none())
            || self.catch_up.partial.is_some()
            || self.cx.now < self.catch_up.ask_at
            || certificate.height() <= self.chain.snapshot.certificate.height()
        {
            return;
        }
        if view.0.len() != self.cx.roster.slots() || view.hash() != certificate.ballot.view {
            return self.shun(from);
        }
        if self.check_certificate(from, &certificate) {
            self.catch_up.partial = Some(Partial { certificate, view });
            self.continue_view(from);
        }
    }

    /// Keeps the fetched values that the view under way needs.
    pub(crate) fn on_view_values(&mut self, from: NodeId, fetched: &[(Entry, Bytes)]) {
        let CatchUp { partial: Some(partial), values, gained, asked_for, .. } = &mut self.catch_up
        else {
            return;
        };
        for (entry, value) in fetched.iter().filter(|(entry, _)| partial.view.holds(entry)) {
            let old = values.insert(entry.slot, (*entry, value.clone()));
            if old.is_none_or(|(old, _)| old != *entry) {
                gained.values += 1;
                gained.bytes += value.len() + ENTRY_OVERHEAD_BYTES;
            }
        }
        // A peer that doles values out must not have its time renewed for each.
        let is_in_full = 2 * gained.values >= *asked_for || 2 * gained.bytes >= CHUNK_BYTES;
        if gained.values > 0 && is_in_full && self.catch_up.is_asking(from) {
            self.catch_up.took = self.cx.now.saturating_sub(self.catch_up.asked_at);
            if !WINDOW_TAKES.contains(&self.catch_up.took) {
                self.narrow_window(self.catch_up.took > WINDOW_TAKES.end);
            }
            self.continue_view(from);
        }
    }

    fn window(&self) -> usize {
        (self.cx.roster.slots() >> self.catch_up.narrowed).max(WINDOW_MIN)
    }

    fn narrow_window(&mut self, was_slow: bool) {
        let narrowed = self.catch_up.narrowed;
        self.catch_up.narrowed = match was_slow {
            true if self.window() > WINDOW_MIN => narrowed + 2,
            true => narrowed,
            false => narrowed.saturating_sub(1),
        };
    }

    /// Later waves push these out of the pool. Each answer would then show a few more to be missing.
    fn keep_held_values(&mut self, view: &View) {
        for entry in view.entries() {
            let is_kept = self.catch_up.values.get(&entry.slot).is_some_and(|(it, _)| *it == entry);
            if !is_kept && let Some(value) = self.find_value(&entry) {
                self.catch_up.values.insert(entry.slot, (entry, value));
            }
        }
    }

    fn continue_view(&mut self, peer: NodeId) {
        let Some(Partial { certificate, view }) = self.catch_up.partial.take() else { return };
        let fetched = |entry: &Entry| {
            let (held, value) = self.catch_up.values.get(&entry.slot)?;
            (held == entry).then(|| value.clone())
        };
        match view.values(|entry| fetched(entry).or_else(|| self.find_value(entry))) {
            Ok(values) => {
                let CatchUp { behind_since, narrowed, took, .. } = self.catch_up;
                let passed = std::mem::take(&mut self.catch_up.passed);
                self.catch_up =
                    CatchUp { behind_since, narrowed, took, passed, ..CatchUp::default() };
                self.adopt(Snapshot { certificate, view, values });
            }
            Err(missing) => {
                self.keep_held_values(&view);
                self.catch_up.partial = Some(Partial { certificate, view });
                let wanted: Vec<_> = missing.iter().take(self.window()).map(Wanted::from).collect();
                self.catch_up.asked_for = wanted.len();
                let bytes = match self.sources.is_skipping() || self.catch_up.failures > 2 {
                    true => CHUNK_BYTES,
                    false => CHUNK_BYTES.min(self.likely_bytes(wanted.len())),
                };
                self.ask_for_view(peer, Message::WantEntries(wanted), bytes);
            }
        }
    }
}
