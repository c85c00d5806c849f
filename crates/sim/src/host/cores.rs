//! Shares a machine's cores among its threads, much as Linux does.
//!
//! A thread does its tasks in order. It takes a core from a less urgent thread at once, and from
//! an equal once that one has had its slice.

use std::collections::VecDeque;
use std::time::Duration;

use stillframe_core::Time;

use super::costs::{SHARED_CORE, SLICE, SWITCH};

/// In seconds, which is how this file counts all time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ThreadTime {
    pub ran: f64,
    /// For a core, with work to do.
    pub waited: f64,
}

struct Thread<T> {
    nice: i8,
    /// Each with the work that is left of it.
    tasks: VecDeque<(f64, T)>,
    /// When it was last given a core, or began to wait for one.
    since: f64,
    time: ThreadTime,
}

pub(super) struct Cores<T> {
    count: usize,
    /// Multiplies every cost.
    pub slowness: f64,
    now: f64,
    /// For how long every core has been at work at once.
    full: f64,
    threads: Vec<Thread<T>>,
    running: Vec<usize>,
    waiting: VecDeque<usize>,
}

impl<T> Cores<T> {
    /// There is a thread for each of `nices`. The lower, the more urgent.
    pub fn new(count: usize, slowness: f64, nices: impl Iterator<Item = i8>) -> Self {
        let time = ThreadTime::default();
        let threads = nices.map(|nice| Thread { nice, tasks: VecDeque::new(), since: 0.0, time });
        let (running, waiting) = Default::default();
        Self { count, slowness, now: 0.0, full: 0.0, threads: threads.collect(), running, waiting }
    }

    pub fn now(&self) -> Time {
        Duration::from_secs_f64(self.now)
    }

    pub fn time_full(&self) -> Duration {
        Duration::from_secs_f64(self.full)
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty() && self.waiting.is_empty()
    }

    pub fn time(&self, thread: usize) -> ThreadTime {
        self.threads[thread].time
    }

    /// Lets time pass with no thread running.
    pub fn skip_to(&mut self, time: Time) {
        self.now = self.now.max(time.as_secs_f64());
    }

    pub fn push(&mut self, id: usize, cost: Duration, task: T) {
        let thread = &mut self.threads[id];
        if thread.tasks.is_empty() && !self.running.contains(&id) {
            thread.since = self.now;
            self.waiting.push_back(id);
        }
        thread.tasks.push_back((cost.as_secs_f64() * self.slowness, task));
    }

    /// Runs until a task is done, or else until `end`. The task's thread keeps its core if it is
    /// given more to do before the next call.
    pub fn next_done(&mut self, end: Time) -> Option<T> {
        let end = end.as_secs_f64();
        if self.now >= end {
            return None;
        }
        self.running.retain(|id| !self.threads[*id].tasks.is_empty());
        self.place_waiting();
        let lefts = self.running.iter().map(|id| (self.threads[*id].tasks[0].0, *id));
        let (least, first) = lefts.min_by(|a, b| a.0.total_cmp(&b.0))?;
        let stretch = if self.running.len() > 1 { SHARED_CORE } else { 1.0 };
        let work = least.min((end - self.now) / stretch);
        for &id in &self.running {
            self.threads[id].tasks[0].0 -= work;
            self.threads[id].time.ran += work * stretch;
        }
        if self.running.len() == self.count {
            self.full += work * stretch;
        }
        if work < least {
            self.now = end;
            return None;
        }
        self.now += work * stretch;
        self.threads[first].tasks.pop_front().map(|(_, task)| task)
    }

    fn place_waiting(&mut self) {
        while let Some(at) =
            (0..self.waiting.len()).min_by_key(|at| self.threads[self.waiting[*at]].nice)
        {
            let id = self.waiting[at];
            if self.running.len() == self.count && !self.preempt(self.threads[id].nice) {
                return;
            }
            self.waiting.remove(at);
            self.running.push(id);
            let thread = &mut self.threads[id];
            thread.time.waited += self.now - std::mem::replace(&mut thread.since, self.now);
            thread.tasks[0].0 += SWITCH.as_secs_f64() * self.slowness;
        }
    }

    /// Frees a core for a thread of this urgency, if one is due to it.
    fn preempt(&mut self, nice: i8) -> bool {
        let claim = |at: &usize| {
            let thread = &self.threads[self.running[*at]];
            (thread.nice, self.now - thread.since >= SLICE.as_secs_f64())
        };
        let weakest = (0..self.running.len()).max_by_key(claim);
        let Some(at) = weakest.filter(|at| claim(at) > (nice, false)) else { return false };
        let id = self.running.remove(at);
        self.threads[id].since = self.now;
        self.waiting.push_back(id);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    /// Thread 0 has 10 ms of work from the start, and thread 1 has 1 ms from 1 ms on.
    /// Returns the milliseconds at which each is done, and how long thread 1 waited.
    fn race(count: usize, nices: [i8; 2]) -> [f64; 3] {
        let (mut cores, mut figures) = (Cores::new(count, 1.0, nices.into_iter()), [0.0; 3]);
        cores.push(0, ms(10), 0);
        for step in 1..100 {
            while let Some(thread) = cores.next_done(ms(step) / 4) {
                figures[thread] = cores.now().as_secs_f64();
            }
            if step == 4 {
                cores.push(1, ms(1), 1);
            }
        }
        assert!(cores.is_idle());
        figures[2] = cores.time(1).waited;
        figures.map(|seconds| seconds * 1e3)
    }

    fn assert_near(found: [f64; 3], expected: [f64; 3]) {
        let is_near = found.iter().zip(expected).all(|(a, b)| (a - b).abs() < 0.3);
        assert!(is_near, "{found:?} is not {expected:?}");
    }

    #[test]
    fn a_thread_waits_for_an_equals_slice_and_for_all_of_a_more_urgent_ones_work() {
        let slice = SLICE.as_secs_f64() * 1e3;
        assert_near(race(1, [0, 0]), [11.0, slice + 1.0, slice - 1.0]);
        assert_near(race(1, [19, 0]), [11.0, 2.0, 0.0]);
        assert_near(race(1, [0, 19]), [10.0, 11.0, 9.0]);
    }

    #[test]
    fn threads_on_two_cores_slow_each_other_but_do_not_wait() {
        assert_near(race(2, [0, 0]), [9.0 + SHARED_CORE, 1.0 + SHARED_CORE, 0.0]);
    }
}
