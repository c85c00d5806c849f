//! A slot that has long been idle has thousands of seqs left to seal, and each changes the ballot.

use std::collections::VecDeque;
use std::time::Duration;

use stillframe_core::lattice::{Cut, Seq};
use stillframe_core::message::Subject;
use stillframe_sim::ms;

use crate::judge::{FAR, assert_no_stall, corrupt, fleet, heal_and_time, write};
use crate::script::{Script, has_signed};

/// The first two of seven lie, and have not written for `age` rounds. One has its unused seqs sealed,
/// lowest first and as fast as voters vouch, and begins with a hoard of up to 100. Every 5 ms it shows
/// the next seal to one correct voter, so that the locks never agree.
fn climbed(age: u64) -> Duration {
    let mut script = fleet(7, FAR);
    let last = script.round() + age;
    while script.round() < last {
        write(&mut script, 0);
    }
    script.wait(ms(200));
    let correct =
        corrupt(&mut script, |order| order.iter().copied().filter(|id| *id != 0).take(2).collect());
    let (liar, vouchers) = (script.liars[0], &correct[..3]);
    let signers = [vouchers, &script.liars].concat();
    let mut seqs = ((script.round() + 16).next_multiple_of(2)..=script.seq()).step_by(2);
    let cut = |script: &mut Script, seq: Seq| -> Cut {
        let cut = script.cut_of(&[script.entry(liar, seq, "unused")]);
        script.propose(liar, vouchers, cut);
        cut
    };
    let mut hoard = VecDeque::new();
    for seq in seqs.by_ref().take(100) {
        let cut = cut(&mut script, seq);
        hoard.push_back(script.hoarded_seal(vouchers, cut));
    }
    let (mut open, mut shown) = (None::<Cut>, 0);
    let took = heal_and_time(&mut script, &correct, ms(5), |script, tick| {
        let sealed = open.take_if(|cut| has_signed(script, vouchers, Subject::Cut(*cut)));
        hoard.extend(sealed.map(|cut| script.forged_seal(&signers, cut)));
        if open.is_none_or(|cut| !cut.is_live_in(script.round() + 1)) {
            open = seqs.next().map(|seq| cut(script, seq));
        }
        if let Some(seal) = hoard.pop_front() {
            script.show(liar, &[correct[tick % correct.len()]], &seal);
            shown += 1;
        }
    });
    assert!(age < 1000 || (shown >= 100 && seqs.next().is_some()), "it showed {shown} seals");
    took
}

#[test]
fn a_liar_climbs_through_the_seqs_of_an_idle_slot() {
    assert_no_stall("idle for 20,000 rounds", climbed(20_000), climbed(20));
}
