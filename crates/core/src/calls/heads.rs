//! A proposer's choice of heads, and of the voters that it calls directly.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand_chacha::rand_core::Rng;

use super::audit::Audit;
use crate::crypto::Digest;
use crate::lattice::Height;
use crate::members::Members;
use crate::message::{Body, Call, Route, SignedCall};
use crate::node::Context;
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Time};

/// How long a voter that its head left out is called directly.
const DIRECT_FOR: Duration = Duration::from_secs(4);

const FORMER_FOR: Duration = Duration::from_millis(500);
/// A head that fails its audit keeps its place this long, doubled for each that has failed
/// before it, since in a row that is half liars every correct head fails.
const TENURE_MIN: Duration = Duration::from_millis(125);
const TENURE_MAX: Duration = Duration::from_secs(60);

struct Row {
    head: NodeId,
    appointed_at: Time,
    /// The head before it, which may still finish the polls that it has begun.
    former: Option<(NodeId, Time)>,
    /// The time of the first call since the head last sent a sum.
    silent_since: Option<Time>,
    audit: Audit,
    failed_audits: u32,
}

impl Row {
    fn appoint(&mut self, head: NodeId, now: Time) {
        self.former = Some((self.head, now + FORMER_FOR));
        (self.head, self.appointed_at, self.silent_since) = (head, now, None);
        self.audit = Audit::default();
    }
}

pub(crate) struct Heads {
    rows: Vec<Row>,
    /// When each voter was last found to need direct calls.
    direct: BTreeMap<NodeId, Time>,
    /// When each voter was last in its head's sum.
    delivered_at: Vec<Time>,
    pub called_at: Time,
    /// A total has been bad, so until then heads are told to check their sums.
    pub(super) strict_until: Time,
    /// How long most owners last took to claim a wave.
    pub(super) claims_took: Duration,
    /// When the last two calls for signatures were made. In a quiet fleet they are far apart.
    asked_at: [Time; 2],
    /// That of the last call. It starts at random, so that no two calls are alike.
    serial: u64,
    /// The height of the certificate in it.
    announced: Height,
}

impl Heads {
    pub fn new(cx: &mut Context) -> Self {
        let row = |row: usize| {
            let members = cx.grid.row_members(row);
            Row {
                head: members[(usize::from(cx.me) + members.len() / 2) % members.len()],
                appointed_at: cx.now,
                former: None,
                silent_since: None,
                audit: Audit::default(),
                failed_audits: 0,
            }
        };
        let rows = (0..cx.grid.rows().len()).map(row).collect();
        Self {
            rows,
            direct: BTreeMap::new(),
            delivered_at: vec![Time::ZERO; cx.roster.slots()],
            called_at: Time::ZERO,
            strict_until: Time::ZERO,
            claims_took: Duration::from_secs(1),
            asked_at: [Time::ZERO; 2],
            serial: cx.rng.next_u64(),
            announced: Height::default(),
        }
    }

    /// A successor starts with the heads that work now.
    pub fn inherit(&mut self, cx: &Context, heads: &[NodeId]) {
        for (at, (row, head)) in self.rows.iter_mut().zip(heads).enumerate() {
            if row.head != *head && cx.grid.contains(&cx.grid.rows()[at], *head) {
                row.appoint(*head, cx.now);
            }
            row.silent_since = None;
        }
    }

    pub fn head(&self, row: usize) -> NodeId {
        self.rows[row].head
    }

    pub(super) fn audit(&mut self, row: usize) -> &mut Audit {
        &mut self.rows[row].audit
    }

    pub fn serves_polls(&self, peer: NodeId, now: Time) -> bool {
        let was_head = |row: &Row| row.former.is_some_and(|(id, until)| id == peer && now < until);
        self.is_head(peer) || self.rows.iter().any(was_head)
    }

    pub fn is_head(&self, peer: NodeId) -> bool {
        self.rows.iter().any(|row| row.head == peer)
    }

    /// Whether `voter`'s head has passed on a share of its since then, or for the last but one call.
    pub(super) fn is_delivered(&self, voter: NodeId, since: Time) -> bool {
        self.delivered_at[usize::from(voter)] >= since.min(self.asked_at[0])
    }

    pub(super) fn is_direct(&self, voter: NodeId) -> bool {
        self.direct.contains_key(&voter)
    }

    pub fn call_directly(&mut self, voter: NodeId, now: Time) {
        self.direct.insert(voter, now);
    }
}

impl Node {
    pub(super) fn note_sum(&mut self, from: NodeId, topic: Digest, signers: &Members) {
        let now = self.cx.now;
        let slack = (self.row_linger() + self.peers.pings.stall()) * 2 + self.peers.round_trip / 4;
        let usual = self.peers.round_trip + slack + self.disk.sync_time;
        let row = &mut self.heads.rows[self.cx.grid.row_of(from)];
        if row.head == from {
            let is_late = row.silent_since.take().is_some_and(|since| now > since + usual);
            row.audit.note_sum(topic, signers, is_late);
            signers.iter().for_each(|id| self.heads.delivered_at[usize::from(id)] = now);
        } else if signers.len() == 1 {
            row.audit.note_direct(now + slack, topic, from);
        }
    }

    /// Sends `body` to every voter.
    pub(crate) fn call(&mut self, term: u64, body: Body) -> Arc<SignedCall> {
        let now = self.cx.now;
        self.heads.serial = self.heads.serial.wrapping_add(1);
        let call = Call {
            proposer: self.cx.me,
            term,
            serial: self.heads.serial,
            heads: self.heads.rows.iter().map(|row| row.head).collect(),
            certificate: self.chain.snapshot.certificate.clone(),
            wave_in_micros: self.sealer.wave_in(now).as_micros() as u32,
            body,
        };
        let signed = Arc::new(call.sign(&self.cx.roster, &self.cx.keys));
        let lately = now.saturating_sub(self.wave_patience() / 2);
        let heads = &mut self.heads;
        heads.called_at = now;
        if !matches!(signed.call.body, Body::Notice(_)) {
            heads.asked_at = [heads.asked_at[1], now];
            heads.rows.iter_mut().for_each(|row| _ = row.silent_since.get_or_insert(now));
        }
        let route = Route::ToHead { strict: now < heads.strict_until };
        self.cx.send_all(signed.call.heads.clone(), Message::Call(signed.clone(), route));
        heads.direct.retain(|_, at| now < *at + DIRECT_FOR);
        // A head that passes on a voter's shares relays its calls too, and can hide only outcomes.
        // Everyone needs one that brings a new view, but the others matter only to whoever asked.
        let outcome = match &signed.call.body {
            Body::Notice(notice) => notice.outcome.as_ref(),
            _ => None,
        };
        let is_new_view =
            outcome.is_some_and(|it| it.muster || it.certificate.height() > heads.announced);
        heads.announced = signed.call.certificate.height();
        let is_needed = |(id, at): &(&NodeId, &Time)| {
            let has_asked = outcome.is_some() && **at >= lately;
            !heads.is_head(**id) && (is_new_view || has_asked || !heads.is_delivered(**id, lately))
        };
        let mut direct: Vec<_> = heads.direct.iter().filter(is_needed).map(|(id, _)| *id).collect();
        if matches!(signed.call.body, Body::Propose { .. } | Body::Vouch { .. }) {
            let is_ballot = matches!(signed.call.body, Body::Propose { .. });
            let probes: Vec<_> =
                (0..heads.rows.len()).flat_map(|row| self.pick_probes(row, is_ballot)).collect();
            direct.extend(probes);
            direct.sort_unstable();
            direct.dedup();
        }
        // The others can complete a muster without its proposer, whose own head may be dead.
        if signed.call.body.is_muster() && !self.heads.is_head(self.cx.me) {
            direct.push(self.cx.me);
        }
        self.cx.send_all(direct, Message::Call(signed.clone(), Route::Direct));
        signed
    }

    /// Replaces heads that are down, silent or slow, or that most of their row has to go around.
    pub(crate) fn advance_heads(&mut self) {
        let (now, patience) = (self.cx.now, self.patience());
        let silence_max = self.wave_patience() / 3;
        for at in 0..self.heads.rows.len() {
            let members = self.cx.grid.row_members(at);
            let fails_audit = self.heads.rows[at].audit.has_failed(now, members.len());
            let row = &self.heads.rows[at];
            let tenure = doubled(TENURE_MIN, row.failed_audits, TENURE_MAX);
            let is_settled = now > row.appointed_at + patience;
            let leaves_most_out = || {
                let is_delivered = |id: &&NodeId| {
                    self.heads.is_delivered(**id, now.saturating_sub(self.wave_patience()))
                };
                let (delivered, rest): (Vec<NodeId>, Vec<NodeId>) =
                    members.iter().partition(is_delivered);
                rest.into_iter().filter(|id: &NodeId| self.heads.is_direct(*id)).count()
                    > delivered.len()
            };
            let has_failed = (!self.peers.is_usable(row.head, now)
                && now > row.appointed_at + self.row_linger())
                || (fails_audit && now > row.appointed_at + tenure)
                || row.silent_since.is_some_and(|since| now > since + silence_max)
                || (is_settled && !self.heads.direct.is_empty() && leaves_most_out());
            if !has_failed || members.len() == 1 {
                continue;
            }
            self.peers.strike(row.head, now);
            // Voters in the last certificate are alive, and quick enough to have made its quorum.
            let others: Vec<_> = members.iter().copied().filter(|id| *id != row.head).collect();
            let signers = &self.chain.best.votes.signers;
            let is_quick = |id: &NodeId| signers.contains(*id) && self.peers.is_usable(*id, now);
            let quick: Vec<_> = others.iter().copied().filter(is_quick).collect();
            let picks = [self.pick_peer(&quick), self.pick_peer(&others)].into_iter().flatten();
            let next = picks
                .min_by_key(|id| (!self.peers.is_heard_of(*id, now), self.peers.strikes(*id, now)));
            let row = &mut self.heads.rows[at];
            let is_run = now < row.appointed_at + 2 * TENURE_MAX;
            row.failed_audits = if is_run { row.failed_audits + u32::from(fails_audit) } else { 0 };
            row.appoint(next.unwrap_or(row.head), now);
        }
    }
}
