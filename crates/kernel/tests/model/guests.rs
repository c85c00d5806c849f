//! Searches a real guest kernel whose gateways all lie, against real voters' kernels (G1 to G3).
//!
//! The adversary chooses which of the light site's entries each round certifies, and leaves voter 0 out
//! of every round. It shows the guest any view and any answer at any time, and restarts it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use stillframe_kernel::crypto::hash_of;
use stillframe_kernel::lattice::Height;
use stillframe_kernel::{DATE_HOLDS_FOR, Effect, GuestKernel, Held, NodeId, Taken, Time};

use crate::hosts::{self, Hosts, LIGHT};
use crate::member::{Violation, ensure};
use crate::world::{self, LIAR};

/// How often each thing may still happen.
#[derive(Clone, Copy, Debug, Default)]
struct Left {
    rounds: u8,
    polls: u8,
    updates: u8,
    restarts: u8,
    sleeps: u8,
    /// If this is set, it restarts only once it has signed so many entries. It may then poll, see a
    /// round and sign once more.
    first_life: Option<usize>,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// A round with the entry that was signed at this place, or with none.
    Round(Option<usize>),
    Scan,
    /// A voter answers the open poll, beside the liar, which says that it has never voted.
    Answer(NodeId),
    /// A gateway shows the view at this place in the chain.
    Show(usize),
    Update,
    Sign,
    Restart,
    Sleep,
}

/// What the adversary has done and seen.
#[derive(Clone, Debug, Default)]
struct Record {
    left: Left,
    now: Time,
    rounds: Vec<Option<usize>>,
    /// Every entry of every life, and when it was signed. An update's value is its request's number.
    signed: Vec<(Arc<Held>, Time)>,
    has_unsigned: bool,
    /// The highest certificate when each waiting scan began.
    scans: BTreeMap<u64, Height>,
    /// When the last poll began, and who has answered each poll, with what.
    polled_at: Time,
    answers: BTreeSet<(u8, NodeId, usize)>,
    /// When this life first had each view.
    seen: BTreeMap<Height, Time>,
    watched: Height,
}

struct State {
    guest: GuestKernel,
    hosts: Rc<Hosts>,
    record: Record,
    steps: Vec<Step>,
}

fn spend(count: &mut u8) -> Option<()> {
    count.checked_sub(1).map(|left| *count = left)
}

impl State {
    fn steps(&self) -> Vec<Step> {
        let entries = (0..self.record.signed.len()).map(Some).chain([None]);
        let rounds = entries.map(Step::Round);
        let others = [Step::Scan, Step::Update, Step::Sign, Step::Restart, Step::Sleep];
        let shows = (0..self.hosts.chain.len()).map(Step::Show);
        rounds.chain([0, 1].map(Step::Answer)).chain(shows).chain(others).collect()
    }

    /// `None` if the step cannot be taken.
    fn take(&mut self, step: Step) -> Option<Result<(), Violation>> {
        let Self { guest, hosts, record, .. } = self;
        match step {
            Step::Round(entry) => {
                spend(&mut record.left.rounds)?;
                *hosts = hosts.after_round(entry.map(|at| &record.signed[at].0), 0)?.into();
                record.rounds.push(entry);
            }
            Step::Scan => {
                spend(&mut record.left.polls)?;
                let request = 100 + u64::from(record.left.polls);
                guest.handle_scan(request, Some(hosts::own_slot()));
                guest.begin_poll(record.now, &mut world::rng());
                record.scans.insert(request, hosts.top().height());
                record.polled_at = record.now;
            }
            Step::Answer(voter) => {
                // The stale voter answers first, since the other order only makes scans wait longer.
                let answered = record.answers.iter().filter(|it| it.0 == record.left.polls).count();
                guest.poll().filter(|_| answered == voter as usize)?;
                [voter, LIAR].into_iter().for_each(|voter| hosts.answer(voter, guest));
                record.answers.insert((record.left.polls, voter, hosts.chain.len()));
                let taken = guest.release();
                return Some(self.check(&taken));
            }
            Step::Show(at) => {
                let view = &hosts.chain[at];
                record.seen.entry(view.height()).or_insert(record.now);
                let taken = hosts::show(guest, record.now, view, Some(hosts::own_slot()));
                return Some(taken.map_or(Err("a true view was refused"), |it| self.check(&it)));
            }
            Step::Update => {
                spend(&mut record.left.updates).filter(|()| !record.has_unsigned)?;
                record.has_unsigned = true;
                let request = record.signed.len() as u8 + 1;
                guest.handle_update(request.into(), vec![request].into(), Some(hosts::own_slot()));
            }
            Step::Sign => {
                std::mem::take(&mut record.has_unsigned).then_some(())?;
                let held = guest.sign_update(record.now)?;
                let rises = record.signed.iter().all(|(it, _)| it.entry().seq < held.entry().seq);
                record.signed.push((held, record.now));
                return Some(ensure(
                    rises,
                    "P1: an update got no higher a seq than an earlier one",
                ));
            }
            Step::Restart => {
                spend(&mut record.left.restarts)?;
                if let Some(entries) = record.left.first_life {
                    (record.signed.len() == entries).then_some(())?;
                    record.left = Left { rounds: 1, polls: 1, updates: 1, ..record.left };
                }
                *guest = hosts::start_guest(record.left.restarts + 1);
                (record.scans, record.answers, record.seen, record.has_unsigned) =
                    Default::default();
            }
            Step::Sleep => {
                spend(&mut record.left.sleeps)?;
                record.now += DATE_HOLDS_FOR * 2;
            }
        }
        Some(Ok(()))
    }

    fn check(&mut self, Taken { snapshot, scans }: &Taken) -> Result<(), Violation> {
        let record = &mut self.record;
        let is_dated_by = |height, at: Time| record.seen[&height] <= at + DATE_HOLDS_FOR;
        for request in scans {
            let floor = record.scans.remove(request).ok_or("a scan returned twice")?;
            ensure(snapshot.height() >= floor, "P2: a scan returned a stale view")?;
            ensure(is_dated_by(snapshot.height(), record.polled_at), "R17: a scan was not dated")?;
        }
        while let Some(effect) = self.guest.poll_effect() {
            match effect {
                Effect::Updated { request, snapshot, .. } => {
                    let saved = snapshot.values[LIGHT as usize].first().copied().unwrap_or(0);
                    ensure(u64::from(saved) >= request, "P1: its view lacks an update")?;
                    let at = record.signed[usize::from(saved) - 1].1.max(record.polled_at);
                    ensure(is_dated_by(snapshot.height(), at), "R17: an update was not dated")?;
                }
                Effect::Advanced { snapshot, .. } => {
                    let last = std::mem::replace(&mut record.watched, snapshot.height());
                    ensure(last <= snapshot.height(), "P4: a watch went back")?;
                    let is_dated = is_dated_by(snapshot.height(), record.polled_at);
                    ensure(is_dated, "R17: a watch's view was not dated")?;
                }
                _ => return Err("P5: a correct light site took itself for a twin"),
            }
        }
        Ok(())
    }
}

/// Returns the most entries that were signed in any one run, and the most scans that returned.
fn search(left: Left) -> (usize, usize) {
    let (guest, hosts) = (hosts::start_guest(0), Hosts::new().into());
    let record = Record { left, ..Record::default() };
    let mut open = VecDeque::from([State { guest, hosts, record, steps: Vec::new() }]);
    let (mut seen, mut most) = (FxHashSet::default(), (0, 0));
    while let Some(state) = open.pop_front() {
        for step in state.steps() {
            let (guest, hosts) = (state.guest.fork(), state.hosts.clone());
            let steps = [&state.steps[..], &[step]].concat();
            let mut next = State { guest, hosts, record: state.record.clone(), steps };
            let Some(outcome) = next.take(step) else { continue };
            outcome.unwrap_or_else(|violation| panic!("{violation}, after {:?}", next.steps));
            let returned = state.record.scans.len().saturating_sub(next.record.scans.len());
            let returned = if matches!(step, Step::Restart) { 0 } else { returned };
            most = (most.0.max(next.record.signed.len()), most.1.max(returned));
            if seen
                .insert(hash_of("state", &(next.guest.fingerprint(), format!("{:?}", next.record))))
            {
                open.push_back(next);
            }
        }
    }
    println!("{} states", seen.len());
    most
}

#[test]
fn scans_and_watches_are_fresh_whatever_gateways_show() {
    let left = Left { rounds: 2, polls: 2, restarts: 1, sleeps: 1, ..Left::default() };
    assert_eq!(search(left), (0, 2));
}

#[test]
fn a_light_site_that_restarts_never_signs_a_seq_again() {
    let left = Left { rounds: 3, polls: 2, updates: 2, restarts: 1, ..Left::default() };
    assert_eq!(search(left), (2, 2));
}

/// Only its first two entries each need a poll.
#[test]
fn a_light_site_goes_on_to_sign_with_no_fresh_poll() {
    let left = Left { rounds: 3, polls: 2, updates: 3, ..Left::default() };
    assert_eq!(search(left).0, 3);
}

#[test]
fn an_entry_that_was_signed_with_no_fresh_poll_is_below_the_next_lifes_floor() {
    let left = Left { rounds: 3, polls: 2, updates: 3, ..Left::default() };
    assert_eq!(search(Left { restarts: 1, first_life: Some(3), ..left }).0, 4);
}

#[test]
fn a_late_certificate_acknowledges_only_with_a_poll() {
    let left = Left { rounds: 2, polls: 2, updates: 1, sleeps: 1, ..Left::default() };
    assert_eq!(search(left), (1, 2));
}
