//! The adversary, and what must hold whatever it does.

use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use stillframe_kernel::Held;
use stillframe_kernel::crypto::{Digest, hash_of};
use stillframe_kernel::lattice::{Body, Round, Seq, round_of, take_of};

use super::copy::{Certified, Copy};
use crate::hosts::LIGHT;
use crate::member::{Violation, ensure};

/// How often each thing may still happen.
#[derive(Clone, Copy, Debug, Default)]
pub struct Left {
    pub rounds: u8,
    /// How many takes each copy signs, and how many other entries.
    pub takes: u8,
    pub writes: u8,
    pub restarts: u8,
    pub changes: u8,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Round,
    /// The entry at this place among those on their way is certified, in a further view of this round.
    Land(usize),
    /// A gateway shows that copy the newest view. It need never be shown any other.
    Show(usize),
    /// The same, and the copy then signs.
    Sign(usize),
    /// The copy starts again, with its folder's note or with a lost disk.
    Restart(usize, bool),
    Change,
}

#[derive(Clone)]
struct Process {
    copy: Rc<Copy>,
    print: Digest,
    /// How many takes and other entries it has signed.
    signed: [u8; 2],
    take: Seq,
}

impl Process {
    fn of(copy: Copy) -> Self {
        Self { print: copy.fingerprint(), copy: copy.into(), signed: [0; 2], take: 0 }
    }
}

/// What a copy did with a view, which many states share.
type Outcomes = FxHashMap<(Digest, Round, Digest, bool), (Process, Option<Arc<Held>>)>;

/// What some run has come to, so that no search holds for want of trying.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reached {
    pub grants: u32,
    pub tie: bool,
    pub pointer: bool,
}

#[derive(Clone)]
pub struct State {
    pub top: Certified,
    processes: Vec<Process>,
    on_their_way: Vec<Arc<Held>>,
    /// The take and the seq of every value and every set of claims that has been signed under a take.
    writes: Vec<(Seq, Seq)>,
    granted: u8,
    lives: u8,
    values: u8,
    pub left: Left,
    steps: Vec<Step>,
}

impl State {
    /// Each of the `copies` claims a bit, and saves so many `values`.
    pub fn new(number: u32, copies: u8, values: u8, left: Left) -> Self {
        let start = |life| Process::of(Copy::start(life, number, values, None));
        Self {
            top: Certified::first(number),
            processes: (0..copies).map(start).collect(),
            on_their_way: Vec::new(),
            writes: Vec::new(),
            granted: 0,
            lives: copies,
            values,
            left,
            steps: Vec::new(),
        }
    }

    pub fn copy(&self, who: usize) -> &Copy {
        &self.processes[who].copy
    }

    /// Its client gives that copy one more value.
    pub fn save_value(&mut self, who: usize) {
        let (mut copy, process) = (Copy::clone(self.copy(who)), &mut self.processes[who]);
        copy.values_left += 1;
        copy.save_value();
        (process.print, process.copy) = (copy.fingerprint(), copy.into());
    }

    /// Lets that copy go on alone for so many rounds, which count against no bound.
    pub fn run(&mut self, who: usize, rounds: usize) {
        let left = std::mem::replace(&mut self.left, Left::PLENTY);
        for _ in 0..rounds {
            let before = self.on_their_way.len();
            self.must(Step::Show(who));
            let has_signed = self.try_to(Step::Sign(who));
            self.must(Step::Round);
            if has_signed && self.on_their_way.len() > before {
                self.must(Step::Land(before));
            }
        }
        self.must(Step::Show(who));
        (self.left, self.processes[who].signed) = (left, [0; 2]);
    }

    pub fn must(&mut self, step: Step) {
        assert!(self.try_to(step) || matches!(step, Step::Show(_)), "{step:?} cannot be taken");
    }

    fn try_to(&mut self, step: Step) -> bool {
        let next = self.after(step, &mut Outcomes::default());
        next.map(|next| *self = next).is_some()
    }

    fn steps(&self) -> Vec<Step> {
        let of_copy = |who| {
            [Step::Show(who), Step::Sign(who), Step::Restart(who, true), Step::Restart(who, false)]
        };
        let lands = (0..self.on_their_way.len()).map(Step::Land);
        let copies = (0..self.processes.len()).flat_map(of_copy);
        lands.chain(copies).chain([Step::Round, Step::Change]).collect()
    }

    /// `None` if the step cannot be taken.
    fn after(&self, step: Step, outcomes: &mut Outcomes) -> Option<Self> {
        let mut next = self.clone();
        next.steps.push(step);
        let outcome = next.take(step, outcomes)?.and_then(|()| next.check());
        outcome.unwrap_or_else(|broken| panic!("{broken}, after {:?}", next.steps));
        Some(next)
    }

    fn take(&mut self, step: Step, outcomes: &mut Outcomes) -> Option<Result<(), Violation>> {
        let spend = |count: &mut u8| count.checked_sub(1).map(|left| *count = left);
        match step {
            Step::Round => self.top.round += spend(&mut self.left.rounds).map(|()| 1)?,
            Step::Land(at) => {
                let held = &self.on_their_way[at];
                (round_of(held.entry().seq) <= self.top.round).then(|| self.top.join(held))?;
            }
            // A second hand-over may bring any entry later, but no take.
            Step::Change => {
                spend(&mut self.left.changes)?;
                self.top = self.top.handed_over();
                self.on_their_way.retain(|it| !it.entry().is_take());
                self.processes.iter_mut().for_each(|it| (it.signed, it.take) = ([0; 2], 0));
            }
            Step::Restart(who, has_disk) => {
                spend(&mut self.left.restarts)?;
                let note = self.copy(who).kernel.note().filter(|_| has_disk);
                let copy = Copy::start(self.lives, self.top.number(), self.values, note);
                (self.processes[who], self.lives) = (Process::of(copy), self.lives + 1);
            }
            Step::Show(who) | Step::Sign(who) => {
                return self.show(who, matches!(step, Step::Sign(_)), outcomes);
            }
        }
        self.on_their_way.retain(|it| self.top.view.is_raised_by(it.entry()));
        Some(Ok(()))
    }

    fn show(
        &mut self,
        who: usize,
        signs: bool,
        outcomes: &mut Outcomes,
    ) -> Option<Result<(), Violation>> {
        let (process, top) = (&mut self.processes[who], &self.top);
        (!process.copy.has_stopped).then_some(())?;
        let key = (process.print, top.round, top.view.hash(), signs);
        let (next, held) = outcomes.entry(key).or_insert_with(|| {
            let mut copy = Copy::clone(&process.copy);
            copy.show(top);
            let held = signs.then(|| copy.sign()).flatten();
            (Process::of(copy), held)
        });
        (signs == held.is_some()).then_some(())?;
        (process.copy, process.print) = (next.copy.clone(), next.print);
        self.granted |= if process.copy.is_granted { process.copy.bit() } else { 0 };
        let is_passed = process.take > 0 && top.view.version(take_of(LIGHT)).seq > process.take + 1;
        if is_passed && !process.copy.has_stopped {
            return Some(Err("R23: a copy has outlived a higher take"));
        }
        let Some(held) = held else { return Some(Ok(())) };
        let (seq, is_take) = (held.entry().seq, held.entry().is_take());
        let most = if is_take { self.left.takes } else { self.left.writes };
        let count = &mut process.signed[usize::from(!is_take)];
        (*count < most).then(|| *count += 1)?;
        self.on_their_way.push(held.clone());
        if is_take {
            process.take = seq;
        } else if process.take > 0 {
            let take = process.take;
            let is_in_order = |&(other, at): &(Seq, Seq)| at != seq && (other > take) == (at > seq);
            if !self.writes.iter().all(is_in_order) {
                return Some(Err("R23: an earlier holder has signed as high a seq as a later one"));
            }
            self.writes.push((take, seq));
        }
        Some(Ok(()))
    }

    fn check(&self) -> Result<(), Violation> {
        ensure(self.granted & !self.top.claims() == 0, "C1: a grant was erased")?;
        // A process that has died may have stopped the others first.
        let has_died = usize::from(self.lives) > self.processes.len() && self.processes.len() > 1;
        ensure(
            has_died || self.processes.iter().any(|it| !it.copy.has_stopped),
            "P5: all have stopped",
        )
    }

    fn note(&self, reached: &mut Reached) {
        let take = self.top.view.version(take_of(LIGHT));
        reached.grants = reached.grants.max(self.granted.count_ones());
        reached.tie |= take.digest == Digest::VOID;
        reached.pointer |=
            self.on_their_way.iter().any(|it| Body::of(it.value()).points_to_annex());
    }

    fn fingerprint(&self) -> u128 {
        let processes =
            Vec::from_iter(self.processes.iter().map(|it| (it.print, it.signed, it.take)));
        let mut entries = Vec::from_iter(self.on_their_way.iter().map(|it| *it.entry()));
        let mut writes = self.writes.clone();
        entries.sort();
        writes.sort();
        let Left { rounds, restarts, changes, .. } = self.left;
        let rest = (self.top.round, &self.top.view, self.granted, [rounds, restarts, changes]);
        let hash = hash_of("state", &(processes, entries, writes, rest));
        u128::from_le_bytes(*hash.0.first_chunk().unwrap())
    }

    /// Tries every order of steps.
    pub fn search(self) -> Reached {
        let (mut open, mut seen) = (vec![self], FxHashSet::default());
        let (mut outcomes, mut reached) = Default::default();
        while let Some(state) = open.pop() {
            state.note(&mut reached);
            let next = state.steps().into_iter().flat_map(|step| state.after(step, &mut outcomes));
            open.extend(next.filter(|it| seen.insert(it.fingerprint())));
        }
        println!("{} states", seen.len());
        reached
    }

    /// Tries so many runs, which go deeper than a search can. Most of the time only some copies are
    /// shown views, and now and then one has good service.
    pub fn walk(self, runs: u64) -> Reached {
        let mut reached = Reached::default();
        for seed in 0..runs {
            let (mut state, mut rng) = (self.clone(), fastrand::Rng::with_seed(seed));
            let mut awake = 0;
            for _ in 0..200 {
                awake = if rng.u8(..16) == 0 { rng.u8(..) & rng.u8(..) } else { awake };
                let steps = state.steps();
                match steps[rng.usize(..steps.len())] {
                    Step::Show(who) | Step::Sign(who) if awake >> who & 1 == 0 => {}
                    Step::Show(who) if rng.bool() => state.run(who, rng.usize(1..6)),
                    Step::Restart(..) | Step::Change if rng.u8(..16) > 0 => {}
                    step => _ = state.try_to(step),
                }
                state.note(&mut reached);
            }
        }
        reached
    }
}

impl Left {
    pub const PLENTY: Self = Self { rounds: 99, takes: 99, writes: 99, restarts: 0, changes: 0 };
}
