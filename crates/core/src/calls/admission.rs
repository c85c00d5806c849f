//! Decides which calls are served now and which wait. Every caller is served in the end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::message::{Body, Call, Notice, Route, SignedCall};
use crate::recent::Recent;
use crate::spread::PROOFS_PER_NOTICE_MAX;
use crate::timing::doubled;
use crate::{Node, NodeId, Time};

/// Calls larger than this wait in a few shared places, not in one for each peer.
const SMALL_CALL_BYTES: usize = 16 << 10;
const LARGE_WAITING_MAX: usize = 8;
const SERVE_AGAIN_AFTER_MAX: Duration = Duration::from_secs(60);
/// Older calls are dropped: their proposer repeats any that it still needs.
const WAITING_FOR_MAX: Duration = Duration::from_secs(5);

const ADMITTED_MAX: usize = 16;
/// A head that relays a call after this many newer ones is replaying it.
const STALE_AFTER: u32 = 16;

struct Waiting {
    call: Arc<SignedCall>,
    route: Route,
    is_large: bool,
    at: Time,
}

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
    /// The newest batch and ballot from each peer that does not lead.
    waiting: BTreeMap<(NodeId, u8), Waiting>,
    /// When each proposer that does not lead was last served, and how many times in a row.
    served: BTreeMap<NodeId, (Time, u32)>,
    served_at: Time,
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
        let is_own = call.proposer == self.cx.me;
        if has_news || is_own || self.is_followed(call) || self.cx.tuning.leaderless {
            return self.serve_call(from, &signed, route, false);
        }
        let kind = match &call.body {
            // It costs little, and whoever was served while it waited needs the outcome.
            Body::Notice(_) if self.admission.served.contains_key(&call.proposer) => {
                return self.serve_call(from, &signed, route, true);
            }
            Body::Notice(_) | Body::Claim { .. } => return,
            Body::Vouch { .. } => 0,
            Body::Propose { muster, .. } => 1 + u8::from(*muster),
        };
        self.defer_call((from, kind), signed, route);
    }

    fn defer_call(&mut self, key: (NodeId, u8), call: Arc<SignedCall>, route: Route) {
        let size = borsh::object_length(&(&call, &route)).unwrap_or(usize::MAX);
        let waiting = &mut self.admission.waiting;
        let is_large = size > SMALL_CALL_BYTES;
        if is_large {
            let large: Vec<_> =
                waiting.iter().filter(|(_, w)| w.is_large).map(|(key, _)| *key).collect();
            if large.len() >= LARGE_WAITING_MAX {
                waiting.remove(&large[self.cx.below(large.len())]);
            }
        }
        waiting.insert(key, Waiting { call, route, is_large, at: self.cx.now });
    }

    /// While the lead does its job, others are served rarely, since each can cost it a round trip.
    pub(crate) fn advance_admission(&mut self) {
        if self.admission.waiting.is_empty() {
            return;
        }
        let (now, patience) = (self.cx.now, self.patience());
        let is_impatient = self.follower.is_impatient();
        // A candidate's call may have come a moment before this node lost patience.
        let mut waiting = std::mem::take(&mut self.admission.waiting);
        waiting.retain(|_, waiting| now < waiting.at + WAITING_FOR_MAX);
        let mut due: Vec<_> =
            waiting.extract_if(.., |_, w| self.is_followed(&w.call.call)).collect();
        let gap = if is_impatient { patience / 8 } else { patience * 4 };
        if self.cx.is_due(self.admission.served_at + gap) {
            let ready_at = |proposer: &NodeId| {
                let (at, times) = self.admission.served.get(proposer).copied().unwrap_or_default();
                at + doubled(gap, if is_impatient { 0 } else { times }, SERVE_AGAIN_AFTER_MAX)
            };
            let next = waiting.values().map(|w| w.call.call.proposer).min_by_key(ready_at);
            if let Some(next) = next.filter(|next| ready_at(next) <= now) {
                let (at, times) = self.admission.served.entry(next).or_default();
                *times = if now > *at + 2 * SERVE_AGAIN_AFTER_MAX { 0 } else { *times + 1 };
                (*at, self.admission.served_at) = (now, now);
                due.extend(waiting.extract_if(.., |_, w| w.call.call.proposer == next));
            }
        }
        self.admission.waiting = waiting;
        for ((from, _), Waiting { call, route, .. }) in due {
            self.serve_call(from, &call, route, true);
        }
    }

    /// `has_waited`: serve it even if its proposer turns out not to lead.
    fn serve_call(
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
            return;
        }
        if let Body::Notice(Notice { outcome: Some(outcome), .. }) = &call.body {
            self.on_outcome(call.proposer, outcome, &route);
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
        let evidence = notice.evidence.iter().take(PROOFS_PER_NOTICE_MAX);
        evidence.for_each(|proof| self.on_evidence(call.proposer, *proof));
    }
}
