//! How each portal has served this scanner, and which to poll next.
//!
//! A poll that is late proves nothing, since the whole fleet may be. So a portal loses only to another
//! that was asked the same and did much better. It then rests, and afterwards is polled beside a
//! trusted one until it has been prompt several times running. Scanners share one order of preference,
//! so they gather at the first portal that works, and few portals are asking at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::crypto::Digest;
use crate::members::Members;
use crate::timing::doubled;
use crate::{Node, NodeId, Time};

/// Each further loss makes the rest four times as long.
const REST: Duration = Duration::from_secs(2);
const REST_MAX: Duration = Duration::from_secs(300);
/// Each loss doubles the prompt polls that are owed. After the first, a portal that fails one poll in
/// four regains trust once in a hundred tries.
const OWED: u32 = 8;
const OWED_MAX: u32 = 64;
/// A portal that is slow time after time is raced against another, ever more rarely while it holds its own.
const CHALLENGE_AFTER: Duration = Duration::from_millis(250);
const CHALLENGE_AFTER_MAX: Duration = Duration::from_secs(60);
const NONCES_MAX: usize = 64;

#[derive(Clone, Copy, Default)]
struct Record {
    losses: u32,
    rests_until: Time,
    /// Polls since the last loss, or the last result with a wrong tag.
    prompt: u32,
    has_spoilt: bool,
}

struct Runner {
    asked_at: Time,
    /// The voters for whom it has brought right tags, and how long a quorum of them took.
    answered: Members,
    took: Option<Duration>,
}

/// The portals that were polled for one scan. An answer for a later scan serves that one too.
struct Race {
    nonces: Vec<Digest>,
    runners: BTreeMap<NodeId, Runner>,
}

#[derive(Default)]
pub(super) struct Records {
    by_portal: BTreeMap<NodeId, Record>,
    race: Option<Race>,
    /// How long the last polls took at their quickest portals, less the way there. Newest first.
    took: [Duration; 16],
    /// Challenges since a portal last lost, and when the next may be.
    challenges: u32,
    challenge_at: Time,
}

impl Records {
    fn of(&self, portal: NodeId) -> Record {
        self.by_portal.get(&portal).copied().unwrap_or_default()
    }

    /// One loss may be a busy moment's. After more, even a portal with none has to prove itself.
    fn is_trusted(&self, portal: NodeId, now: Time) -> bool {
        let Record { losses, rests_until, prompt, has_spoilt } = self.of(portal);
        let owed = match losses {
            0 if !has_spoilt && self.by_portal.values().map(|it| it.losses).sum::<u32>() <= 1 => 0,
            _ => OWED_MAX.min(OWED << losses.min(8)),
        };
        now >= rests_until && prompt >= owed
    }

    fn note_loss(&mut self, portal: NodeId, now: Time) {
        let record = self.by_portal.entry(portal).or_default();
        if now >= record.rests_until {
            record.losses += 1;
        }
        record.rests_until = now + doubled(REST, 2 * (record.losses.max(1) - 1), REST_MAX);
        record.prompt = 0;
        (self.challenges, self.challenge_at) = (0, now);
    }

    /// A correct portal passes on a wrong tag only if a liar got its own right, so this is no loss,
    /// but it is a reason to poll another as well.
    pub fn note_spoilt(&mut self, portal: NodeId) {
        let record = self.by_portal.entry(portal).or_default();
        (record.prompt, record.has_spoilt) = (0, true);
    }

    /// Those polled `is_late` join the race that is under way. Others only start one.
    pub fn note_poll(&mut self, portals: &[NodeId], nonce: Digest, is_late: bool, now: Time) {
        let is_new = self.race.is_none();
        let race = self.race.get_or_insert(Race { nonces: Vec::new(), runners: BTreeMap::new() });
        if race.nonces.len() == NONCES_MAX {
            race.nonces.remove(0);
        }
        race.nonces.push(nonce);
        for portal in portals.iter().filter(|_| is_new || is_late) {
            let runner = Runner { asked_at: now, answered: Members::default(), took: None };
            race.runners.entry(*portal).or_insert(runner);
        }
    }

    /// Whether a result for `nonces` would count for or against `portal`.
    pub fn awaits(&self, portal: NodeId, nonces: &[Digest]) -> bool {
        self.race.as_ref().is_some_and(|race| {
            race.runners.get(&portal).is_some_and(|runner| runner.took.is_none())
                && race.nonces.iter().any(|nonce| nonces.contains(nonce))
        })
    }

    /// Says whether `portal` has now brought a quorum.
    pub fn note_result(
        &mut self,
        portal: NodeId,
        right: &Members,
        quorum: usize,
        now: Time,
    ) -> bool {
        let runner = self.race.as_mut().and_then(|race| race.runners.get_mut(&portal));
        let Some(runner) = runner else { return false };
        runner.answered.extend(right.iter());
        if runner.answered.len() >= quorum {
            runner.took = Some(now.saturating_sub(runner.asked_at));
        }
        runner.took.is_some()
    }
}

impl Node {
    /// The usable portals, best first.
    pub(super) fn ranked_portals(&self) -> Vec<NodeId> {
        let mut portals: Vec<_> = self.portals().collect();
        portals.sort_by_key(|id| self.polls.records.of(*id).rests_until.max(self.cx.now));
        portals
    }

    /// The portals that a poll goes to from the start: at least `least` of them.
    pub(super) fn pick_portals(&mut self, least: usize) -> Vec<NodeId> {
        let (now, mut ranked) = (self.cx.now, self.ranked_portals());
        let (is_calm, usual) = (!self.peers.pings.is_strained(), self.usual_poll());
        let records = &mut self.polls.records;
        let trusted = ranked.iter().position(|id| records.is_trusted(*id, now));
        let is_challenged = trusted == Some(0)
            && records.race.is_none()
            && records.took[..2].iter().all(|took| *took > usual)
            && is_calm
            && now >= records.challenge_at;
        let second = match trusted {
            Some(0) if is_challenged => {
                let wait = doubled(CHALLENGE_AFTER, 2 * records.challenges, CHALLENGE_AFTER_MAX);
                (records.challenges, records.challenge_at) = (records.challenges + 1, now + wait);
                Some(1 + (records.challenges as usize - 1) % 3)
            }
            Some(0) => None,
            Some(at) => Some(at),
            None => is_calm.then_some(1),
        };
        let second = second.filter(|at| *at < ranked.len());
        second.into_iter().for_each(|at| ranked[1..=at].rotate_right(1));
        ranked.truncate(least.max(1 + usize::from(second.is_some())));
        ranked
    }

    /// Ends the race once each runner has had its time. If none has finished, all lose or none does,
    /// as `must_finish` says.
    pub(super) fn judge_portals(&mut self, must_finish: bool) {
        let Some(race) = self.polls.records.race.take() else { return };
        let now = self.cx.now;
        let net = |(id, it): (&NodeId, &Runner)| Some(it.took?.saturating_sub(self.way_to(*id)));
        let best = race.runners.iter().filter_map(net).min();
        let allowed = |node: &Self, id| best.map_or(node.poll_wait(), |it| node.allowed(id, it));
        let running = race.runners.iter().filter(|(_, runner)| runner.took.is_none());
        let ends_at = running.map(|(id, runner)| runner.asked_at + allowed(self, *id)).max();
        let is_waiting = best.is_none() && !must_finish && self.scans.find(&race.nonces).is_some();
        if is_waiting || ends_at.is_some_and(|at| !self.cx.is_due(at)) {
            self.polls.records.race = Some(race);
            return;
        }
        // When a quorum has just returned, portals that are not yet back are not to blame.
        if (best.is_none() && !must_finish) || now < self.calm_until(1.0) {
            return;
        }
        let records = &mut self.polls.records;
        if let Some(best) = best {
            records.took.rotate_right(1);
            records.took[0] = best;
        }
        records.by_portal.retain(|_, it| it.losses == 0 || now < it.rests_until + REST_MAX);
        for (id, runner) in race.runners {
            if runner.took.is_some_and(|took| took <= allowed(self, id)) {
                let record = self.polls.records.by_portal.entry(id).or_default();
                record.prompt = record.prompt.saturating_add(1);
            } else {
                self.polls.records.note_loss(id, now);
            }
        }
    }

    /// On a slow link lost packets are usual, and the portals' links have no room for needless polls.
    pub(super) fn usual_poll(&self) -> Duration {
        match self.peers.pings.is_row_far() {
            true => self.poll_wait(),
            false => self.usual_question() + self.poll_gap(),
        }
    }

    /// A poll that takes this long at `portal` is unlike all of the last but one.
    pub(super) fn unusual_poll(&self, portal: Option<NodeId>) -> Duration {
        let mut took = self.polls.records.took;
        took.sort_unstable();
        self.usual_poll().max(took[took.len() - 2] * 3 / 2)
            + portal.map_or(Duration::ZERO, |id| self.way_to(id))
    }

    /// What a poll takes longer because `portal` is in another region.
    fn way_to(&self, portal: NodeId) -> Duration {
        self.calm_round_trip() * u32::from(!self.cx.grid.share_region(portal, self.cx.me))
    }

    /// How long `portal` may take over a poll that a near one could do in `best`.
    fn allowed(&self, portal: NodeId, best: Duration) -> Duration {
        let pings = &self.peers.pings;
        // On a slow link, it is as likely to be this node's own packet that was lost.
        let lost_packet = self.poll_wait() * u32::from(pings.is_row_far());
        let slack = self.poll_gap() * 2 + pings.stall() * 4 + lost_packet;
        (best * 3 / 2).max(self.usual_question()) + slack + self.way_to(portal)
    }
}
