//! Which lead this node follows, when it loses patience, and when it proposes itself.

use std::ops::Range;
use std::time::Duration;

use super::aside::Aside;
use super::greeting::Greeting;
use super::neglect::Neglect;
use super::pace::Pace;
use super::succession::Succession;
use crate::lattice::{Ballot, Certificate};
use crate::message::{Body, Call, Route};
use crate::{Message, Node, NodeId, Time};

/// Each change of lead that comes sooner than this after the last makes voters more patient.
const CALM_AFTER: Duration = Duration::from_secs(5);
const UNREST_MAX: u32 = 12;

/// Why a node is proposing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Lead,
    /// It stands for this later term.
    Candidate(u64),
    /// For its own needs only, since no lead has met them.
    Alone,
}

pub(crate) struct Follower {
    /// The highest term in any certificate.
    pub term: u64,
    term_at: Time,
    /// The certificate that showed that term, and when this node last passed it on.
    term_shown: Option<(Certificate, Time)>,
    /// Whether the term has changed since this node started.
    has_changed: bool,
    /// How many quick changes of lead there have lately been.
    unrest: u32,
    /// When a new call last came from the lead.
    pub lead_heard_at: Time,
    /// For how long a lead may be silent since one last came back from that, and until when.
    earned_slack: (Duration, Time),
    /// The proposer last followed, the head that it gave this node, and when that head last relayed.
    pub(super) proposer: Option<NodeId>,
    pub(super) head: Option<(NodeId, Time)>,
    /// The serial of that proposer's newest call.
    serial: u64,
    /// Until then it is impatient with a lead that is slow, or neglects entries.
    complains_until: Time,
    /// Until then it also holds back the lead's calls, once a successor is calling.
    pub(super) aggrieved_until: Time,
    /// During this time it vouches for none of the lead's batches.
    pub(super) unvouched: Range<Time>,
    pub(super) succession: Succession,
    pub(super) pace: Pace,
    pub(super) neglect: Neglect,
    pub(super) greeting: Greeting,
    pub(super) aside: Aside,
}

impl Follower {
    pub fn new(term: u64, now: Time) -> Self {
        Self {
            term,
            term_at: now,
            term_shown: None,
            has_changed: false,
            unrest: 0,
            lead_heard_at: now + Duration::from_millis(500),
            earned_slack: Default::default(),
            proposer: None,
            head: None,
            serial: 0,
            complains_until: Time::ZERO,
            aggrieved_until: Time::ZERO,
            unvouched: Range::default(),
            succession: Succession::default(),
            pace: Pace::default(),
            neglect: Neglect::default(),
            greeting: Greeting::default(),
            aside: Aside::default(),
        }
    }

    pub fn is_impatient(&self) -> bool {
        self.succession.steps > 0
    }

    pub fn has_tried_successors(&self) -> bool {
        self.succession.has_tried_some()
    }

    /// How many newer calls its proposer is known to have made.
    pub fn calls_since(&self, call: &Call) -> u32 {
        let since = self.serial.wrapping_sub(call.serial).try_into().ok();
        since.filter(|_| self.proposer == Some(call.proposer)).unwrap_or(0)
    }

    pub(super) fn complain(&mut self, until: Time) {
        self.complains_until = self.complains_until.max(until);
    }

    pub(super) fn forgive(&mut self) {
        (self.aggrieved_until, self.unvouched) = Default::default();
    }

    pub(super) fn is_complaining(&self, now: Time) -> bool {
        now < self.complains_until.max(self.unvouched.end)
    }

    pub(super) fn term_at(&self) -> Time {
        self.term_at
    }
}

impl Node {
    pub(crate) fn lead(&self) -> NodeId {
        self.cx.grid.lead(self.follower.term)
    }

    /// None counts on a slow link, whose patience is already what holds up each change of lead.
    pub(crate) fn unrest(&self) -> u32 {
        if self.peers.pings.is_link_slow() { 0 } else { self.follower.unrest }
    }

    /// The term in which this node calls.
    pub(crate) fn term_as(&self, role: Role) -> u64 {
        match role {
            Role::Lead => self.follower.term,
            Role::Candidate(term) => term,
            // It may know of a later one from a certificate that no one else has seen. Voters would
            // sign no ballot of that term, so it goes by the certificate that its calls show.
            Role::Alone => self.chain.snapshot.certificate.ballot.term,
        }
    }

    /// Whether this node has lately heard too little to trust that it has the newest certificate.
    pub(crate) fn may_lack_news(&self) -> bool {
        self.follower.is_impatient() || self.asker.is_going_around(self.cx.now)
    }

    pub(super) fn is_lead_silent(&mut self, patience: Duration) -> bool {
        self.lead() != self.cx.me && self.cx.is_due(self.follower.lead_heard_at + patience)
    }

    /// Whether a call in `term` is a successor's, while the lead is still calling. That lead picked the
    /// heads, and goes on outdating the successor's ballots before any call is repeated.
    pub(crate) fn stands_against_live_lead(&self, term: u64) -> bool {
        term > self.follower.term
            && self.cx.now < self.follower.lead_heard_at + self.heartbeat() * 2
    }

    /// A quorum has served the lead of the certificate's term.
    pub(crate) fn follow(&mut self, certificate: &Certificate) {
        let term = certificate.ballot.term;
        let calm_at = self.follower.term_at + CALM_AFTER.max(self.patience() * 16);
        let (follower, now) = (&mut self.follower, self.cx.now);
        if term > follower.term {
            let is_quick = std::mem::replace(&mut follower.has_changed, true) && now < calm_at;
            follower.unrest = (follower.unrest + u32::from(is_quick)).min(UNREST_MAX);
            let lasted = now.saturating_sub(follower.term_at);
            follower.succession.start_over(term, term - follower.term, lasted);
            (follower.term, follower.term_at, follower.lead_heard_at) = (term, now, now);
            follower.complains_until = now;
            follower.forgive();
            follower.term_shown = Some((certificate.clone(), now));
            follower.proposer = None;
            follower.pace.start_over();
            follower.neglect.start_over(term);
            self.ask_again();
        }
    }

    /// Calls and pongs spread the highest certificate. One that is not may have been shown to only
    /// some voters, who would then follow one lead and the rest another.
    fn show_term(&mut self) {
        let term = self.follower.term;
        let is_hidden = self.chain.best.ballot.term < term
            || (self.follower.is_impatient() && self.chain.snapshot.certificate.ballot.term < term);
        let patience = self.patience();
        if let Some((certificate, at)) = &mut self.follower.term_shown
            && is_hidden
            && self.cx.is_due(*at + patience)
        {
            *at = self.cx.now;
            let message = Message::Certificate(Box::new(certificate.clone()));
            self.cx.send_all(self.sources.current(), message);
        }
    }

    pub(super) fn is_from_lead(&self, call: &Call) -> bool {
        (call.term, call.proposer) == (self.follower.term, self.lead())
    }

    /// A lead that censors is otherwise well, and would beat its successor to every round.
    pub(crate) fn is_spurned(&self, call: &Call) -> bool {
        let (now, patience, follower) = (self.cx.now, self.patience(), &self.follower);
        // But a successor may need voters who are still patient. So while neither of the two wins,
        // the lead is held back and served by turns.
        let turn = patience + self.cx.time_to_reach_all();
        let silence = now.saturating_sub(self.chain.quorum_heard_at.unwrap_or_default());
        let until = follower.aggrieved_until.min(follower.succession.heard_at + patience);
        let is_held_back = now < until && silence.div_duration_f64(turn) % 2.0 < 1.0;
        let is_unvouched =
            matches!(call.body, Body::Vouch { .. }) && follower.unvouched.contains(&now);
        self.is_from_lead(call) && (is_held_back || is_unvouched)
    }

    /// A vote for a later term makes its proposer the lead, so being served is not enough for that.
    pub(crate) fn may_certify(&self, call: &Call, ballot: &Ballot) -> bool {
        (ballot.proposer, ballot.term) == (call.proposer, call.term)
            && (ballot.term <= self.follower.term
                || self.is_followed(call)
                || call.proposer == self.cx.me)
    }

    pub(crate) fn note_lead_alive(&mut self, call: &Call) {
        let now = self.cx.now;
        self.follower.neglect.note_call(call, self.follower.term);
        if call.term != self.follower.term {
            return self.follower.succession.note_call(call.term, now);
        }
        let silence = now.saturating_sub(std::mem::replace(&mut self.follower.lead_heard_at, now));
        if silence > self.heartbeat() + self.usual_slack() {
            let slack = self.earned_slack().max(silence * 2).min(self.cx.time_to_reach_all());
            self.follower.earned_slack = (slack, now + CALM_AFTER);
        }
    }

    /// How far past a heartbeat the lead may be silent.
    fn usual_slack(&self) -> Duration {
        self.patience() * 2 / 5
    }

    /// A lead that has come back from silence is busy, and its successor would be as busy.
    pub(super) fn earned_slack(&self) -> Duration {
        let (slack, until) = self.follower.earned_slack;
        if self.cx.now < until { slack } else { Duration::ZERO }
    }

    /// `call` is its proposer's newest, so its heads are the current ones.
    pub(crate) fn note_lead_call(&mut self, call: &Call, from: NodeId, route: &Route) {
        let (follower, now) = (&mut self.follower, self.cx.now);
        follower.serial = call.serial;
        let head = call.heads[self.cx.row()];
        let mut is_other = follower.proposer.replace(call.proposer) != Some(call.proposer);
        let is_via_head = match route {
            Route::Direct => false,
            Route::ToHead { .. } => head == self.cx.me,
            Route::FromHead { .. } => head == from,
        };
        if is_via_head {
            is_other |= follower.head.replace((head, now)).is_none_or(|(old, _)| old != head);
        }
        if is_other {
            self.ask_again();
        }
        // Polls go through the heads, so all must agree on them, and a successor's may never serve.
        if call.proposer != self.cx.me && call.term == self.follower.term {
            self.heads.inherit(&self.cx, &call.heads);
        }
    }

    /// The next node on the way to the lead.
    pub(crate) fn heads_upward(&self) -> NodeId {
        let head = self.follower.head.map(|(head, _)| head).filter(|head| *head != self.cx.me);
        head.filter(|_| self.lead() != self.cx.me).unwrap_or(self.lead())
    }

    pub(crate) fn advance_follower(&mut self) {
        let (now, patience) = (self.cx.now, self.patience());
        if self.follower.unrest > 0
            && now > self.follower.term_at + CALM_AFTER * (UNREST_MAX + 2 - self.follower.unrest)
        {
            self.follower.unrest -= 1;
        }
        let lead = self.lead();
        // It may have been shunned, and dropped from this node's subscribers, before it led.
        if self.peers.lead.replace(lead) != Some(lead) && !self.peers.is_down(lead) {
            self.on_source_link(lead, true);
        }
        self.judge_leads_record();
        self.judge_pace();
        self.judge_neglect();
        self.advance_greeting();
        self.advance_aside();
        let heard_at = self.chain.quorum_heard_at.unwrap_or_default().max(self.follower.term_at);
        let is_lead_down =
            self.peers.is_down(self.lead()) || self.peers.is_shunned(self.lead(), now);
        // A new lead has connections to open and liars to find, which its successor would have too.
        let settled_at = self.follower.term_at + self.cx.time_to_reach_all() + patience;
        let slack = match is_lead_down {
            true => Duration::ZERO,
            false if now < settled_at => patience.max(self.cx.time_to_reach_all() / 2),
            false => self.usual_slack().max(self.earned_slack()),
        };
        let is_impatient = self.is_lead_silent(self.heartbeat() + slack)
            || now > heard_at + self.quorum_silence_max()
            || self.follower.is_complaining(now)
            || now < self.follower.aggrieved_until
            || self.is_standing_aside()
            || self.overdue_since().is_some_and(|since| {
                // A lead that is alive gets about as long as it would take to replace it.
                let since = (since + self.cx.time_to_reach_all() / 2).max(settled_at);
                self.cx.is_due(since + patience)
            });
        self.count_steps(is_impatient);
        self.show_term();
    }

    /// `None` if this node has no reason to propose.
    pub(crate) fn role(&self) -> Option<Role> {
        if self.cx.tuning.leaderless {
            return self.has_needs().then_some(Role::Alone);
        }
        if self.lead() == self.cx.me {
            return (!self.is_standing_aside()).then_some(Role::Lead);
        }
        self.candidacy().map(Role::Candidate).or(self.pleas.is_alone().then_some(Role::Alone))
    }
}
