//! What a [`Follower`](super::Follower) needs of the member that runs it: a guest, or a voter that cannot keep up.
//!
//! Each has its own kernel, which checks all that the follower passes on.

use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::{Contents, Filled, Held, LastVote, Nonce, Taken};

use super::ViewUnpacking;
use crate::guest::{Guest, GuestOutput};
use crate::lattice::{Certificate, Equivocation, Height, Seq};
use crate::members::Members;
use crate::{NodeId, Roster, Snapshot, Time};

/// A method with no comment is that of [`GuestKernel`](stillframe_kernel::GuestKernel).
pub(crate) trait Host {
    fn id(&self) -> NodeId;
    fn roster(&self) -> &Arc<Roster>;
    fn highest(&self) -> Option<&Arc<Snapshot>>;

    fn height(&self) -> Height {
        self.highest().map_or_else(Height::default, |it| it.height())
    }

    /// A voter needs whole views.
    fn is_served_by(&self, _slots: &Members) -> bool {
        false
    }

    /// How long it knows its own link to hold things up just now, for which no one else is to blame.
    fn link_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Whether every message arrives, unless its link ends. Some of a voter's are datagrams.
    fn has_reliable_links(&self) -> bool {
        false
    }

    /// Has another thread do the work, or else returns it.
    fn lend(&mut self, work: ViewUnpacking) -> Option<ViewUnpacking> {
        Some(work)
    }

    /// Whether such work has yet to come back.
    fn has_lent(&self) -> bool {
        false
    }

    /// Values that the next view will probably have.
    fn expect(&mut self, values: Filled);
    /// Takes a higher view, and answers whatever it can with it. `None` if it does not check.
    fn adopt(
        &mut self,
        now: Time,
        certificate: &Certificate,
        contents: &Arc<Contents>,
    ) -> Option<Arc<Snapshot>>;
    /// `None` if one is false.
    fn take_marks(&mut self, proofs: Vec<Equivocation>) -> Option<()>;

    /// Whether the kernel needs a poll for itself.
    fn awaits_poll(&self) -> bool;
    fn needs_poll(&self) -> bool;
    fn add_poll(&mut self, now: Time) -> Nonce;
    fn is_open(&self, nonce: Nonce) -> bool;
    fn take_tags_on(
        &mut self,
        nonce: Nonce,
        voted: LastVote,
        voters: &[NodeId],
        tags: &[u64],
    ) -> Vec<NodeId>;
    fn fresh_from(&self, nonce: Nonce) -> Option<Height>;
    /// Answers the scans that the last certified view is fresh for, or that a poll confirms one of `drafts` for.
    fn serve_scans(&mut self, now: Time, drafts: &mut dyn Iterator<Item = &Arc<Contents>>);

    /// Whether it has a slot, and knows from which round on it may sign.
    fn is_owner(&self) -> bool;
    fn is_past_earlier_lives(&self) -> bool;
    fn has_updates(&self) -> bool;
    fn has_unsigned_update(&self) -> bool;
    fn overdue(&self) -> Option<Seq>;
    fn sign_update(&mut self, now: Time) -> Option<Arc<Held>>;
}

impl Host for Guest {
    fn id(&self) -> NodeId {
        self.me
    }

    fn roster(&self) -> &Arc<Roster> {
        self.kernel.roster()
    }

    fn highest(&self) -> Option<&Arc<Snapshot>> {
        self.kernel.highest()
    }

    fn is_served_by(&self, slots: &Members) -> bool {
        self.kernel.is_served_by(slots)
    }

    fn has_reliable_links(&self) -> bool {
        true
    }

    fn lend(&mut self, work: ViewUnpacking) -> Option<ViewUnpacking> {
        self.loan.begin(work)
    }

    fn has_lent(&self) -> bool {
        self.loan.is_open
    }

    fn expect(&mut self, values: Filled) {
        self.outputs.push_back(GuestOutput::Expected(values.into()));
    }

    fn adopt(
        &mut self,
        now: Time,
        certificate: &Certificate,
        contents: &Arc<Contents>,
    ) -> Option<Arc<Snapshot>> {
        let certified = self.kernel.check_certificate(now, certificate)?;
        let taken = self.kernel.take_contents(&certified, contents)?;
        let snapshot = taken.snapshot.clone();
        self.answer(taken);
        Some(snapshot)
    }

    fn take_marks(&mut self, proofs: Vec<Equivocation>) -> Option<()> {
        Guest::take_marks(self, proofs)
    }

    fn awaits_poll(&self) -> bool {
        self.kernel.floor().is_none() || self.kernel.overdue().is_some()
    }

    fn needs_poll(&self) -> bool {
        self.kernel.needs_poll()
    }

    fn add_poll(&mut self, now: Time) -> Nonce {
        self.kernel.add_poll(now, &mut self.rng)
    }

    fn is_open(&self, nonce: Nonce) -> bool {
        self.kernel.is_open(nonce)
    }

    fn take_tags_on(
        &mut self,
        nonce: Nonce,
        voted: LastVote,
        voters: &[NodeId],
        tags: &[u64],
    ) -> Vec<NodeId> {
        self.kernel.take_tags_on(nonce, voted, voters, tags)
    }

    fn fresh_from(&self, nonce: Nonce) -> Option<Height> {
        self.kernel.fresh_from(nonce)
    }

    /// G2, and then F1 for each draft.
    fn serve_scans(&mut self, now: Time, drafts: &mut dyn Iterator<Item = &Arc<Contents>>) {
        let taken = self.kernel.release();
        self.answer(taken);
        for contents in drafts {
            self.kernel.confirm(now, contents).into_iter().for_each(|taken| self.answer(taken));
        }
    }

    fn is_owner(&self) -> bool {
        self.roster().is_follower(self.me) && self.kernel.floor().is_some()
    }

    fn is_past_earlier_lives(&self) -> bool {
        self.kernel.is_past_earlier_lives()
    }

    fn has_updates(&self) -> bool {
        self.kernel.has_updates()
    }

    fn has_unsigned_update(&self) -> bool {
        self.kernel.has_unsigned_update()
    }

    fn overdue(&self) -> Option<Seq> {
        self.kernel.overdue()
    }

    fn sign_update(&mut self, now: Time) -> Option<Arc<Held>> {
        self.kernel.sign_update(now)
    }
}

impl Guest {
    fn answer(&mut self, Taken { snapshot, scans }: Taken) {
        self.take_effects();
        let scanned = |request| GuestOutput::Scanned { request, snapshot: snapshot.clone() };
        self.outputs.extend(scans.into_iter().map(scanned));
    }
}
