//! R5: what a member does with a proof that an owner has signed two values for one seq.

use stillframe_kernel::lattice::{Equivocation, Published, seq_of};
use stillframe_kernel::members::Members;
use stillframe_kernel::{Entrance, Kernel, NoVouch, NodeId, Nonce};

use crate::hosts;
use crate::member::Member;
use crate::refusals::{ballot_for, liars_seal};
use crate::world::{self, FORGED, LIAR, OWNER, entry};

fn vouch(member: &mut Member, slot: NodeId) -> Result<(), NoVouch> {
    let round = member.kernel.round();
    let filled = world::filled(&[entry(slot, seq_of(round), 1)]);
    member.kernel.vouch(&world::cut(round, &filled, false), &filled)
}

#[test]
fn a_convicted_owner_gets_no_vouch_under_any_roster_but_its_seals_still_count() {
    let mut member = Member::voting(1, 7);
    assert_eq!(vouch(&mut member, LIAR), Ok(()));
    let [first, second] = [1, 2].map(|value| *world::held(&entry(LIAR, 8, value)).signed());
    assert!(member.kernel.convict(Equivocation(first, second)));
    assert_eq!(vouch(&mut member, LIAR), Err(NoVouch::Never));
    assert_eq!(member.kernel.renew(&liars_seal(5, 14)), Ok(()));
    assert!(member.kernel.join(liars_seal(8, 16)));

    member.kernel.grow_wary();
    let view = member.kernel.joined_view();
    let end = ballot_for(8, &view, Some(world::roster(1).digest()));
    member.enter(&Entrance::HandOver(world::hand_over(end, &view).unwrap()));
    member.flush();
    assert_eq!(vouch(&mut member, LIAR), Err(NoVouch::Never));
    assert_eq!(vouch(&mut member, OWNER), Ok(()));
}

#[test]
fn only_two_signed_values_for_one_seq_convict() {
    let first = world::held(&entry(OWNER, 8, 1));
    for (seq, value, convicts) in [(8, 2, true), (8, 1, false), (10, 2, false), (8, FORGED, false)]
    {
        let second = world::held(&entry(OWNER, seq, value));
        let mut kernel = Member::voting(1, 4).kernel;
        assert_eq!(kernel.convict_by(&first, &second).is_some(), convicts);
        assert_eq!(kernel.convict(Equivocation(*first.signed(), *second.signed())), convicts);
        assert_eq!(kernel.equivocations().len(), usize::from(convicts));
    }
}

/// G8.
#[test]
fn a_tag_tells_a_guest_just_the_marks_of_its_voter_and_only_if_the_nonce_asks() {
    let (mut voter, polls) =
        (hosts::Hosts::new().kernels.remove(1), hosts::start_guest(0).marks_polls());
    let sets = [None, Some(Members::default()), Some(Members::from_iter([LIAR]))];
    let fits = |voter: &Kernel, nonce| {
        let (voted, tags) = voter.witness().answer(&[(hosts::LIGHT, nonce)]).unwrap();
        sets.each_ref().map(|it| polls.check(nonce, it.as_ref(), (voted, &[1], &tags)) == [1])
    };
    assert_eq!(fits(&voter, polls.next_nonce()), [false, true, false]);
    let sign = |value: u8| {
        Published::sign(&hosts::ROSTER, world::keys(LIAR, 0), LIAR, 8, vec![value].into())
    };
    assert!(voter.convict(Equivocation(sign(1).signed_entry(), sign(2).signed_entry())));
    assert_eq!(fits(&voter, polls.next_nonce()), [false, false, true]);
    assert_eq!(fits(&voter, Nonce::default()), [true, false, false]);
}
