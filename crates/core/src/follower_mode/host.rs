//! A voter as the host of a follower. Its own kernel checks, dates and acknowledges, as it does in the rounds.

use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::{Certified, Contents, Filled, Held, LastVote, Nonce};

use crate::base::Base;
use crate::guest::Host;
use crate::lattice::{Certificate, Equivocation, Height, Seq, may_cut};
use crate::message::Proof;
use crate::message::guest::MARKS_MAX;
use crate::read::Board;
use crate::spread::convict;
use crate::{NodeId, Output, Roster, Snapshot, Time};

/// What the host keeps between calls.
#[derive(Default)]
pub(super) struct HostState {
    /// It has started, and needs further rounds before it may vote or sign (R11).
    pub needs_rounds: bool,
    pub link_delay: Duration,
    /// The follower has been given an entry. Before that, one from the rounds may still be out.
    has_signed: bool,
    /// The last certificate that it has checked.
    checked: Option<Certified>,
}

pub(super) struct Voter<'a> {
    pub base: &'a mut Base,
    pub board: &'a Board,
    pub state: &'a mut HostState,
}

impl Voter<'_> {
    /// R17: the kernel remembers when it first saw it, however long its view then takes.
    pub fn check(&mut self, certificate: &Certificate) -> Option<Certified> {
        // H2: a hand-over answers nothing.
        certificate.ballot.successor.is_none().then_some(())?;
        if self.state.checked.as_deref() != Some(certificate) {
            self.state.checked = self.base.kernel.check_certificate(self.base.cx.now, certificate);
        }
        self.state.checked.clone()
    }
}

impl Host for Voter<'_> {
    fn id(&self) -> NodeId {
        self.base.cx.me
    }

    fn roster(&self) -> &Arc<Roster> {
        &self.base.cx.roster
    }

    fn highest(&self) -> Option<&Arc<Snapshot>> {
        Some(self.base.kernel.snapshot())
    }

    fn link_delay(&self) -> Duration {
        self.state.link_delay
    }

    fn expect(&mut self, values: Filled) {
        self.base.cx.outputs.push_back(Output::Expected(values.into()));
    }

    fn adopt(
        &mut self,
        now: Time,
        certificate: &Certificate,
        contents: &Arc<Contents>,
    ) -> Option<Arc<Snapshot>> {
        let certified = self.check(certificate)?;
        self.base.kernel.adopt(now, &certified, contents).then_some(())?;
        self.base.cx.outputs.push_back(Output::Wake);
        Some(self.base.kernel.snapshot().clone())
    }

    fn take_marks(&mut self, proofs: Vec<Equivocation>) -> Option<()> {
        let mut proofs = proofs.into_iter().take(MARKS_MAX).map(Proof::Equivocation);
        // A false one costs a check for every roster, so the first ends the link.
        proofs.all(|it| self.base.peers.has(&it) || convict(self.base, it)).then_some(())
    }

    /// The read path makes scans for the kernel.
    fn awaits_poll(&self) -> bool {
        false
    }

    fn needs_poll(&self) -> bool {
        self.board.loan().freshness.needs_poll()
    }

    fn add_poll(&mut self, now: Time) -> Nonce {
        self.board.loan().begin_poll(now, &mut self.base.cx.rng)
    }

    fn is_open(&self, nonce: Nonce) -> bool {
        self.board.loan().is_open(nonce)
    }

    fn take_tags_on(
        &mut self,
        nonce: Nonce,
        voted: LastVote,
        voters: &[NodeId],
        tags: &[u64],
    ) -> Vec<NodeId> {
        self.board.loan().take_tags(self.base.cx.now, nonce, voted, voters, tags)
    }

    fn fresh_from(&self, nonce: Nonce) -> Option<Height> {
        self.board.loan().freshness.fresh_from(nonce)
    }

    /// The read path does that.
    fn serve_scans(&mut self, _: Time, _: &mut dyn Iterator<Item = &Arc<Contents>>) {
        self.base.cx.outputs.push_back(Output::Wake);
    }

    fn is_owner(&self) -> bool {
        self.state.needs_rounds || self.base.kernel.has_recovered()
    }

    fn is_past_earlier_lives(&self) -> bool {
        !self.state.needs_rounds
    }

    fn has_updates(&self) -> bool {
        self.base.kernel.waiting_bytes().is_some()
    }

    fn has_unsigned_update(&self) -> bool {
        self.base.kernel.has_unsigned_update()
    }

    fn overdue(&self) -> Option<Seq> {
        self.base.kernel.unconfirmed()
    }

    fn sign_update(&mut self, _: Time) -> Option<Arc<Held>> {
        let is_out =
            |it: &&Arc<Held>| !self.state.has_signed && may_cut(it.entry().seq, self.base.round());
        let out = self.base.entry_in_flight().filter(is_out).cloned();
        // The rounds have probably certified that one. If it is a take, another would put the first write off (R23).
        let is_due = self.base.may_sign() && (out.is_none() || self.has_unsigned_update());
        let held = is_due.then(|| self.base.sign_update()).flatten().or(out)?;
        self.state.has_signed = true;
        Some(held)
    }
}
