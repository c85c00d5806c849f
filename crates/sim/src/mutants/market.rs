//! Sites that reserve from one pool, each with a real desk, and the check that none of it is sold twice.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use fastrand::Rng;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::Body;
use stillframe_core::roster::pools::Terms;
use stillframe_core::{NodeId, RequestId, Roster, Snapshot};
use stillframe_reserve::{
    Action, Amount, Answer, Desk, Edition, Haste, Keep, Leg, Legs, Name, Outcome, Period, Request,
    Seen,
};

use crate::World;
use crate::process::Pid;

const LIMIT: Amount = 1000;
const RATING: Amount = 600;

pub(super) fn terms(world: &World) -> Terms {
    // Liars keep back their whole ratings, which must leave something to sell.
    let liars = (0..world.roster.slots() as NodeId).filter(|id| !world.watch.is_honest(*id));
    Terms {
        ratings: std::sync::Arc::new(liars.map(|id| (id, 100)).collect()),
        periods: 4,
        ..Terms::new("p", LIMIT, RATING)
    }
}

/// What `api` keeps for one life of a selling site.
struct Stall {
    life: u32,
    desk: Option<Desk>,
    highest: Option<Arc<Snapshot>>,
    /// The scan with which it opens, as edition 0, and then its writes.
    awaited: VecDeque<(Edition, RequestId)>,
    calls: BTreeMap<u64, (String, Request)>,
}

pub(super) struct Market {
    /// They are given no values, since the other checks cannot follow a value with claims.
    pub sellers: Vec<Pid>,
    pub is_open: bool,
    stalls: BTreeMap<Pid, Stall>,
    /// Each grant with its id, less what has been given back.
    sold: BTreeMap<(Pid, Name), (String, Legs)>,
    calls: u64,
    rng: Rng,
}

impl Market {
    pub fn new(sellers: Vec<Pid>, rng: Rng) -> Self {
        let (stalls, sold) = Default::default();
        Self { sellers, is_open: true, stalls, sold, calls: 0, rng }
    }

    /// A correct site at which a call or a write has no answer yet.
    pub fn unfinished(&self, world: &World) -> Option<Pid> {
        let waits = |it: &Stall| !it.calls.is_empty() || !it.awaited.is_empty();
        let mut waiting = self.stalls.iter().filter(|it| waits(it.1)).map(|it| *it.0);
        waiting.find(|pid| world.watch.is_honest(*pid as NodeId))
    }

    pub fn advance(&mut self, world: &mut World) {
        for pid in self.sellers.clone() {
            let life = world.processes[pid].life;
            let stall = self.stalls.remove(&pid).filter(|it| it.life == life);
            if world.processes[pid].is_up() {
                let mut stall = stall.unwrap_or_else(|| {
                    let (desk, highest, calls) = Default::default();
                    Stall { life, desk, highest, awaited: [(0, world.scan(pid))].into(), calls }
                });
                self.serve(world, pid, &mut stall);
                self.stalls.insert(pid, stall);
            }
        }
    }

    fn serve(&mut self, world: &mut World, pid: Pid, stall: &mut Stall) -> Option<()> {
        let (id, status) = (pid as NodeId, world.status(pid)?);
        let views = stall.highest.take().into_iter().chain([status.snapshot]);
        let highest = stall.highest.insert(views.max_by_key(|it| it.height())?);
        let mut seen = Seen::of(world.processes[pid].roster.clone(), highest, None)?;
        status.equivocations.iter().for_each(|proof| seen.disbelieve(proof.0.entry.slot));
        let is_shown = |(_, request): &mut (Edition, RequestId)| {
            let answer = world.clients.answer(*request);
            answer
                .is_some_and(|it| it.round <= highest.round() && highest.view.carries_on(&it.view))
        };
        while let Some((edition, _)) = stall.awaited.pop_front_if(is_shown) {
            stall.desk.get_or_insert_with(|| Desk::open(id, &seen)).handle_saved(edition);
        }
        let desk = stall.desk.as_mut()?;
        if let Some((id, request)) = self.next_call(world, pid, &seen.roster) {
            stall.calls.insert(self.calls, (id, request.clone()));
            desk.handle_call(self.calls, request);
        }
        for (_, request) in stall.calls.values().filter(|_| self.rng.u8(..32) == 0) {
            desk.hurry(request.name, Haste::Out);
        }
        desk.advance(&seen);
        while let Some(Answer { call, outcome, .. }) = desk.poll_answer() {
            if let (Some((id, request)), Outcome::Granted) = (stall.calls.remove(&call), outcome)
                && let Action::Claim { legs, .. } = request.action
            {
                self.sold.insert((pid, request.name), (id, legs.clone()));
                legs.held().into_iter().for_each(|((_, period), _)| self.check(world, pid, period));
            }
        }
        desk.nudge();
        let (edition, update) = desk.poll_write()?;
        // Under a later roster the node signs the claims that its slot has, and it may have none.
        world.watch.updated(id, Digest::of(&Body::default().encode()));
        let claims = &Body::of(&update).claims[size_of::<u32>()..];
        let digest = Digest::of(&Body { claims, ..Body::default() }.encode());
        stall.awaited.push_back((edition, world.request(pid, Some((digest, update)))));
        Some(())
    }

    fn next_call(&mut self, world: &World, pid: Pid, roster: &Roster) -> Option<(String, Request)> {
        (self.is_open && !roster.pools().all().is_empty() && self.rng.u8(..8) == 0).then_some(())?;
        self.calls += 1;
        let own = Vec::from_iter(self.sold.iter_mut().filter(|it| it.0.0 == pid));
        let slot = pid as NodeId;
        if let Some(((_, name), (id, kept))) =
            self.rng.choice(own).filter(|_| self.rng.u8(..4) == 0)
        {
            let keep = Keep::everywhere(self.rng.u64(..=kept.total()));
            *kept = kept.lowered(&keep);
            return Some((id.clone(), Request::give_back(slot, name.place, id, keep)));
        }
        let (from, id) = (world.now().as_secs() / 2 + self.rng.u64(..2), self.calls.to_string());
        let amount = self.rng.u64(1..=RATING);
        let request = match roster.has_takes() && self.calls.is_multiple_of(2) {
            true => {
                let amounts = vec![amount, amount % 2 * 100, RATING - amount];
                Request::bid(slot, &id, Legs::new(vec![Leg { pool: 0, from, amounts }]).ok()?)
            }
            false => Request::reserve(slot, (0, from), &id, amount, true),
        };
        Some((id, request))
    }

    /// The promise, once `pid` has been granted something in that period.
    fn check(&self, world: &mut World, pid: Pid, period: Period) {
        let sales =
            self.sold.iter().filter_map(|(it, (_, legs))| Some((it.0, legs.at((0, period))?)));
        let own: Amount = sales.clone().filter(|it| it.0 == pid).map(|it| it.1).sum();
        let all: Amount = sales.map(|it| it.1).sum();
        if all > LIMIT || own > RATING {
            let detail = format!("has sold {own} of the {all} in period {period}");
            world.watch.report(pid as NodeId, "oversold", detail);
        }
    }
}
