//! R5: what a member does with a proof that an owner has signed two values for one seq.

use stillframe_kernel::lattice::{Equivocation, seq_of};
use stillframe_kernel::{Entrance, NoVouch, NodeId};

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
