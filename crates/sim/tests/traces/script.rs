//! A settled cluster of four, and words for telling stories about it.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use stillframe_core::io::Standing;
use stillframe_core::lattice::{Ballot, Published, Round};
use stillframe_core::{Message, NodeId, RequestId, Tuning};
use stillframe_sim::chaos::RECOVERY_MAX;
use stillframe_sim::clients::Answer;
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, Verdict, World, ms, wire};

pub struct Script(World);

impl Deref for Script {
    type Target = World;
    fn deref(&self) -> &World {
        &self.0
    }
}

impl DerefMut for Script {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.0
    }
}

/// Returns the cluster, and B, X, Y and Z. Set `TRACE=1` to see what happens.
pub fn cluster() -> (Script, [Pid; 4]) {
    cluster_with(Tuning::default())
}

pub fn cluster_with(tuning: Tuning) -> (Script, [Pid; 4]) {
    let mut script = Script(World::new(Setup { tuning, ..Setup::new(4) }));
    script.trace = std::env::var_os("TRACE").map(|_| Default::default());
    script.start_all();
    script.until("all vote", |world| (0..4).all(|pid| is(world, pid, Standing::Voting)));
    script.wait(ms(200));
    script.forget();
    let lead = usize::from(script.status(0).unwrap().lead);
    (script, [0, 1, 2, 3].map(|offset| (lead + offset) % 4))
}

impl Script {
    /// Empties the log that the questions below are asked of.
    pub fn forget(&mut self) {
        self.transport.log = Some(Vec::new());
    }

    pub fn wait(&mut self, span: Duration) {
        self.run_for(span).unwrap();
    }

    #[track_caller]
    pub fn until(&mut self, what: &str, is_done: impl FnMut(&World) -> bool) {
        let is_reached = self.run_until(RECOVERY_MAX, is_done).unwrap();
        assert!(is_reached, "{}", self.stall(&format!("never reached: {what}")));
    }

    #[track_caller]
    pub fn answer(&mut self, request: RequestId) -> Answer {
        self.until("an answer", |world| world.clients.answer(request).is_some());
        self.clients.answer(request).unwrap().clone()
    }

    /// From now on, gives `verdict` to the messages that `picks`, given sender and recipient.
    pub fn block(
        &mut self,
        verdict: Verdict,
        picks: impl Fn(Pid, Pid, &Message) -> bool + 'static,
    ) {
        self.filter(move |parcel, to| {
            if picks(parcel.from.into(), to.into(), &parcel.message) {
                verdict
            } else {
                Verdict::Pass
            }
        });
    }

    pub fn unblock(&mut self) {
        self.filter(|_, _| Verdict::Pass);
        self.release();
    }

    pub fn restart(&mut self, pid: Pid) {
        self.crash_keeping(pid, 0);
        self.start(pid);
    }

    /// Cuts all power, and brings back only `survivors`.
    pub fn blackout(&mut self, survivors: &[Pid]) {
        (0..4).for_each(|pid| self.crash_keeping(pid, 0));
        survivors.iter().for_each(|pid| self.start(*pid));
    }

    pub fn round(&self) -> Round {
        self.watch.height().round
    }

    /// Every operation at `pids` finishes, and the whole history keeps the promises.
    #[track_caller]
    pub fn finish(&mut self, pids: &[Pid]) {
        self.unblock();
        self.serve(pids).unwrap();
        self.check_history().unwrap();
    }
}

pub fn is(world: &World, pid: Pid, standing: Standing) -> bool {
    world.status(pid).is_some_and(|status| status.standing == standing)
}

/// All that `pid` has sent, whether it arrived or not.
pub fn sent_by(world: &World, pid: Pid) -> impl Iterator<Item = &Message> {
    let log = world.transport.log.iter().flatten();
    log.filter(move |parcel| usize::from(parcel.from) == pid).map(|parcel| &parcel.message)
}

pub fn votes_of(world: &World, pid: Pid) -> impl Iterator<Item = &Ballot> {
    let replies = sent_by(world, pid).filter_map(wire::signatures);
    let own = replies.filter(move |(_, sum)| sum.signers.contains(pid as NodeId));
    own.filter_map(|(topic, _)| world.watch.ballot(topic))
}

pub fn proposals_of(world: &World, pid: Pid) -> impl Iterator<Item = &Ballot> {
    sent_by(world, pid).filter_map(wire::proposal).filter(move |it| usize::from(it.proposer) == pid)
}

/// The entries that `pid` has signed and sent, by seq.
pub fn entries_of(world: &World, pid: Pid) -> Vec<Published> {
    let own = |entry: &&Published| usize::from(entry.slot) == pid;
    let mut entries: Vec<_> =
        sent_by(world, pid).flat_map(wire::entries).filter(own).cloned().collect();
    entries.sort_by_key(|entry| entry.seq);
    entries.dedup();
    entries
}

pub fn carries_entry_of(message: &Message, owner: Pid) -> bool {
    wire::carried(message).any(|entry| usize::from(entry.slot) == owner)
}

/// Whether `pid` has signed anything but a ballot, leaving out its first `skipped` messages.
pub fn has_vouched(world: &World, pid: Pid, skipped: usize) -> bool {
    let mut replies = sent_by(world, pid).skip(skipped).filter_map(wire::signatures);
    replies.any(|(topic, sum)| {
        sum.signers.contains(pid as NodeId) && world.watch.ballot(topic).is_none()
    })
}
