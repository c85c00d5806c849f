//! A settled cluster, and words for telling stories about it.

#![allow(dead_code, reason = "each suite uses only some of the words")]

mod lies;
mod puppet;

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use stillframe_core::grid::Grid;
use stillframe_core::io::Standing;
use stillframe_core::lattice::{Ballot, Cut, Published, Round};
use stillframe_core::message::{Recap, Subject};
use stillframe_core::{Message, NodeId, Order, RequestId, Snapshot, Tuning};
use stillframe_sim::chaos::RECOVERY_MAX;
use stillframe_sim::clients::Answer;
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, Verdict, World, ms, wire};

pub use self::puppet::Mode;
use self::puppet::Plot;

pub struct Script {
    world: World,
    pub liars: Vec<Pid>,
    plot: Arc<Mutex<Plot>>,
}

impl Deref for Script {
    type Target = World;
    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Script {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

/// Returns a cluster of four, and B, X, Y and Z: the order of the current round.
pub fn cluster() -> (Script, [Pid; 4]) {
    cluster_with(Tuning::default())
}

pub fn cluster_with(tuning: Tuning) -> (Script, [Pid; 4]) {
    in_order(Script::settled(Setup { tuning, ..Setup::new(4) }))
}

/// The same once each has written, so that an update needs one round (R23).
pub fn cluster_of_writers() -> (Script, [Pid; 4]) {
    let (mut script, all) = cluster();
    script.take_slots(&all).unwrap();
    script.wait(ms(200));
    in_order(script)
}

pub fn in_order(mut script: Script) -> (Script, [Pid; 4]) {
    script.forget();
    let order = script.order().try_into().unwrap();
    (script, order)
}

impl Script {
    /// Set `TRACE=1` to see what happens.
    pub fn unstarted(setup: Setup) -> Self {
        let mut world = World::new(setup);
        world.trace = std::env::var_os("TRACE").map(|_| Default::default());
        Self { world, liars: Vec::new(), plot: Arc::default() }
    }

    /// All vote, and nothing is under way.
    pub fn settled(setup: Setup) -> Self {
        let (all, mut script) = (0..setup.members - setup.spare, Self::unstarted(setup));
        script.start_all();
        script.until("all vote", |world| all.clone().all(|pid| is(world, pid, Standing::Voting)));
        script.wait(ms(200));
        script
    }

    /// Sends as `pid`, under the script's roster.
    pub fn send(&mut self, pid: Pid, to: &[NodeId], message: Message) {
        let message = message.under(self.roster.number());
        self.world.send(pid, to, message);
    }

    pub fn grid(&self) -> Grid {
        Grid::new(&self.roster, &self.setup.tuning)
    }

    /// The order of the current round.
    pub fn order(&self) -> Vec<Pid> {
        let order = Order::new(&self.roster, &self.grid(), &self.setup.tuning, self.round() + 1);
        order.members().iter().map(|id| *id as usize).collect()
    }

    /// The highest that a correct member holds.
    pub fn snapshot(&self) -> Arc<Snapshot> {
        let held = self.roster.voters().iter().flat_map(|id| self.watch.snapshot(id));
        held.max_by_key(|snapshot| snapshot.height()).unwrap().clone()
    }

    /// What any node may do: asks for one round after another, until `round` has a certificate.
    #[track_caller]
    pub fn urge(&mut self, asker: Pid, round: Round) {
        let others =
            Vec::from_iter(self.roster.voters().iter().filter(|id| *id != asker as NodeId));
        while self.round() < round {
            let (height, wanted_round) = (self.watch.height(), self.round() + 1);
            let (seals, convicted) = Default::default();
            let recap =
                Recap { height, seals, convicted, wanted_round, collects: false, is_reply: true };
            self.send(asker, &others, Message::Recap(Box::new(recap)));
            self.until("a new round", |world| world.watch.height().round >= wanted_round);
            self.wait(ms(25));
        }
    }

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
            if picks(parcel.from as usize, to as usize, &parcel.message) {
                verdict
            } else {
                Verdict::Pass
            }
        });
    }

    /// Loses all that correct members say to finish a round, so that only liars can carry that.
    pub fn freeze(&mut self) {
        self.freeze_and(|_, _, _| false);
    }

    /// The same, and it loses the messages that `picks` too.
    pub fn freeze_and(&mut self, picks: impl Fn(Pid, Pid, &Message) -> bool + 'static) {
        let liars = self.liars.clone();
        self.block(Verdict::Drop, move |from, to, message| {
            (is_of_a_round(message) && !liars.contains(&from)) || picks(from, to, message)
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
        (0..self.setup.members).for_each(|pid| self.crash_keeping(pid, 0));
        survivors.iter().for_each(|pid| self.start(*pid));
    }

    /// The last that has a certificate.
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

pub fn ids(pids: &[Pid]) -> Vec<NodeId> {
    pids.iter().map(|pid| *pid as NodeId).collect()
}

pub fn is(world: &World, pid: Pid, standing: Standing) -> bool {
    world.status(pid).is_some_and(|status| status.standing == standing)
}

/// All that `pid` has sent, whether it arrived or not.
pub fn sent_by(world: &World, pid: Pid) -> impl Iterator<Item = &Message> {
    let log = world.transport.log.iter().flatten();
    log.filter(move |parcel| parcel.from as usize == pid).map(|parcel| &parcel.message)
}

pub fn is_of_a_round(message: &Message) -> bool {
    matches!(
        message.bare(),
        Message::Cut(_)
            | Message::Share(_)
            | Message::Seal(_)
            | Message::Certificate(_)
            | Message::Recap(_)
    )
}

pub fn vote_in(message: &Message) -> Option<&Ballot> {
    if let Subject::Ballot(ballot) = &wire::share(message)?.subject { Some(ballot) } else { None }
}

pub fn vouch_in(message: &Message) -> Option<&Cut> {
    if let Subject::Cut(cut) = &wire::share(message)?.subject { Some(cut) } else { None }
}

pub fn votes_of(world: &World, pid: Pid) -> impl Iterator<Item = &Ballot> {
    sent_by(world, pid).filter_map(vote_in)
}

pub fn vouches_of(world: &World, pid: Pid) -> impl Iterator<Item = &Cut> {
    sent_by(world, pid).filter_map(vouch_in)
}

pub fn has_signed(world: &World, pids: &[Pid], subject: Subject) -> bool {
    let signers = world.watch.signers(subject.topic(&world.roster));
    pids.iter().all(|pid| signers.contains(*pid as NodeId))
}

/// The entries that `pid` has signed and sent whole, by seq.
pub fn entries_of(world: &World, pid: Pid) -> Vec<Published> {
    let own = sent_by(world, pid).flat_map(wire::carried).filter(|it| it.slot as usize == pid);
    let whole = own.filter_map(|wire::Carried { slot, seq, signature, value }| {
        Some(Published { slot, seq, signature, value: value?.to_vec().into() })
    });
    let mut entries = Vec::from_iter(whole.filter(|it| it.signed_entry().is_valid(&world.roster)));
    entries.sort_by_key(|entry| entry.seq);
    entries.dedup_by_key(|entry| entry.seq);
    entries
}

pub fn carries_entry_of(message: &Message, owner: Pid) -> bool {
    wire::carried(message).any(|entry| entry.slot as usize == owner)
}
