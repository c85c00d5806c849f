//! A roster runs out of seqs, and then of rounds.

use stillframe_kernel::lattice::{Round, View, seq_of};
use stillframe_kernel::roster::number_at;
use stillframe_kernel::{NoVote, NoVouch};

use crate::member::Member;
use crate::world::{self, LIAR, OWNER, entry};

const LAST_WITH_A_SEQ: Round = (1 << 35) - 3;
const LAST: Round = (1 << 36) - 1;

#[test]
fn no_seq_of_the_next_roster_is_signed() {
    let mut member = Member::voting(OWNER, LAST_WITH_A_SEQ - 1);
    member.kernel.handle_update(1, vec![1].into());
    let void = member.kernel.sign_update(world::NOW).unwrap().entry().seq + 1;
    assert_eq!((number_at(void), number_at(void + 1)), (0, 1));
    member.reach(LAST_WITH_A_SEQ);
    assert!(member.kernel.sign_update(world::NOW).is_none());
}

#[test]
fn nor_vouched_for() {
    let mut member = Member::voting(OWNER, LAST_WITH_A_SEQ);
    let mut vouch = |signed_in| {
        let filled = world::filled(&[entry(LIAR, seq_of(signed_in), 1)]);
        member.kernel.vouch(&world::cut(LAST_WITH_A_SEQ + 1, &filled, false), &filled)
    };
    assert_eq!(vouch(LAST_WITH_A_SEQ), Ok(()));
    assert_eq!(vouch(LAST_WITH_A_SEQ + 1), Err(NoVouch::Never));
}

#[test]
fn the_last_round_makes_only_a_hand_over() {
    let (mut member, empty) = (Member::voting(OWNER, LAST - 2), View::empty(4));
    let ballot = member.kernel.vote().unwrap();
    member.adopt(ballot, &empty);
    assert_eq!(member.kernel.vote(), Err(NoVote::NotYet));
    member.kernel.grow_wary();
    assert!(member.kernel.may_commit());
    member.kernel.close(world::roster(1).digest());
    let ballot = member.kernel.vote().unwrap();
    assert!(ballot.round == LAST && world::hand_over(ballot, &empty).is_some());
}
