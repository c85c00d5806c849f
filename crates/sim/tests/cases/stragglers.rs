//! A cut has an entry that some members lack. A distant one falls rounds behind with each that it must fetch.

use stillframe_core::Message;
use stillframe_core::NodeId;
use stillframe_core::message::{Goods, Want, Wanted};
use stillframe_sim::{Verdict, World, ms};

use crate::script::{Script, carries_entry_of, entries_of, ids, sent_by, vouches_of};
use crate::spread_out;

#[test]
fn a_relay_that_waits_for_one_mate_passes_on_what_has_been_cut_at_once() {
    let mut script = Script::settled(spread_out(25, 1, 1));
    let all = Vec::from_iter(0..25);
    // Slow disks make the relays' waits long.
    all.iter().for_each(|pid| script.set_disk(*pid, ms(120), false));
    (0..9).for_each(|_| script.finish(&all));
    let (grid, cutter) = (script.grid(), script.order()[0] as NodeId);
    let row = (grid.row_of(cutter) + 1) % grid.rows();
    let source = grid.sources(cutter, row).next().unwrap();
    let others = grid.row_members(row).iter().filter(|id| **id != source);
    let [relay, late, lost, _] = Vec::from_iter(others.map(|id| *id as usize))[..] else {
        panic!("a row has five")
    };
    script.forget();
    script.block(Verdict::Hold, move |from, to, message| {
        (from == late && to == relay && carries_entry_of(message, late))
            || (from == lost && carries_entry_of(message, lost))
    });
    all.iter().for_each(|pid| _ = script.update(*pid));
    script.until("the cut", |world| vouches_of(world, late).count() > 0);
    script.block(Verdict::Drop, move |_, _, message| carries_entry_of(message, lost));
    let is_passed_on = |world: &World| {
        let is_bundle = |it: &&Message| matches!(it, Message::Bundle(_));
        sent_by(world, relay).filter(is_bundle).any(|it| carries_entry_of(it, late))
    };
    assert!(!is_passed_on(&script));
    let is_entry = |it: &&Message| carries_entry_of(it, late);
    let bundle = sent_by(&script, late).find(is_entry).unwrap().clone();
    script.send(late, &ids(&[relay]), bundle);
    assert!(script.run_until(ms(15), is_passed_on).unwrap(), "it waits for the other mate");
}

#[test]
fn an_entry_is_still_supplied_ten_quick_rounds_later() {
    let mut script = Script::settled(spread_out(4, 1, 1));
    script.forget();
    script.finish(&[0]);
    let entry = entries_of(&script, 0).pop().unwrap();
    let (round, job) = (script.round(), vouches_of(&script, 1).last().unwrap().batch);
    while script.round() < round + 10 {
        script.finish(&[0]);
    }
    let wanted = vec![Wanted { slot: 0, seq: entry.seq, digest: None }];
    let want = Want::Entries { wanted, bytes_max: 8192 };
    script.forget();
    script.send(2, &[1], Message::Want { job, want });
    script.wait(ms(20));
    let has_it = |message: &Message| matches!(message, Message::Supply { goods: Goods::Entries(it), .. } if *it == [entry.clone()]);
    assert!(sent_by(&script, 1).any(has_it));
}
