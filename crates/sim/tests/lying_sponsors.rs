//! Among voters of 0.4.1, which have no feed, a voter on a thin link fetches its views from a sponsor. These harm it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use rayon::prelude::*;
use stillframe_core::message::Lifeline;
use stillframe_core::{Message, NodeId};
use stillframe_sim::stalls::links::{THIN, frame, settle_thin_link};
use stillframe_sim::stalls::longest_wait;
use stillframe_sim::{Setup, Verdict, World, ms};

fn fleet() -> World {
    let mut world = settle_thin_link(Setup { wire_version: 8, ..Setup::new(16) });
    world.transport.lost = Some(Box::new(|it| frame(&it.message).is_some()));
    world.run_for(ms(30_000)).unwrap();
    world
}

fn is_piece(message: &Message) -> bool {
    matches!(message, Message::Lifeline(it) if matches!(&**it, Lifeline::Answer(all) if all.len() > 1500))
}

#[test]
fn sponsors_that_fail_it_in_any_way_cost_it_only_time() {
    let lies: [fn(&Message) -> bool; 3] =
        [|it| matches!(it, Message::Lifeline(_)), is_piece, |it| matches!(it, Message::Light(_))];
    lies.into_par_iter().enumerate().for_each(|(lie, is_dropped)| {
        let (mut world, mut liars) = (fleet(), Vec::<NodeId>::new());
        // The first two that it turns to are the liars.
        world.filter(move |parcel, to| {
            let is_asked = matches!(parcel.message, Message::Lifeline(_)) && to as usize != THIN;
            liars.extend((is_asked && liars.len() < 2 && !liars.contains(&to)).then_some(to));
            let is_lost = liars.contains(&parcel.from) && is_dropped(&parcel.message);
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        });
        let longest = longest_wait(&mut world, ms(5000), |pid| pid == THIN);
        assert!(longest < ms(25_000), "lie {lie}: {longest:?}");
    });
}

/// Each piece comes before the voter has lost patience with it, and the view would take a minute.
#[test]
fn one_that_doles_a_view_out_is_left_within_half_a_minute() {
    let mut world = fleet();
    let (withheld, is_left) = (Rc::new(RefCell::new(VecDeque::new())), Rc::new(Cell::new(false)));
    let is_doling = Rc::new(Cell::new(false));
    let (queue, has_left, is_doled) = (withheld.clone(), is_left.clone(), is_doling.clone());
    let mut liar = None;
    world.filter(move |parcel, to| {
        if matches!(&parcel.message, Message::Lifeline(it) if matches!(**it, Lifeline::Ask { .. }))
        {
            has_left.set(*liar.get_or_insert(to) != to);
        }
        if liar != Some(parcel.from) || !is_piece(&parcel.message) || is_doled.get() {
            return Verdict::Pass;
        }
        queue.borrow_mut().push_back((parcel.from, parcel.message.clone()));
        Verdict::Drop
    });
    assert!(world.run_until(ms(10_000), |_| !withheld.borrow().is_empty()).unwrap());
    let began_at = world.now();
    while !is_left.get() {
        assert!(world.now() < began_at + ms(32_000), "it waits on");
        world.run_for(ms(4000)).unwrap();
        let piece = withheld.borrow_mut().pop_front();
        is_doling.set(true);
        piece.into_iter().for_each(|(from, it)| world.send(from as usize, &[THIN as NodeId], it));
        is_doling.set(false);
    }
}
