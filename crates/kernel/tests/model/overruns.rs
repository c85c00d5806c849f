//! H12: a member has served roster 0 in a quorum of restored disks, which no search has, and enters roster 1.

use stillframe_kernel::lattice::{Ballot, Certificate, Entry, Height, Round, View, seq_of};
use stillframe_kernel::{Effect, Entrance, Freshness, HandOver, Standing, Subject};

use crate::member::Member;
use crate::refusals::{ballot_for, entrance, view_of};
use crate::world::{self, LIAR, OWNER, entry};

/// Counted from the first of roster 1.
fn round(count: Round) -> Round {
    world::roster(1).first_round() + count
}

/// The view that [`entrance`] hands over, with `more`.
fn view_with(more: &[Entry]) -> View {
    view_of(&[&[entry(LIAR, 14, 1)], more].concat())
}

fn ballot(count: Round, view: &View) -> Ballot {
    ballot_for(round(count), view, None).under(world::roster(1))
}

fn both_entrances() -> [Entrance; 2] {
    [entrance(), Entrance::Certificate(world::certificate(ballot(1, &view_with(&[])), OWNER))]
}

impl Member {
    /// Has the other three answer a poll. Says whether the snapshot is fresh for it.
    pub fn poll(&mut self, voted: Height) -> bool {
        let mut scans = Freshness::new(self.kernel.witness().clone());
        let nonce = scans.begin_poll(world::NOW, &mut world::rng());
        for slot in 1..4 {
            let tag = world::start(1, slot, Vec::new(), 0).witness().forge_tag(OWNER, nonce, voted);
            assert_eq!(scans.take_tags(nonce, voted, &[slot], &[tag]), [slot]);
        }
        let is_fresh = scans.release().is_some();
        self.kernel.advance_recovery();
        is_fresh
    }

    /// [`Member::flush`] fails at the alert, which a hand-over may have raised already.
    fn flush_despite_alert(&mut self) {
        for _ in 0..2 {
            self.take_effects().inspect_err(|it| assert!(it.starts_with("H12"), "{it}")).ok();
            self.sync();
        }
    }

    fn sign(&mut self, value: u8) -> Option<Entry> {
        self.kernel.handle_update(value.into(), vec![value].into());
        self.kernel.sign_update(world::NOW).map(|held| *held.entry())
    }
}

#[test]
fn an_old_certificate_draws_no_second_value_for_a_seq() {
    let (old, new) = (view_with(&[]), view_with(&[entry(OWNER, seq_of(round(2)), 9)]));
    for entrance in both_entrances() {
        let mut member = Member::voting(OWNER, 4);
        member.enter(&entrance);
        member.adopt(ballot(1, &old), &old);
        assert_eq!((member.kernel.round(), member.sign(1)), (round(2), None));
        member.flush();

        member.adopt(ballot(2, &new), &new);
        assert_eq!(member.kernel.served_past_end(), Some(0));
        assert_ne!(member.kernel.standing(), Standing::Voting);
    }
}

#[test]
fn a_value_that_has_waited_since_before_a_standbys_is_dropped() {
    let mut member = Member::voting(OWNER, 4);
    member.kernel.handle_update(1, vec![1].into());
    member.enter(&entrance());
    let view = view_with(&[entry(OWNER, seq_of(round(2)), 9)]);
    member.adopt(ballot(2, &view), &view);
    assert_eq!(member.kernel.waiting_bytes(), None);
    let mut effects = std::iter::from_fn(|| member.kernel.poll_effect());
    assert!(effects.any(|it| matches!(it, Effect::Displaced { .. })));
}

#[test]
fn the_first_poll_gives_the_floor_of_a_member_that_votes_at_once() {
    let (mut member, view) = (Member::voting(OWNER, 4), view_with(&[]));
    member.enter(&entrance());
    for count in 1..=3 {
        member.adopt(ballot(count, &view), &view);
        assert_eq!(member.poll(ballot(2, &view).height()), count >= 2);
        assert_eq!(member.sign(count as u8).is_some(), count == 3);
        assert_eq!(member.kernel.standing(), Standing::Voting);
    }
}

#[test]
fn a_member_that_misses_a_round_before_that_poll_catches_up_and_still_votes() {
    let (mut member, view) = (Member::voting(OWNER, 4), view_with(&[]));
    member.enter(&entrance());
    member.adopt(ballot(2, &view), &view);
    assert_eq!(
        (member.kernel.standing(), member.kernel.served_past_end()),
        (Standing::Mustered, None)
    );
}

#[test]
fn and_it_counts_among_the_f_again() {
    let (mut member, view) = (Member::voting(OWNER, 4), view_with(&[]));
    let later = std::time::Duration::from_secs(60);
    member.kernel.advance_settling(world::NOW);
    // This successor has the same voters, so the change itself takes no wait.
    let [same, ..] = world::rivals();
    let end = world::certificate(ballot_for(5, &view, Some(same.digest())), OWNER);
    let end = Entrance::HandOver(HandOver::check(&same, end, world::contents(&view)).unwrap());
    member.kernel = member.kernel.succeed(same.clone(), &end, member.nonce());
    assert!(member.kernel.has_settled(later));
    let ballot = ballot_for(round(2), &view, None).under(&same);
    let votes = world::sum(&same, Subject::Ballot(ballot).topic(&same), &[1, 2, 3]);
    let second = member.kernel.check_certificate(world::NOW, &Certificate { ballot, votes });
    assert!(member.kernel.adopt(world::NOW, &second.unwrap(), &world::contents(&view)));
    assert!(!member.kernel.has_settled(later));
}

#[test]
fn the_owner_of_a_lost_update_finds_out_whatever_the_slot_holds_instead() {
    let instead = [None, Some(12), Some(14), Some(16), Some(seq_of(round(1)))];
    for (seq, entrance) in instead.into_iter().flat_map(|seq| both_entrances().map(|it| (seq, it)))
    {
        let mut member = Member::voting(OWNER, 4);
        let lost = view_of(&[member.sign(1).unwrap()]);
        member.adopt(ballot_for(5, &lost, None), &lost);
        member.enter(&entrance);
        match entrance {
            Entrance::HandOver(_) => member.flush_despite_alert(),
            Entrance::Certificate(_) => member.flush(),
        }
        let view = view_with(&Vec::from_iter(seq.map(|seq| entry(OWNER, seq, 9))));
        member.adopt(ballot(1, &view), &view);
        assert_eq!(member.kernel.served_past_end(), Some(0), "{seq:?}");
    }
}

#[test]
fn a_lost_view_shows_after_a_restart_too() {
    let (mut member, lost) = (Member::voting(OWNER, 4), view_of(&[entry(1, 14, 1)]));
    member.adopt(ballot_for(5, &lost, None), &lost);
    member.enter(&both_entrances()[1]);
    member.flush();
    let (mut member, view) = (member.restart_on(member.disk.clone()), view_with(&[]));
    member.adopt(ballot(9, &view), &view);
    assert_eq!(member.kernel.served_past_end(), Some(0));
}

#[test]
fn a_vote_that_the_process_did_not_cast_shows_it() {
    let mut member = Member::voting(1, 4);
    member.enter(&entrance());
    assert_eq!((member.kernel.served_past_end(), member.kernel.may_vote()), (Some(0), false));

    let mut member = Member::voting(OWNER, 4);
    member.enter(&entrance());
    member
        .kernel
        .check_certificate(world::NOW, &world::certificate(ballot(2, &view_with(&[])), LIAR))
        .unwrap();
    assert_eq!((member.kernel.served_past_end(), member.kernel.may_vote()), (Some(0), false));
}

/// An earlier life may have voted in the round that follows.
#[test]
fn a_member_that_is_fed_every_round_settles_again_four_rounds_after_its_first_poll() {
    let (mut member, view) = (Member::voting(OWNER, 4), view_with(&[]));
    let now = std::time::Duration::from_secs(60);
    member.kernel.advance_settling(world::NOW);
    member.enter(&entrance());
    for count in 1..=13 {
        assert!(!member.kernel.has_settled(now * 2), "R17: it has not waited for round {count}");
        member.adopt(ballot(count, &view), &view);
        assert!(count != 9 || member.poll(ballot(9, &view).height()));
        member.kernel.advance_settling(now);
    }
    assert_eq!([now, now * 2].map(|at| member.kernel.has_settled(at)), [false, true]);
}

/// It has saved `view` as that of `round`, and has been restarted since.
fn restarted_after(round: Round, view: &View) -> Member {
    let mut member = Member::voting(OWNER, 4);
    member.adopt(ballot_for(round, view, None), view);
    member.kernel.save_state();
    member.flush();
    member.restart_on(member.disk.clone())
}

#[test]
fn a_hand_over_shows_a_lost_view_that_later_values_would_cover() {
    let mut member = restarted_after(5, &view_of(&[entry(1, 12, 1)]));
    member.enter(&entrance());
    assert_eq!(member.kernel.served_past_end(), Some(0));
}

#[test]
fn so_it_does_rounds_that_changed_nothing_even_without_its_values() {
    let Entrance::HandOver(end) = entrance() else { unreachable!() };
    for (round, found) in [(5, None), (6, Some(0))] {
        let [mut told, mut entered] = [(); 2].map(|()| restarted_after(round, &View::empty(4)));
        told.kernel.hear_of_hand_over(world::roster(1), end.certificate());
        told.enter(&both_entrances()[1]);
        entered.enter(&entrance());
        assert_eq!([told, entered].map(|it| it.kernel.served_past_end()), [found; 2]);
    }
}

#[test]
fn a_member_that_missed_the_hand_over_compares_with_its_true_view_later() {
    let Entrance::HandOver(end) = entrance() else { unreachable!() };
    let unsigned = Certificate {
        ballot: Ballot { round: 1, ..end.certificate().ballot },
        ..end.certificate().clone()
    };
    for (view, found) in
        [(view_of(&[entry(1, 12, 1)]), Some(0)), (view_of(&[entry(LIAR, 12, 1)]), None)]
    {
        let mut member = restarted_after(5, &view);
        member.enter(&both_entrances()[1]);
        let kernel = &mut member.kernel;
        kernel.compare_with_end(&unsigned, None);
        kernel.compare_with_end(end.certificate(), Some(&View::empty(4)));
        assert_eq!((kernel.unseen_end(), kernel.served_past_end()), (Some(0), None));
        kernel.compare_with_end(end.certificate(), Some(&view_with(&[])));
        assert_eq!((kernel.unseen_end(), kernel.served_past_end()), (None, found));
    }
}

/// The view is lower than the hand-over, and all who kept the view of that have restarted since.
#[test]
#[should_panic(expected = "H12: it raised no alert")]
fn known_issue_a_restart_and_a_later_value_hide_an_ended_rosters_service() {
    let Entrance::HandOver(end) = entrance() else { unreachable!() };
    let mut member = restarted_after(5, &view_of(&[entry(1, 12, 1)]));
    member.kernel.hear_of_hand_over(world::roster(1), end.certificate());
    member.enter(&both_entrances()[1]);
    let view = view_with(&[entry(1, seq_of(round(1)), 9)]);
    member.adopt(ballot(9, &view), &view);
    assert_eq!(member.kernel.served_past_end(), Some(0), "H12: it raised no alert");
}

#[test]
fn a_lost_view_shows_after_a_hand_over_and_a_restart_too() {
    let (mut member, lost) = (Member::voting(OWNER, 4), view_of(&[entry(1, 14, 1)]));
    member.adopt(ballot_for(5, &lost, None), &lost);
    member.enter(&entrance());
    member.flush_despite_alert();
    let (mut member, view) = (member.restart_on(member.disk.clone()), view_with(&[]));
    member.adopt(ballot(9, &view), &view);
    assert_eq!(member.kernel.served_past_end(), Some(0));
}
