//! What it costs to search for dead members, among 600 routers. Member 0 writes to every other.

use std::collections::VecDeque;
use std::time::Duration;

use stillframe_core::members::Members;
use stillframe_core::message::Lane;
use stillframe_core::nat::{Errand, Nat, Router};
use stillframe_core::{NodeId, Time};
use stillframe_sim::{Setup, World, ms};

const MEMBERS: NodeId = 600;
/// The last to be searched for, of those that are lost together.
const CUT: NodeId = MEMBERS - 1;

#[derive(Default)]
struct Routers {
    routers: Vec<Router>,
    now: Time,
    dead: Members,
    /// Those with no path to member 0, and those with none to [`CUT`].
    cut_from_writer: Members,
    cut_from_reader: Members,
    /// Those that member 0 reaches through a relay.
    indirect: Members,
    sent: usize,
    /// Whether [`CUT`] writes to every other too, and those that it reaches through a relay.
    does_reader_search: bool,
    reader_indirect: Members,
    /// These leave member 0's datagrams unanswered, and hold each echo back until the time beside it.
    dawdlers: Members,
    late: VecDeque<(Time, NodeId, Nat)>,
}

impl Routers {
    /// Every third member is dead, up to `dead` of them.
    fn new(dead: usize) -> Self {
        let world = World::new(Setup::new(MEMBERS as usize));
        let router = |id: NodeId| {
            let keys = world.keys[id as usize].clone();
            Router::new(world.roster.clone(), id, keys, Default::default(), [id as u8; 32])
        };
        let dead = (1..MEMBERS).step_by(3).take(dead).collect();
        Self { routers: (0..MEMBERS).map(router).collect(), dead, ..Self::default() }
    }

    fn is_open(&self, from: NodeId, to: NodeId) -> bool {
        let is_cut = |one, other| {
            (one == 0 && self.cut_from_writer.contains(other))
                || (one == CUT && self.cut_from_reader.contains(other))
        };
        !(self.dead.contains(to) || is_cut(from, to) || is_cut(to, from))
    }

    /// Datagrams vouch for the paths that are open.
    fn step(&mut self) {
        self.now += ms(50);
        let is_unvouched = |peer: &NodeId| !self.is_open(0, *peer) || self.dawdlers.contains(*peer);
        for peer in Vec::from_iter((1..MEMBERS).filter(is_unvouched)) {
            self.routers[0].handle_unvouched(self.now, peer, Lane::Control);
        }
        while let Some((_, from, nat)) = self.late.pop_front_if(|it| it.0 <= self.now) {
            self.routers[0].handle_message(self.now, from, nat);
        }
        self.routers[0].advance(self.now);
        let mut woken = vec![0];
        if self.does_reader_search {
            for peer in Vec::from_iter((0..CUT).filter(|peer| !self.is_open(CUT, *peer))) {
                self.routers[CUT as usize].handle_unvouched(self.now, peer, Lane::Control);
            }
            self.routers[CUT as usize].advance(self.now);
            woken.push(CUT);
        }
        while let Some(from) = woken.pop() {
            while let Some(errand) = self.routers[from as usize].poll_errand() {
                let (to, message) = match errand {
                    Errand::Send(to, message) => (to, message),
                    Errand::Indirect(indirect) if from == CUT => {
                        self.reader_indirect = indirect;
                        continue;
                    }
                    Errand::Indirect(indirect) => {
                        self.indirect = indirect;
                        continue;
                    }
                    _ => continue,
                };
                self.sent += to.len();
                for to in Vec::from_iter(to.into_iter().filter(|to| self.is_open(from, *to))) {
                    let nat = Nat::of(message.clone()).unwrap();
                    if self.dawdlers.contains(from) && matches!(nat, Nat::Echo(_)) {
                        self.late.push_back((self.now + ms(2000), from, nat));
                        continue;
                    }
                    self.routers[to as usize].handle_message(self.now, from, nat);
                    woken.push(to);
                }
            }
        }
    }

    /// Returns how many messages all the routers sent meanwhile.
    fn run(&mut self, seconds: usize) -> usize {
        self.sent = 0;
        (0..seconds * 20).for_each(|_| self.step());
        self.sent
    }

    /// Cuts the path from member 0 to [`CUT`], and those to it from all before `first_relay`.
    fn time_to_reach(&mut self, first_relay: NodeId) -> Duration {
        self.cut_from_writer.insert(CUT);
        self.cut_from_reader = (0..first_relay).collect();
        let began = self.now;
        while !self.indirect.contains(CUT) && self.now < began + ms(300_000) {
            self.step();
        }
        self.now - began
    }
}

#[test]
fn many_dead_members_soon_cost_no_more_than_one() {
    for dead in [1, 20, 199] {
        let mut it = Routers::new(dead);
        let sent = [15, 15, 60].map(|seconds| it.run(seconds));
        println!("{dead} dead: {sent:?}");
        assert!(sent[2] <= 4 * 60, "{dead} dead: {sent:?}");
    }
}

#[test]
fn a_member_that_is_cut_off_among_dead_ones_is_reached_as_soon_as_among_none() {
    let times = [0, 150, 199].map(|dead| {
        let mut it = Routers::new(dead);
        it.run(60);
        it.time_to_reach(8)
    });
    println!("later: {times:?}");
    assert!(times.iter().all(|it| *it <= times[0] && *it < ms(3000)), "{times:?}");
}

/// Each lost way has its first step at 20 a second.
#[test]
fn a_member_that_is_cut_off_as_others_die_is_reached_in_its_first_turn() {
    let took = Routers::new(150).time_to_reach(0);
    println!("together: {took:?}");
    assert!(took < ms(8000), "{took:?}");
}

#[test]
fn one_that_is_cut_off_from_the_neighbours_too_is_reached_in_its_second_turn() {
    let took = Routers::new(150).time_to_reach(40);
    assert!(took < ms(16_000), "{took:?}");
}

#[test]
#[should_panic(expected = "the search took")]
fn known_issue_one_that_few_relays_reach_waits_among_the_dead() {
    let mut it = Routers::new(150);
    it.cut_from_writer.insert(CUT);
    it.cut_from_reader = (0..MEMBERS).filter(|id| !(100..110).contains(id)).collect();
    it.run(60);
    assert!(it.indirect.contains(CUT), "the search took over a minute");
}

/// Unlike the writer, it has no quorum meanwhile.
#[test]
fn one_that_few_relays_reach_soon_finds_a_quorum_itself() {
    let mut it = Routers { does_reader_search: true, ..Routers::new(150) };
    it.cut_from_reader = (0..MEMBERS).filter(|id| !(100..110).contains(id)).collect();
    while it.reader_indirect.len() < 400 && it.now < ms(60_000) {
        it.step();
    }
    assert!(it.now < ms(5000) && it.indirect.contains(CUT), "{:?}", it.now);
}

#[test]
fn liars_late_echoes_delay_no_search_for_another_member() {
    let [usual, among_liars] = [0, 3].map(|liars| {
        let mut it = Routers { dawdlers: (300..300 + liars).collect(), ..Routers::new(0) };
        it.run(20);
        it.time_to_reach(8)
    });
    assert!(among_liars <= usual + ms(100), "{among_liars:?} against {usual:?}");
}

#[test]
fn a_node_that_is_short_of_a_quorum_does_not_spare_its_steps() {
    let mut it = Routers::new(200);
    it.run(60);
    let sent = it.run(10);
    assert!(sent > 500, "{sent}");
}
