//! Checks the calls that come, and serves those that need not wait their turn.

use std::sync::Arc;
use std::time::Duration;

use super::rivals::Rivals;
use crate::message::{Body, Call, Notice, Route, SignedCall};
use crate::peers::PROOFS_PER_NOTICE_MAX;
use crate::recent::Recent;
use crate::{Node, NodeId};

const ADMITTED_MAX: usize = 16;
/// A head that relays a call after this many newer ones is replaying it.
const STALE_AFTER: u32 = 16;

/// A call whose signature has been checked.
struct Admitted {
    from: NodeId,
    signed: Arc<SignedCall>,
    route: Route,
    has_waited: bool,
    is_new: bool,
    is_relayed: bool,
}

#[derive(Default)]
pub(crate) struct Admission {
    /// Calls that this node has relayed, and takes up itself once they have left.
    admitted: Vec<Admitted>,
    /// Calls whose signatures have been checked.
    seen: Recent<(), 64>,
    pub(super) rivals: Rivals,
}

impl Admission {
    pub fn has_admitted(&self) -> bool {
        !self.admitted.is_empty()
    }
}

impl Node {
    pub(crate) fn on_call(&mut self, from: NodeId, signed: Arc<SignedCall>, route: Route) {
        let call = &signed.call;
        let row = self.cx.row();
        let has_route = match route {
            Route::Direct | Route::ToHead { .. } => from == call.proposer,
            Route::FromHead { .. } => {
                call.heads.get(row) == Some(&from) && self.follower.calls_since(call) < STALE_AFTER
            }
        };
        if !has_route
            || !self.cx.roster.voters().contains(call.proposer)
            || self.peers.is_shunned(call.proposer, self.cx.now)
            || call.heads.len() != self.cx.grid.rows().len()
            || !self.cx.grid.row_members(row).contains(&call.heads[row])
        {
            return;
        }

        let has_news = self.is_news(&call.certificate)
            || call.body.certificate().is_some_and(|won| self.is_news(won));
        if has_news || self.is_served(call, false) {
            return self.serve_call(from, &signed, route, false);
        }
        let kind = match &call.body {
            // It costs little, and whoever was served while it waited needs the outcome.
            Body::Notice(_) if self.admission.rivals.was_served(call.proposer) => {
                return self.serve_call(from, &signed, route, true);
            }
            Body::Notice(_) | Body::Claim { .. } => return,
            Body::Vouch { .. } => 0,
            Body::Propose { muster, .. } => 1 + u8::from(*muster),
        };
        self.defer_call((from, kind), signed, route);
    }

    /// `has_waited`: serve it even if its proposer turns out not to lead.
    pub(super) fn serve_call(
        &mut self,
        from: NodeId,
        signed: &Arc<SignedCall>,
        route: Route,
        has_waited: bool,
    ) {
        let SignedCall { call, signature } = &**signed;
        let topic = call.topic(&self.cx.roster);
        let identity = crate::crypto::hash_of("signed call", &(topic, signature));
        let is_new = !self.admission.seen.contains(identity);
        if is_new
            && from != self.cx.me
            && !self.cx.roster.is_signed(call.proposer, topic, signature)
        {
            return self.shun(from);
        }
        self.admission.seen.insert(identity, ());
        if let Some(certificate) = call.body.certificate().filter(|_| self.is_followed(call)) {
            self.note_shown(certificate.height());
        }
        let is_relayed = self.is_served(call, has_waited);
        let outputs = self.cx.outputs.len();
        if is_relayed {
            self.relay_call(signed, &route, is_new);
        }
        let admitted =
            Admitted { from, signed: signed.clone(), route, has_waited, is_new, is_relayed };
        // The row should not wait while its head checks certificates.
        let is_next = self.cx.outputs.len() == outputs && !self.admission.has_admitted();
        if is_next || self.admission.admitted.len() >= ADMITTED_MAX {
            self.take_call(admitted);
        } else {
            self.admission.admitted.push(admitted);
        }
    }

    fn is_served(&self, call: &Call, has_waited: bool) -> bool {
        has_waited
            || call.proposer == self.cx.me
            || self.is_followed(call)
            || self.cx.tuning.leaderless
    }

    pub(crate) fn take_admitted_calls(&mut self) {
        for admitted in std::mem::take(&mut self.admission.admitted) {
            self.take_call(admitted);
        }
    }

    fn take_call(&mut self, admitted: Admitted) {
        let Admitted { from, ref signed, route, has_waited, is_new, is_relayed } = admitted;
        let call = &signed.call;
        if !self.learn(call.proposer, &call.certificate) {
            return self.expose_if_false(signed);
        }
        if let Body::Notice(Notice { outcome: Some(outcome), .. }) = &call.body {
            self.on_outcome(call.proposer, outcome, &route);
            self.expose_if_false(signed);
        }
        if !self.is_served(call, has_waited) {
            // Its news is in, so this time it waits its turn.
            if !matches!(call.body, Body::Notice(_)) && !self.is_news(&call.certificate) {
                self.on_call(from, signed.clone(), route);
            }
            return;
        }
        if !is_relayed {
            self.relay_call(signed, &route, is_new);
        }
        let is_latest = self.is_followed(call) && self.follower.calls_since(call) == 0;
        if is_new && self.is_followed(call) {
            self.note_lead_alive(call);
            self.keep_ballot(signed);
        }
        if is_new && is_latest {
            self.owner.wave_at = self.cx.now + Duration::from_micros(call.wave_in_micros.into());
        }
        if is_latest {
            self.note_lead_call(call, from, &route);
        }
        match &call.body {
            Body::Notice(notice) if is_new && is_latest => self.on_notice(call, notice),
            Body::Notice(_) => {}
            _ if self.is_spurned(call) => {}
            _ => self.start_job(signed, from, &route),
        }
    }

    fn on_notice(&mut self, call: &Call, notice: &Notice) {
        self.peers.note_report(&notice.heard, self.cx.now);
        self.peers.abstainers.note_report(&notice.abstaining, self.cx.now);
        let evidence = notice.evidence.iter().take(PROOFS_PER_NOTICE_MAX);
        evidence.for_each(|proof| self.on_evidence(call.proposer, *proof));
    }
}
