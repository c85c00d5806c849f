//! A store that is a copy does not muster (R12).

use stillframe_kernel::lattice::Height;
use stillframe_kernel::{Kernel, Standing};

use crate::member::Member;
use crate::refusals::entrance;
use crate::world::{LIAR, OWNER};

impl Member {
    fn restart_with(&self, record: Vec<u8>) -> Self {
        let mut disk = self.disk.clone();
        disk.1.push(record);
        self.restart_on(disk)
    }

    fn saved_and_restarted(mut self) -> Self {
        self.kernel.save_state();
        self.flush();
        self.restart_on(self.disk.clone())
    }

    fn hear_from_the_rest(&mut self, do_they_vote: bool) {
        for from in [1, 2, LIAR] {
            self.hear_from(from, Height::default(), &[], do_they_vote);
        }
    }

    fn can_muster(&self) -> bool {
        let mut member = self.clone();
        member.hear_from_the_rest(false);
        member.kernel.muster()
    }
}

fn copy() -> Member {
    Member::voting(OWNER, 4).restart_with(Kernel::copied_record())
}

#[test]
fn a_copy_musters_only_on_the_operators_word() {
    assert!(!copy().can_muster());
    assert!(!copy().saved_and_restarted().can_muster());
    let trusted = copy().saved_and_restarted().restart_with(Kernel::trusted_record());
    assert!(trusted.can_muster());
    assert!(!trusted.restart_with(Kernel::copied_record()).can_muster());
    assert!(trusted.saved_and_restarted().can_muster());
}

#[test]
fn a_copy_stays_one_under_the_next_roster() {
    let mut member = copy();
    member.enter(&entrance());
    assert!(!member.can_muster());
    assert!(!member.saved_and_restarted().can_muster());
}

#[test]
fn a_copy_that_has_caught_up_is_sound() {
    let mut member = copy();
    member.hear_from_the_rest(true);
    member.reach(8);
    assert_eq!(member.kernel.standing(), Standing::Voting);
    assert!(member.saved_and_restarted().can_muster());
}

#[test]
fn a_member_has_recovered_only_once_its_disk_says_so() {
    let (mut member, view) = (copy(), crate::refusals::view_of(&[]));
    member.hear_from_the_rest(true);
    member.adopt(crate::refusals::ballot_for(8, &view, None), &view);
    assert_eq!(
        (member.kernel.standing(), member.kernel.has_recovered()),
        (Standing::Voting, false)
    );
    member.flush();
    assert!(member.kernel.has_recovered());
}
