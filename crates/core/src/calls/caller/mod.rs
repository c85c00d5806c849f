//! Sends a proposer's calls: to the heads, and directly to the voters that their heads leave out.
//!
//! A `tally` counts the answers to one call, and `repeats` calls again those that it lacks. `heads`
//! appoints the heads, by their `conduct`.

mod conduct;
mod heads;
mod repeats;
mod tally;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand_chacha::rand_core::Rng;

pub(crate) use heads::Heads;
pub(crate) use tally::Tally;

use self::tally::Sender;
use super::search::Search;
use crate::crypto::Digest;
use crate::lattice::Height;
use crate::members::Members;
use crate::message::{Body, Call, Route, SignedCall};
use crate::node::Context;
use crate::{Message, Node, NodeId, Time};

/// How long a voter that its head left out is called directly.
const DIRECT_FOR: Duration = Duration::from_secs(4);
/// Checking costs each head a pairing a sum. Not checking costs a round trip when a share is bad.
const STRICT_FOR: Duration = Duration::from_secs(2);

pub(crate) struct Caller {
    /// When each voter was last found to need direct calls.
    direct: BTreeMap<NodeId, Time>,
    /// When a tally was last won by voters that only a repeat had reached.
    detoured_at: Time,
    /// When each voter was last in its head's sum.
    delivered_at: Vec<Time>,
    pub called_at: Time,
    /// When the last two calls for signatures were made. In a quiet fleet they are far apart.
    asked_at: [Time; 2],
    /// That of the last call. It starts at random, so that no two calls are alike.
    serial: u64,
    /// The height of the certificate in it.
    announced: Height,
    /// Until then heads are told to check their sums.
    strict_until: Time,
    /// The search of a tally that has ended without it, by its topic.
    unfinished: (Digest, Search<Sender>),
    /// How long most owners last took to claim a wave.
    claims_took: Duration,
}

impl Caller {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            direct: BTreeMap::new(),
            detoured_at: Time::ZERO,
            delivered_at: vec![Time::ZERO; cx.roster.slots()],
            called_at: Time::ZERO,
            asked_at: [Time::ZERO; 2],
            serial: cx.rng.next_u64(),
            announced: Height::default(),
            strict_until: Time::ZERO,
            unfinished: Default::default(),
            claims_took: Duration::from_secs(1),
        }
    }

    fn note_delivered(&mut self, voters: &Members, now: Time) {
        voters.iter().for_each(|id| self.delivered_at[usize::from(id)] = now);
    }

    /// Whether `voter`'s head has passed on a share of its since then, or for the last but one call.
    fn is_delivered(&self, voter: NodeId, since: Time) -> bool {
        self.delivered_at[usize::from(voter)] >= since.min(self.asked_at[0])
    }

    fn is_direct(&self, voter: NodeId) -> bool {
        self.direct.contains_key(&voter)
    }

    pub fn call_directly(&mut self, voter: NodeId, now: Time) {
        self.direct.insert(voter, now);
    }

    fn note_bad_total(&mut self, now: Time) {
        self.strict_until = now + STRICT_FOR;
    }

    fn is_strict(&self, now: Time) -> bool {
        now < self.strict_until
    }
}

impl Node {
    /// Sends `body` to every voter.
    pub(crate) fn call(&mut self, term: u64, body: Body) -> Arc<SignedCall> {
        let now = self.cx.now;
        (self.caller.serial, self.caller.called_at) = (self.caller.serial.wrapping_add(1), now);
        let call = Call {
            proposer: self.cx.me,
            term,
            serial: self.caller.serial,
            heads: self.heads.all(),
            certificate: self.chain.snapshot.certificate.clone(),
            wave_in_micros: self.sealer.wave_in(now).as_micros() as u32,
            body,
        };
        let signed = Arc::new(call.sign(&self.cx.roster, &self.cx.keys));
        let route = Route::ToHead { strict: self.caller.is_strict(now) };
        self.cx.send_all(signed.call.heads.clone(), Message::Call(signed.clone(), route));
        let direct = self.direct_voters(&signed.call);
        self.cx.send_all(direct.iter().collect(), Message::Call(signed.clone(), Route::Direct));
        signed
    }

    fn direct_voters(&mut self, call: &Call) -> Members {
        let now = self.cx.now;
        let mut direct = Members::default();
        if let Some(topic) = call.body.topic(&self.cx.roster) {
            self.caller.asked_at = [self.caller.asked_at[1], now];
            if !matches!(call.body, Body::Claim { .. }) {
                direct.extend(self.pick_probes(topic, matches!(call.body, Body::Propose { .. })));
            }
        }
        // Through a slow head, a call would cross slow links four times and not twice.
        if self.goes_direct()
            || matches!(call.body, Body::Propose { .. }) && self.stands_against_live_lead(call.term)
        {
            return self.cx.roster.voters().clone();
        }
        // The others can complete a muster without its proposer, whose own head may be dead.
        if call.body.is_muster() && !self.heads.is_head(self.cx.me) {
            direct.insert(self.cx.me);
        }
        let lately = now.saturating_sub(self.wave_patience() / 2);
        let caller = &mut self.caller;
        caller.direct.retain(|_, at| now < *at + DIRECT_FOR);
        // A head that passes on a voter's shares relays its calls too, and can hide only outcomes.
        // Everyone needs one that brings a new view, but the others matter only to whoever asked.
        let outcome = match &call.body {
            Body::Notice(notice) => notice.outcome.as_ref(),
            _ => None,
        };
        let is_new_view =
            outcome.is_some_and(|it| it.muster || it.certificate.height() > caller.announced);
        caller.announced = call.certificate.height();
        let is_needed = |(id, at): &(&NodeId, &Time)| {
            let has_asked = outcome.is_some() && **at >= lately;
            !call.heads.contains(id)
                && (is_new_view || has_asked || !caller.is_delivered(**id, lately))
        };
        direct.extend(caller.direct.iter().filter(is_needed).map(|(id, _)| *id));
        direct
    }
}
