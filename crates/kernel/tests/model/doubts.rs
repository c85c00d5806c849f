//! H6: a founder starts on a disk of the first roster, and its folder lists two later ones.
//!
//! The search gives a real kernel every mix of what the other six members can say, or leave unsaid.

use std::sync::Arc;

use stillframe_kernel::crypto::SecretKeys;
use stillframe_kernel::roster::{self, Edit};
use stillframe_kernel::{Answer, NodeId, Nonce, Progress, Roster};

use crate::member::Member;
use crate::refusals::entrance;
use crate::world::{self, LIAR, OWNER};

const MEMBERS: usize = 7;

fn grown(roster: &Roster, slots: &[NodeId]) -> Arc<Roster> {
    let add = |slot: &NodeId| {
        let (keys, address) = (SecretKeys::stand_in(*slot, 0).public(), format!("member-{slot}:1"));
        Edit::Add(roster::Member { keys, address, region: String::new() })
    };
    world::changed(roster, slots.iter().map(add).collect())
}

fn answer(from: NodeId, nonce: Nonce, is_wary: bool) -> Answer {
    let (voted, counts, base, seals, tag) = Default::default();
    let answer = Answer { nonce, voted, counts, is_wary, base, seals, tag };
    world::start(0, from, Vec::new(), 0).witness().forge_answer(OWNER, answer)
}

/// Whether `later` can have a certificate, if any f of its members understate how far they have gone.
fn may_be_in_force(later: &Roster, said: [Option<Progress>; MEMBERS]) -> bool {
    let mut faulty = (0..1u8 << MEMBERS).filter(|it| it.count_ones() as usize == later.faults());
    faulty.any(|faulty| {
        let has_quorum = |roster: &Roster, reached| {
            let may_have = |id: &NodeId| {
                faulty >> id & 1 == 1 || said[*id as usize].is_none_or(|it| it >= reached)
            };
            roster.voters().iter().filter(may_have).count() >= roster.quorum()
        };
        has_quorum(world::roster(0), Progress::closed(0))
            && has_quorum(later, Progress::entered(later.number()))
    })
}

#[test]
fn a_disk_musters_exactly_when_no_later_roster_can_be_in_force() {
    let six = grown(world::roster(0), &[4, 5]);
    let seven = grown(&six, &[6]);
    assert_eq!([six.faults(), seven.faults()], [1, 2]);
    let mut founder = Member::born(0, OWNER);
    founder.kernel = world::open(&seven.clone().into(), OWNER, founder.disk.1.clone());
    // A muster needs these. They speak for their senders too, so they come once the words have been weighed.
    let nonce = founder.kernel.inquiry().unwrap().0;
    let answers = [1, LIAR].map(|from| (from, answer(from, nonce, false)));

    let words =
        [Progress::default(), Progress::closed(0), Progress::entered(1), Progress::entered(2)];
    let (mixes, mut musters) = ((words.len() + 1).pow(MEMBERS as u32 - 1), 0);
    for mix in 0..mixes {
        let (mut kernel, mut said, mut rest) =
            (founder.kernel.fork(), [Some(words[0]); MEMBERS], mix);
        for (word, member) in said.iter_mut().zip(seven.listing().members.iter()).skip(1) {
            (*word, rest) =
                (words.get(rest % (words.len() + 1)).copied(), rest / (words.len() + 1));
            word.inspect(|progress| kernel.hear_progress(member.keys.signing, *progress));
        }
        kernel.weigh_doubt();
        answers.iter().for_each(|(from, it)| kernel.handle_answer(*from, it.clone()));
        let is_safe = !may_be_in_force(&six, said) && !may_be_in_force(&seven, said);
        assert_eq!(kernel.muster(), is_safe, "H6: after {said:?}");
        musters += usize::from(is_safe);
    }
    assert!((1..mixes).contains(&musters));
}

#[test]
fn a_member_states_how_far_it_has_gone_before_it_votes_and_after_a_restart() {
    let mut member = Member::voting(OWNER, 4);
    let assert_states = |member: &mut Member, progress| {
        assert_eq!(member.kernel.progress(), progress);
        member.flush();
        assert_eq!(member.restart_on(member.disk.clone()).kernel.progress(), progress);
    };
    assert_states(&mut member, Progress::entered(0));
    member.kernel.close(world::roster(1).digest());
    assert_states(&mut member, Progress::closed(0));
    member.enter(&entrance());
    assert_states(&mut member, Progress::entered(1));
}

#[test]
fn answers_to_its_inquiry_end_a_doubt_with_no_handshake() {
    let stays_in_doubt = |added: &[NodeId], answers: &[(NodeId, bool)], is_fresh: bool| {
        let listed = grown(world::roster(0), added).into();
        let mut kernel = world::open(&listed, OWNER, Member::born(0, OWNER).disk.1.clone());
        let nonce = if is_fresh { kernel.inquiry().unwrap().0 } else { Nonce([9; 12]) };
        for &(from, is_wary) in answers {
            kernel.handle_answer(from, answer(from, nonce, is_wary));
        }
        kernel.weigh_doubt();
        kernel.is_in_doubt()
    };
    let [with_bids, without] = [true, false].map(|it| [OWNER, 1, LIAR].map(|from| (from, it)));
    assert!(!stays_in_doubt(&[], &with_bids, true));
    assert!(stays_in_doubt(&[], &without[..2], true), "H6: too few");
    assert!(stays_in_doubt(&[], &without, false), "H6: given to an earlier process");
    // Three that have not entered leave a roster of six its quorum, if one of them lies.
    assert!(!stays_in_doubt(&[4, 5], &without, true));
    assert!(stays_in_doubt(&[4, 5], &[without[0], without[1], with_bids[2]], true), "H6");
}

#[test]
fn members_that_hold_a_bid_deny_its_roster_only_until_they_close() {
    let stays_in_doubt = |have_closed: bool| {
        let listed = grown(world::roster(0), &[4, 5]).into();
        let mut kernel = world::open(&listed, OWNER, Member::born(0, OWNER).disk.1.clone());
        let nonce = kernel.inquiry().unwrap().0;
        for from in [1, LIAR] {
            let (mut other, first) = (Member::voting(from, 4), answer(from, nonce, true));
            have_closed.then(|| other.kernel.close(world::roster(1).digest()));
            let denial = other.kernel.denial(OWNER, &first);
            [first].into_iter().chain(denial).for_each(|it| kernel.handle_answer(from, it));
        }
        kernel.weigh_doubt();
        kernel.is_in_doubt()
    };
    assert_eq!([false, true].map(stays_in_doubt), [false, true], "H6");
}

/// Whether `later` can have a certificate, if any f of its members lie. `bids` has what each has answered
/// under the first roster: whether it held a bid.
fn may_be_in_force_after(
    later: &Roster,
    said: [Option<Progress>; MEMBERS],
    bids: [Option<bool>; MEMBERS],
) -> bool {
    let mut faulty = (0..1u8 << MEMBERS).filter(|it| it.count_ones() as usize == later.faults());
    faulty.any(|faulty| {
        let has_quorum = |roster: &Roster, may_have: &dyn Fn(usize) -> bool| {
            let counts = |id: &NodeId| faulty >> id & 1 == 1 || may_have((*id) as usize);
            roster.voters().iter().filter(counts).count() >= roster.quorum()
        };
        let may_reach = |id: usize, step| said[id].is_none_or(|it| it >= step);
        let entered = Progress::entered(later.number());
        has_quorum(world::roster(0), &|id| bids[id] != Some(false))
            && has_quorum(world::roster(0), &|id| may_reach(id, Progress::closed(0)))
            && has_quorum(later, &|id| bids[id].is_none() && may_reach(id, entered))
    })
}

#[test]
fn no_mix_of_words_and_answers_ends_a_doubt_while_a_later_roster_can_be_in_force() {
    let words = [Progress::default(), Progress::closed(0), Progress::entered(1)];
    for added in [&[][..], &[4], &[4, 5]] {
        let later = grown(world::roster(0), added);
        let start =
            world::open(&later.clone().into(), OWNER, Member::born(0, OWNER).disk.1.clone());
        let mut ended_by_answers = 0;
        for mut mix in 0..3usize.pow(4) * 4usize.pow(later.slots() as u32 - 1) {
            let mut pick = |count: usize| {
                let picked = mix % count;
                mix /= count;
                picked
            };
            let (mut kernel, mut said, mut bids) = (start.fork(), [None; MEMBERS], [None; MEMBERS]);
            said[0] = Some(words[0]);
            for (word, member) in said.iter_mut().zip(later.listing().members.iter()).skip(1) {
                *word = words.get(pick(4)).copied();
                word.inspect(|progress| kernel.hear_progress(member.keys.signing, *progress));
            }
            let nonce = kernel.inquiry().unwrap().0;
            for (from, bid) in (0..4).zip(&mut bids) {
                *bid = [None, Some(false), Some(true)][pick(3)];
                bid.inspect(|it| kernel.handle_answer(from, answer(from, nonce, *it)));
            }
            kernel.weigh_doubt();
            if !kernel.is_in_doubt() {
                assert!(!may_be_in_force_after(&later, said, bids), "H6: after {said:?}, {bids:?}");
                ended_by_answers += usize::from(may_be_in_force(&later, said));
            }
        }
        assert!(ended_by_answers > 0);
    }
}
