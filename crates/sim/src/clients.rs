//! The clients: what they ask, and a record of what they are told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Body, Entry, Height, Round, Seq, View, is_take_cell};
use stillframe_core::members::Members;
use stillframe_core::{NodeId, RequestId, Snapshot, Time};
use stillframe_history as history;

use crate::load::{Load, ValueKind, Values};
use crate::process::{Input, Pid};
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Update,
    Scan,
}

#[derive(Clone, Debug)]
pub struct Operation {
    pub pid: Pid,
    pub node: NodeId,
    /// The digest of an update's value. A scan has none.
    pub value: Option<Digest>,
    pub start: Time,
    pub answer: Option<Answer>,
    /// The highest view that a guest had returned ahead of its certificate, when this began (F1).
    floor: Height,
    /// When it began, in a count of all beginnings and answers.
    tick: u64,
}

impl Operation {
    /// It is [`Duration::MAX`] while there is no answer.
    pub fn wait(&self) -> Duration {
        self.answer.as_ref().map_or(Duration::MAX, |answer| answer.at - self.start)
    }
}

#[derive(Clone, Debug)]
pub struct Answer {
    pub at: Time,
    pub round: Round,
    pub view: Arc<View>,
    /// An update's seq, and whether it was superseded.
    pub saved: Option<(Seq, bool)>,
    tick: u64,
}

pub struct Clients {
    /// Indexed by request.
    pub operations: Vec<Operation>,
    pending: BTreeSet<RequestId>,
    /// Each member's steady load. A change applies at its next request or start.
    pub loads: Vec<Load>,
    /// The steady loads' clients give up after this long.
    pub timeout: Option<Duration>,
    pub(crate) values: Values,
    /// The processes that save only claims from now on, whatever their load becomes.
    pub claimers: BTreeSet<Pid>,
    views: BTreeMap<Digest, Arc<View>>,
    ticks: u64,
    rng: Rng,
}

impl Clients {
    pub(crate) fn new(members: usize, mut rng: Rng) -> Self {
        Self {
            operations: Vec::new(),
            pending: BTreeSet::new(),
            loads: vec![Load::default(); members],
            timeout: None,
            values: Values::new(rng.fork()),
            claimers: BTreeSet::new(),
            views: BTreeMap::new(),
            ticks: 0,
            rng,
        }
    }

    /// The requests whose clients are still waiting, oldest first.
    pub fn pending(&self) -> impl Iterator<Item = (RequestId, &Operation)> {
        self.pending.iter().map(|request| (*request, &self.operations[*request as usize]))
    }

    pub fn have_claimed(&self) -> bool {
        self.operations.iter().any(|op| op.value.is_some_and(Body::has_only_claims))
    }

    pub fn answer(&self, request: RequestId) -> Option<&Answer> {
        self.operations[request as usize].answer.as_ref()
    }

    pub(crate) fn abandon(&mut self, pid: Pid) {
        if self.loads.get(pid).is_some_and(|load| load.values == ValueKind::ClaimsAfterCrash) {
            self.claimers.insert(pid);
        }
        self.pending.retain(|request| self.operations[*request as usize].pid != pid);
    }

    fn tick(&mut self) -> u64 {
        self.ticks += 1;
        self.ticks
    }

    /// The checker of histories tells updates by their values, so this stands in where those repeat.
    /// It also sees annexes. It gives the first request whose answer lacks its own value or claims, or what
    /// an earlier answer showed.
    pub fn first_stale(&self, dishonest: &Members) -> Option<usize> {
        let honest = self.operations.iter().enumerate().filter(|it| !dishonest.contains(it.1.node));
        let answered =
            Vec::from_iter(honest.flat_map(|(at, op)| Some((at, op, op.answer.as_ref()?))));
        let mut ends = BTreeMap::from_iter(answered.iter().map(|(.., it)| (it.tick, &it.view)));
        let mut shown = View::empty(self.loads.len());
        let is_stale = |(at, op, answer): &&(usize, &Operation, &Answer)| {
            for (_, view) in ends.extract_if(..op.tick, |_, _| true) {
                // R23: takes end with their roster.
                let lasting = view.entries().filter(|entry| !is_take_cell(entry.slot));
                lasting.for_each(|entry| _ = shown.join(&entry));
            }
            let lacks_own =
                answer.saved.zip(op.value).is_some_and(|((seq, superseded), digest)| {
                    let holds = |digest| answer.view.holds(&Entry { slot: op.node, seq, digest });
                    // Later claims take the place of earlier ones, and do not count as superseding them.
                    let mut later = self.operations[*at..].iter().flat_map(|op| op.value);
                    let is_held =
                        holds(digest) || (Body::has_only_claims(digest) && later.any(holds));
                    seq <= shown.seq(op.node) || !(superseded || is_held)
                });
            lacks_own || shown.entries().any(|entry| answer.view.is_raised_by(&entry))
        };
        answered.iter().find(is_stale).map(|(at, ..)| *at)
    }

    /// All that was asked of honest members. An acknowledgment's view counts as a scan too.
    pub fn history(&self, dishonest: &Members) -> history::History {
        let slots = self.loads.len() as NodeId;
        let honest = (0..slots).filter(|id| !dishonest.contains(*id));
        let mut record = history::History::for_owners(slots, honest);
        let name = |digest: Digest| u64::from_le_bytes(std::array::from_fn(|at| digest.0[at]));
        let mut views = BTreeMap::new();
        for operation in self.operations.iter().filter(|op| !dishonest.contains(op.node)) {
            let (node, start, answer) = (operation.node, operation.tick, &operation.answer);
            let end = answer.as_ref().map_or(self.ticks + 1, |answer| answer.tick);
            // A claim leaves the slot as it is, so it counts only as a scan.
            let value = operation.value.filter(|digest| !Body::has_only_claims(*digest));
            let saved = answer.as_ref().and_then(|answer| answer.saved).filter(|_| value.is_some());
            if let Some(value) = value.map(name) {
                let outcome = saved.map_or(history::Outcome::Unknown, |(seq, superseded)| {
                    history::Outcome::Saved { seq, superseded }
                });
                let arrived_by = Some(start);
                record.record_update(history::Update {
                    node,
                    start,
                    arrived_by,
                    end,
                    value,
                    outcome,
                });
            }
            if let Some(Answer { round, view, .. }) = answer {
                let view = *views.entry(Arc::as_ptr(view)).or_insert_with(|| {
                    let cells = view
                        .versions()
                        .map(|slot| history::Cell { seq: slot.seq, value: name(slot.digest) });
                    let mut cells = Vec::from_iter(cells);
                    cells.resize(slots as usize, history::Cell { seq: 0, value: 0 });
                    record.view(&cells)
                });
                let own_seq = saved.map_or(0, |(seq, _)| seq);
                let seen = Some(history::Seen { round: *round, view, own_seq });
                record.record_scan(history::Scan { node, start, end, seen });
            }
        }
        record
    }
}

impl World {
    /// Asks process `pid` to save the next value of its load.
    pub fn update(&mut self, pid: Pid) -> RequestId {
        let Clients { operations, values, loads, .. } = &mut self.clients;
        let kind = loads[self.processes[pid].id as usize].values;
        let value = values.next(pid, operations.len() as RequestId, kind);
        if self.clients.claimers.contains(&pid) {
            return self.claim(pid, &value);
        }
        self.request(pid, Some((Digest::of(&value), value)))
    }

    /// Asks a process that has been given no value, under the first roster, to save these claims. The
    /// checks cannot follow a value that it is given later.
    pub fn claim(&mut self, pid: Pid, claims: &[u8]) -> RequestId {
        let signed = Body { claims, ..Body::default() }.encode();
        self.request(pid, Some((Digest::of(&signed), Body::setting_claims(0, claims))))
    }

    /// Asks a process that has no claims for a sweep (R25).
    pub fn sweep(&mut self, pid: Pid) -> RequestId {
        self.request(pid, Some((Digest::of(&Body::barrier()), Body::sweep())))
    }

    pub fn scan(&mut self, pid: Pid) -> RequestId {
        self.request(pid, None)
    }

    /// An update comes after the digest of the entry that it is to make.
    pub(crate) fn request(&mut self, pid: Pid, update: Option<(Digest, Bytes)>) -> RequestId {
        let (request, node) = (self.clients.operations.len() as RequestId, self.processes[pid].id);
        let ((digest, value), tick) = (update.unzip(), self.clients.tick());
        match digest {
            Some(digest) => {
                self.note(&[node], "client", format_args!("update {request}: {digest:?}"))
            }
            None => self.note(&[node], "client", format_args!("scan {request}")),
        }
        digest.into_iter().for_each(|digest| self.watch.updated(node, digest));
        let floor = self.guests.as_ref().map(|it| it.confirmed.1).unwrap_or_default();
        let operation =
            Operation { pid, node, value: digest, start: self.now, answer: None, floor, tick };
        self.clients.operations.push(operation);
        if self.processes[pid].is_up() {
            self.clients.pending.insert(request);
            self.feed(
                pid,
                value.map_or(Input::Scan(request), |value| Input::Update(request, value)),
            );
            self.wake(pid, self.now);
        }
        request
    }

    /// The client gives up, unless it has had its answer.
    pub fn cancel(&mut self, request: RequestId) {
        if self.clients.pending.remove(&request) {
            let Operation { pid, node, .. } = self.clients.operations[request as usize];
            self.note(&[node], "client", format_args!("gives up on {request}"));
            self.feed(pid, Input::Cancel(request));
            self.wake(pid, self.now);
        }
    }

    /// Ends the updates that wait at `pid` with an unknown outcome, as a displaced node's server does.
    pub(crate) fn end_updates(&mut self, pid: Pid) {
        let waiting = self.clients.pending().filter(|(_, op)| op.pid == pid && op.value.is_some());
        for request in Vec::from_iter(waiting.map(|(request, _)| request)) {
            self.cancel(request);
        }
    }

    pub(crate) fn answer(
        &mut self,
        pid: Pid,
        request: RequestId,
        saved: Option<(Seq, bool)>,
        snapshot: &Arc<Snapshot>,
    ) {
        let (id, round) = (self.processes[pid].id, snapshot.round());
        self.note(
            &[id],
            "client",
            format_args!("answers {request}: round {round}, saved {saved:?}"),
        );
        if saved.is_some() {
            self.watch.answered(id, snapshot);
        } else {
            self.watch.scanned(&self.processes[pid], snapshot);
            self.meter.scanned(self.now, snapshot, &self.clients.operations);
        }
        let (at, clients) = (self.now, &mut self.clients);
        let tick = clients.tick();
        let is_awaited = |op: &&mut Operation| {
            op.pid == pid && op.answer.is_none() && op.value.is_some() == saved.is_some()
        };
        let Some(operation) = clients.operations.get_mut(request as usize).filter(is_awaited)
        else {
            return self.watch.report(id, "answer", format!("request {request} is not awaited"));
        };
        if saved.is_none() && snapshot.height() < operation.floor {
            self.watch.report(id, "stale", format!("scan {request} is behind a follower's"));
        }
        let view = clients.views.entry(snapshot.certificate.ballot.view);
        let view = view.or_insert_with(|| Arc::new(snapshot.view.clone())).clone();
        operation.answer = Some(Answer { at, round, view, saved, tick });
        clients.pending.remove(&request);
    }

    /// Starts the steady load at a process that has had none.
    pub fn begin_load(&mut self, pid: Pid) {
        self.plan_request(pid, Kind::Update);
        self.plan_request(pid, Kind::Scan);
    }

    /// Replaces the loads, and begins each kind of request that had been stopped.
    pub(crate) fn resume_loads(&mut self, loads: Vec<Load>) {
        for (pid, old) in std::mem::replace(&mut self.clients.loads, loads).iter().enumerate() {
            let stopped = [Kind::Update, Kind::Scan].into_iter().filter(|it| old.rate(*it) == 0.0);
            stopped.for_each(|kind| self.plan_request(pid, kind));
        }
    }

    fn load(&self, pid: Pid) -> Load {
        self.clients.loads[self.processes[pid].id as usize]
    }

    fn plan_request(&mut self, pid: Pid, kind: Kind) {
        let rate = self.load(pid).rate(kind);
        if rate > 0.0 {
            let gap = crate::any_gap(&mut self.clients.rng, rate);
            self.schedule(self.now + gap, pid, Event::Request(kind));
        }
    }

    pub(crate) fn continue_load(&mut self, pid: Pid, kind: Kind) {
        let load = self.load(pid);
        if load.rate(kind) > 0.0 {
            let request = if kind == Kind::Update { self.update(pid) } else { self.scan(pid) };
            if self.clients.rng.f64() < load.impatience {
                let patience = crate::any_ms(&mut self.clients.rng, 1.0, 2000.0);
                self.schedule(self.now + patience, pid, Event::GiveUp(request));
            }
            if let Some(timeout) = self.clients.timeout {
                self.schedule(self.now + timeout, pid, Event::GiveUp(request));
            }
            self.plan_request(pid, kind);
        }
    }
}
