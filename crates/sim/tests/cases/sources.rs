//! A member's source dies or comes back. Mixed seed 271 found the deaths.

use std::cell::Cell;
use std::rc::Rc;

use stillframe_core::{Message, NodeId};
use stillframe_sim::{Verdict, ms};

use crate::script::Script;
use crate::{busy, spread_out};

const MEMBER: NodeId = 7;

/// The member has left the row's other sources so many `times`, and `others` die first.
fn dead_source_is_left(times: usize, others: &[usize]) {
    let mut script = Script::settled(spread_out(13, 3, 10));
    script.load(&Vec::from_iter(0..13), busy(0.0));
    let sources = Vec::from_iter(script.grid().sources(MEMBER, 0));
    let (chosen, doomed) = (Rc::new(Cell::new(sources[0])), sources[1]);
    let (seen, row) = (chosen.clone(), sources.clone());
    script.filter(move |parcel, to| {
        let subscribes = matches!(parcel.message, Message::Subscribe { on: true });
        if subscribes && parcel.from == MEMBER && row.contains(&to) {
            seen.set(to);
        }
        Verdict::Pass
    });
    // Each source that is left earns a strike.
    let mut only_present = |is_present: &dyn Fn(NodeId) -> bool| {
        for &id in &sources {
            script.send(id as usize, &[MEMBER], Message::Away(!is_present(id)));
        }
        script.wait(ms(30));
    };
    (0..times).for_each(|_| only_present(&|id| id != doomed && id != chosen.get()));
    only_present(&|id| id == doomed);
    only_present(&|_| true);
    others.iter().for_each(|pid| script.crash(*pid));
    script.wait(ms(4000));
    assert_eq!(chosen.get(), doomed);

    script.crash(doomed as usize);
    script.wait(ms(4000));
    assert_ne!(chosen.get(), doomed, "it stays with the dead one");
}

#[test]
fn a_dead_source_is_left_whatever_is_held_against_the_others() {
    dead_source_is_left(30, &[]);
}

#[test]
fn a_dead_source_is_left_while_over_f_members_are_silent() {
    dead_source_is_left(0, &[5, 6, 8, 9, 10, 11, 12]);
}

/// Mixed seed 200006 found this. A member that is away reads no subscription.
#[test]
fn a_row_mate_that_returns_is_asked_again_for_its_values() {
    let mut script = Script::settled(spread_out(13, 3, 10));
    let grid = script.grid();
    let mate = *grid.row_members(grid.row_of(MEMBER)).iter().find(|id| **id != MEMBER).unwrap();
    let is_asked = Rc::new(Cell::new(false));
    let seen = is_asked.clone();
    script.send(mate as usize, &[MEMBER], Message::Away(true));
    script.wait(ms(30));
    script.filter(move |parcel, to| {
        let subscribes = matches!(parcel.message, Message::Subscribe { on: true });
        seen.set(seen.get() || subscribes && (parcel.from, to) == (MEMBER, mate));
        Verdict::Pass
    });
    script.send(mate as usize, &[MEMBER], Message::Away(false));
    script.wait(ms(30));
    assert!(is_asked.get(), "it was not asked");
}
