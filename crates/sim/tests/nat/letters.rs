//! What a relay, or a member that uses one, can do with letters. Member 1 is the relay.

use stillframe_core::crypto::SecretKeys;
use stillframe_core::message::Lane;
use stillframe_core::nat::{Echo, Errand, Letter, Nat, Probe, Router};
use stillframe_core::{Message, NodeId, Time};
use stillframe_sim::changes::Step;
use stillframe_sim::{Setup, World, ms};

const SMALL: Message = Message::Pass(7);

struct Routers {
    world: World,
    routers: Vec<Router>,
    starts: u8,
    now: Time,
    /// All that member 1 has passed on to member 2.
    relayed: Vec<Nat>,
    /// Who wrote each message that member 2 has taken.
    taken: Vec<NodeId>,
}

impl Routers {
    /// Member 2 is in touch with the relay alone, and member 0 has found that out.
    fn new(count: usize) -> Self {
        let (routers, relayed, taken) = Default::default();
        let world = World::new(Setup::new(count));
        let mut it = Self { world, routers, starts: 0, now: Time::ZERO, relayed, taken };
        it.routers = (0..count as NodeId).map(|id| it.router(id)).collect();
        it.find_way(0);
        it
    }

    fn router(&mut self, id: NodeId) -> Router {
        self.starts += 1;
        let keys = self.world.keys[id as usize].clone();
        Router::new(self.world.roster.clone(), id, keys, Default::default(), [self.starts; 32])
    }

    fn find_way(&mut self, from: NodeId) {
        assert!((0..100).any(|_| self.passes(from, &SMALL)));
    }

    fn passes(&mut self, from: NodeId, message: &Message) -> bool {
        self.taken.clear();
        self.write(from, message);
        self.run(ms(50));
        self.taken.contains(&from)
    }

    fn write(&mut self, from: NodeId, message: &Message) {
        let (router, mut to) = (&mut self.routers[from as usize], vec![2]);
        router.route(self.now, &mut to, message);
        to.into_iter().for_each(|to| router.handle_unvouched(self.now, to, message.lane()));
    }

    fn run(&mut self, span: Time) {
        self.now += span;
        self.routers.iter_mut().for_each(|router| router.advance(self.now));
        while let Some((from, errand)) =
            (0..).zip(&mut self.routers).find_map(|(id, router)| Some((id, router.poll_errand()?)))
        {
            let Errand::Send(to, message) = errand else { continue };
            for to in to.into_iter().filter(|to| ![from, *to].contains(&2) || from + to == 3) {
                let nat = Nat::of(message.clone()).unwrap();
                self.relayed.extend((to == 2).then(|| nat.clone()));
                let taken = self.routers[to as usize].handle_message(self.now, from, nat);
                self.taken.extend(taken.map(|(writer, _)| writer));
            }
        }
    }

    fn takes(&mut self, reader: usize, nat: Nat) -> bool {
        self.routers[reader].handle_message(self.now, 1, nat).is_some()
    }

    fn takes_any_again(&mut self) -> bool {
        self.relayed.clone().into_iter().any(|nat| self.takes(2, nat))
    }

    /// A letter of member 0's that the relay has not passed on.
    fn withhold(&mut self) -> Nat {
        self.write(0, &SMALL);
        let Some(Errand::Send(_, message)) = self.routers[0].poll_errand() else { panic!() };
        let Ok(Nat::Forward { to, letter }) = Nat::of(message) else { panic!() };
        Nat::Forwarded { from: 0, label: to[0].1, letter }
    }
}

#[test]
fn a_relay_cannot_repeat_a_letter_even_after_either_end_has_restarted() {
    let mut it = Routers::new(4);
    for restarted in [2, 0, 2, 2, 0, 0] {
        assert!((0..2000).all(|_| it.passes(0, &SMALL)));
        assert!(!it.takes_any_again());
        let withheld = it.withhold();
        it.routers[restarted as usize] = it.router(restarted);
        assert!(!it.takes_any_again());
        it.find_way(0);
        assert!(!it.takes_any_again() && !it.takes(2, withheld));
    }
}

#[test]
fn a_relay_can_neither_alter_a_letter_nor_give_it_another_writer_or_reader() {
    let mut it = Routers::new(4);
    let Nat::Forwarded { label, letter, .. } = it.withhold() else { unreachable!() };
    let nat = |from, label, letter: &Letter| Nat::Forwarded { from, label, letter: letter.clone() };
    for (reader, writer) in [(2, 3), (3, 0), (0, 2), (2, 1), (2, 77)] {
        assert!(!it.takes(reader, nat(writer, label, &letter)));
    }
    for altered in [
        Letter { message: Message::Skipping.encode().into(), ..letter.clone() },
        Letter { is_bulk: true, ..letter.clone() },
        Letter { at_micros: 1, ..letter.clone() },
        Letter { writer: 1, ..letter.clone() },
    ] {
        assert!(!it.takes(2, nat(0, label, &altered)));
    }
    let mut renumbered = label;
    renumbered.place.as_mut().unwrap().1 += 1;
    assert!(!it.takes(2, nat(0, renumbered, &letter)));
    assert!(it.takes(2, nat(0, label, &letter)));
}

#[test]
fn a_relay_that_repeats_old_echoes_in_place_of_new_ones_is_found_out() {
    let mut it = Routers::new(4);
    let mut echoes = Vec::new();
    let mut is_searching = false;
    for turn in 0..80 {
        it.write(0, &SMALL);
        it.now += ms(50);
        it.routers[0].advance(it.now);
        while let Some(errand) = it.routers[0].poll_errand() {
            let Errand::Send(to, message) = errand else { continue };
            is_searching |= to == [3];
            if let (true, Ok(Nat::Forward { to, letter })) = (turn < 20, Nat::of(message)) {
                it.takes(2, Nat::Forwarded { from: 0, label: to[0].1, letter });
            }
        }
        while let Some(Errand::Send(_, message)) = it.routers[2].poll_errand() {
            let Ok(Nat::Forward { to, letter }) = Nat::of(message) else { panic!() };
            echoes.push(Nat::Forwarded { from: 2, label: to[0].1, letter });
        }
        echoes.iter().for_each(|echo| _ = it.takes(0, echo.clone()));
        assert!(turn > 30 || !is_searching);
    }
    assert!(is_searching && !echoes.is_empty());
}

#[test]
fn members_that_flood_a_third_get_little_through_and_leave_room_for_the_others() {
    let mut it = Routers::new(40);
    let Nat::Forwarded { label, letter, .. } = it.withhold() else { unreachable!() };
    let flood = Nat::Forward { to: vec![(2, label)], letter };
    let mut passed = [0; 2];
    for (flooders, passed) in [3..4, 3..40].into_iter().zip(&mut passed) {
        for turn in 0..200 {
            for from in flooders.clone().flat_map(|from| [from; 100]) {
                it.routers[1].handle_message(it.now, from, flood.clone());
            }
            // The reader is not there to complain.
            let count = std::iter::from_fn(|| it.routers[1].poll_errand()).count();
            *passed += if turn < 100 { 0 } else { count };
            it.now += ms(50);
            assert!(turn % 10 > 0 || it.passes(0, &SMALL));
        }
    }
    // In about five seconds, of 10,000 and of 370,000.
    assert!(passed[0] < 2500 && passed[1] < 40_000, "{passed:?}");
}

#[test]
fn a_reader_has_the_relay_drop_what_it_would_not_read_directly() {
    let mut it = Routers::new(4);
    let Nat::Forwarded { label, letter, .. } = it.withhold() else { unreachable!() };
    it.relayed.clear();
    for _ in 0..40 {
        let forged = Nat::Forward { to: vec![(2, label)], letter: letter.clone() };
        it.routers[1].handle_message(it.now, 3, forged);
        assert!(it.passes(0, &SMALL));
    }
    let forged = it.relayed.iter().filter(|nat| matches!(nat, Nat::Forwarded { from: 3, .. }));
    assert_eq!(forged.count(), 1);

    it.routers[2].hush(1, 0, Lane::Control, ms(1000));
    it.run(ms(0));
    assert!((0..15).all(|_| !it.passes(0, &SMALL)));
    it.find_way(0);
}

#[test]
fn a_letter_of_an_unknown_kind_is_skipped_and_only_a_malformed_one_is_held_against_its_writer() {
    for (bytes, is_hushed) in [(&[200, 1][..], false), (&[4, 200], true)] {
        let mut it = Routers::new(4);
        let Nat::Forwarded { label, letter, .. } = it.withhold() else { unreachable!() };
        let letter = Letter { message: bytes.into(), ..letter };
        let label = stillframe_sim::nat::label(
            &it.world.roster,
            &it.world.keys[0],
            (0, 2),
            label.place,
            &letter,
        );
        assert!(!it.takes(2, Nat::Forwarded { from: 0, label, letter }));
        it.run(ms(0));
        assert_eq!(it.passes(0, &SMALL), !is_hushed);
    }
}

#[test]
fn a_member_that_uses_up_every_number_does_not_block_the_next_holder_of_its_slot() {
    // The echo has member 0 skip to the last number, which member 2 then takes. Either could be the liar.
    for replaced in [0, 2] {
        let mut it = Routers::new(4);
        let Nat::Forwarded { letter, .. } = it.withhold() else { unreachable!() };
        let at_micros = it.now.as_micros() as u64;
        let probe = Probe { life: letter.writer, at_micros, via: 2, is_bulk: false, numbers: 0..0 };
        let echo = Echo { probe, life: 0, highest: u64::MAX, missing: 0, lag_micros: 0 };
        it.routers[0].handle_message(it.now, 2, Nat::Echo(echo));
        it.find_way(0);
        assert!((0..100).all(|_| !it.passes(0, &SMALL)));

        it.world.keys[replaced] = SecretKeys::stand_in(replaced as NodeId, 1);
        it.world.roster =
            it.world.sign(&it.world.roster, &[Step::Rekey(replaced as NodeId)]).unwrap();
        it.routers.iter_mut().for_each(|router| router.set_roster(it.world.roster.clone()));
        it.routers[replaced] = it.router(replaced as NodeId);
        it.find_way(0);
        assert!((0..100).all(|_| it.passes(0, &SMALL)));
    }
}

#[test]
fn letters_that_wait_for_the_first_echo_all_arrive() {
    let (mut it, bulk) = (Routers::new(4), Message::Tracer(1));
    it.taken.clear();
    (0..5).for_each(|_| it.write(0, &bulk));
    (0..4).for_each(|_| it.run(ms(50)));
    assert_eq!(it.taken, [0; 5]);
}

#[test]
fn members_that_flood_a_third_with_probes_do_not_spend_the_answers_of_the_relays_other_writers() {
    let mut it = Routers::new(40);
    let probes = [3, 4, 5, 6, 7, 8, 9, 10, 0].map(|writer| {
        assert!((0..1000).any(|_| it.passes(writer, &SMALL)));
        let is_probe = |nat: &&Nat| matches!(nat, Nat::Forwarded { from, label, .. } if *from == writer && label.place.is_none());
        it.relayed.iter().rfind(is_probe).unwrap().clone()
    });
    let (correct, floods) = probes.split_last().unwrap();
    let mut answers = |now, probe: &Nat| {
        it.routers[2].handle_message(now, 1, probe.clone());
        std::iter::from_fn(|| it.routers[2].poll_errand()).count()
    };
    for turn in 0..20 {
        let now = it.now + ms(400 * turn);
        let drawn: usize = floods.iter().cycle().take(2400).map(|it| answers(now, it)).sum();
        assert!(turn < 5 || drawn < 1000, "{drawn}");
        assert_eq!(answers(now, correct), 1);
    }
}
