//! What a liar can send that no search does: forged signatures, tags and codings, and stray numbers.

use stillframe_kernel::crypto::{Digest, SecretKeys, Statement, encode};
use stillframe_kernel::lattice::{
    Ballot, Certificate, Cut, Entry, Height, Round, Seq, View, seq_of,
};
use stillframe_kernel::{
    Answer, Entrance, Filled, Freshness, Held, NoVote, NoVouch, NodeId, Quorate, Release, Sealed,
    Standing,
};

use crate::member::{Disk, Member};
use crate::world::{self, FORGED, LIAR, OWNER, entry};

pub fn view_of(entries: &[Entry]) -> View {
    let mut view = View::empty(4);
    entries.iter().for_each(|entry| _ = view.join(entry));
    view
}

pub fn ballot_for(round: Round, view: &View, successor: Option<Digest>) -> Ballot {
    Ballot::new(round, view.hash(), view.weight(), successor)
}

pub fn liars_seal(round: Round, seq: Seq) -> Sealed {
    let filled = world::filled(&[entry(LIAR, seq, 1)]);
    world::sealed(world::cut(round, &filled, false), &filled, &[1, 2, LIAR]).unwrap()
}

/// Into roster 1, with one entry of the liar's.
pub fn entrance() -> Entrance {
    let view = view_of(&[entry(LIAR, 14, 1)]);
    let ballot = ballot_for(5, &view, Some(world::roster(1).digest()));
    Entrance::HandOver(world::hand_over(ballot, &view).unwrap())
}

impl Member {
    /// It has ended R11, with the empty view of `round` for its snapshot.
    pub fn voting(slot: NodeId, round: Round) -> Self {
        let mut member = Self::born(0, slot);
        (0..4).for_each(|from| member.hear_from(from, Height::default(), &[], true));
        member.reach(round);
        assert_eq!(member.kernel.standing(), Standing::Voting);
        member
    }

    pub fn reach(&mut self, round: Round) {
        self.adopt(ballot_for(round, &View::empty(4), None), &View::empty(4));
        self.flush();
    }

    pub fn flush(&mut self) {
        self.take_effects().unwrap();
        self.sync();
        self.take_effects().unwrap();
    }

    pub fn hear_from(&mut self, from: NodeId, voted: Height, seals: &[&Sealed], counts: bool) {
        let (nonce, seals) = (self.nonce(), seals.iter().map(|it| it.id()).collect());
        let answer =
            Answer { nonce, voted, counts, is_wary: false, base: Height::default(), seals, tag: 0 };
        let voter = world::start(self.number(), from, Vec::new(), 0);
        self.kernel.handle_answer(from, voter.witness().forge_answer(self.slot, answer));
    }

    pub fn muster(&mut self) {
        [1, LIAR].into_iter().for_each(|from| self.hear_from(from, Height::default(), &[], false));
        assert!(self.kernel.muster());
        self.flush();
    }

    fn vouch(&mut self, round: Round, entry: Entry) -> Result<(), NoVouch> {
        let filled = world::filled(&[entry]);
        self.kernel.vouch(&world::cut(round, &filled, false), &filled)
    }
}

#[test]
fn a_cut_holds_only_even_seqs_of_its_own_range() {
    let mut member = Member::voting(OWNER, 9);
    for (round, seqs) in [(9, &[14, 16, 18, 20, 22][..]), (10, &[14, 16, 18, 20, 22, 24])] {
        let is_vouched = |seq: &Seq| member.vouch(round, entry(LIAR, *seq, 1)).is_ok();
        assert_eq!(Vec::from_iter((0..40).filter(is_vouched)), seqs);
    }
    let void = Entry { slot: LIAR, seq: 20, digest: Digest::VOID };
    assert_eq!(member.vouch(10, void), Err(NoVouch::Never));
}

#[test]
fn tiny_shards_cannot_pile_up() {
    let mut member = Member::voting(OWNER, 4);
    let mut values = (1..=90).flat_map(|one| (1..=90).map(move |other| (one, other)));
    assert!(values.any(|(one, other)| {
        let filled = world::filled(&[entry(1, 14, one), entry(LIAR, 14, other)]);
        member.flush();
        member.kernel.vouch(&world::cut(5, &filled, true), &filled) == Err(NoVouch::NotYet)
    }));
}

#[test]
fn a_cut_is_vouched_for_only_while_it_is_live() {
    let mut member = Member::voting(OWNER, 9);
    let is_vouched = |round: &Round| member.vouch(*round, entry(LIAR, 16, 1)).is_ok();
    assert_eq!(Vec::from_iter((6..=12).filter(is_vouched)), [8, 9, 10]);
}

#[test]
fn a_cut_from_before_the_roster_is_refused() {
    let mut member = Member::voting(OWNER, 4);
    member.enter(&entrance());
    member.flush();
    let first = world::roster(1).first_round();
    assert_eq!(member.vouch(first + 1, entry(LIAR, seq_of(first + 1), 1)), Ok(()));
    assert_eq!(member.vouch(first - 1, entry(LIAR, first + (1 << 30), 1)), Err(NoVouch::Never));
    let empty = world::filled(&[]);
    assert_eq!(
        member.kernel.vouch(&world::cut(first - 1, &empty, false), &empty),
        Err(NoVouch::Never)
    );
}

#[test]
fn a_cut_must_name_its_batch_and_its_coding_and_cannot_pose_as_renewed() {
    let mut member = Member::voting(OWNER, 4);
    let [filled, other] = [1, 2].map(|value| world::filled(&[entry(LIAR, 14, value)]));
    let (cut, rival) = (world::cut(5, &filled, true), world::cut(5, &other, true));
    let mut vouch = |cut| member.kernel.vouch(&cut, &filled);
    assert_eq!(vouch(Cut { root: rival.root, ..cut }), Err(NoVouch::Miscoded));
    assert_eq!(vouch(Cut { batch: rival.batch, ..cut }), Err(NoVouch::Never));
    assert_eq!(vouch(Cut { renewed: true, ..cut }), Err(NoVouch::Never));
    assert_eq!(vouch(cut), Ok(()));
    let bare = Filled::part_of(filled.batch().clone(), Vec::new()).unwrap();
    assert_eq!(member.kernel.vouch(&Cut { root: None, ..cut }, &bare), Err(NoVouch::Never));
}

#[test]
fn a_seal_is_voted_for_only_while_it_is_live() {
    let is_voted_for = |round: &Round| {
        let mut member = Member::voting(OWNER, round - 1);
        member.kernel.join(liars_seal(6, 14));
        member.kernel.vote().unwrap().weight > 0
    };
    assert_eq!(Vec::from_iter((5..12).filter(is_voted_for)), [6, 7, 8]);
}

#[test]
fn a_seal_is_renewed_only_in_the_round_after_its_last() {
    let sealed = liars_seal(5, 14);
    let is_renewed = |round: &Round| Member::voting(OWNER, round - 1).kernel.renew(&sealed).is_ok();
    assert_eq!(Vec::from_iter((5..12).filter(is_renewed)), [8]);
}

#[test]
fn a_seal_needs_a_true_quorum_and_its_own_whole_batch() {
    let (roster, sealed) = (world::roster(0), liars_seal(5, 14));
    let mut seal = world::seal(*sealed.warrant().cut().unwrap(), &[2, LIAR]);
    assert!(Quorate::check(roster, &seal).is_none());
    seal.vouchers.signers.insert(1);
    assert!(Quorate::check(roster, &seal).is_none());
    let quorate = Quorate::check(roster, sealed.seal()).unwrap();
    assert!(quorate.fill(roster, world::filled(&[entry(LIAR, 14, 2)])).is_none());
    let bare = Filled::part_of(sealed.filled().batch().clone(), Vec::new()).unwrap();
    assert!(quorate.fill(roster, bare.into()).is_none());
}

#[test]
fn one_forgery_among_good_entries_is_found() {
    let entries =
        [entry(OWNER, 14, FORGED), entry(1, 14, 1), entry(2, 14, 1)].map(|it| world::held(&it));
    Held::check_all(world::roster(0), &entries, &mut world::rng());
    assert_eq!(entries.map(|it| it.verdict()), [Some(false), Some(true), Some(true)]);
}

#[test]
fn a_certificate_needs_a_true_quorum_and_its_own_view_and_is_no_hand_over() {
    let (mut member, view) = (Member::voting(OWNER, 4), view_of(&[entry(LIAR, 14, 1)]));
    let good = world::certificate(ballot_for(5, &view, None), OWNER);
    let forged = Certificate { ballot: ballot_for(6, &view, None), ..good.clone() };
    assert!(member.kernel.check_certificate(world::NOW, &forged).is_none());
    let hand_over = ballot_for(5, &view, Some(world::roster(1).digest()));
    assert!(
        member
            .kernel
            .check_certificate(world::NOW, &world::certificate(hand_over, OWNER))
            .is_none()
    );
    assert!(!Certificate { ballot: hand_over, ..good.clone() }.is_hand_over_to(world::roster(1)));
    let (certified, rival) = (
        member.kernel.check_certificate(world::NOW, &good).unwrap(),
        view_of(&[entry(LIAR, 14, 2)]),
    );
    assert!(!member.kernel.adopt(world::NOW, &certified, &world::contents(&rival)));
    assert!(world::hand_over(hand_over, &rival).is_none());
    assert!(member.kernel.adopt(world::NOW, &certified, &world::contents(&view)));
}

#[test]
fn a_hand_over_seals_only_its_own_view() {
    let [view, rival] = [1, 2].map(|value| view_of(&[entry(LIAR, 14, value)]));
    let ballot = ballot_for(5, &view, Some(world::roster(1).digest()));
    assert!(world::sealed_hand_over(ballot, &view).is_some());
    assert!(world::sealed_hand_over(ballot, &rival).is_none());
}

#[test]
fn a_hand_over_is_stated_to_scans_before_it_is_synced() {
    let mut member = Member::voting(OWNER, 4);
    member.enter(&entrance());
    let round = world::roster(1).first_round() + 1;
    assert_eq!(member.stated(), Some(Height { round, weight: 14 }));
}

#[test]
fn a_change_needs_the_operators_signature() {
    let change = world::roster(0).propose(Vec::new()).sign(&SecretKeys::from_seed(&[1; 32]));
    assert!(world::roster(0).follow(&[change]).is_err());
}

#[test]
fn a_tag_counts_only_for_its_voter_nonce_and_height() {
    let mut scans = Freshness::new(Member::voting(OWNER, 4).kernel.witness().clone());
    let (earlier, nonce, voted) = (
        scans.begin_poll(world::NOW, &mut world::rng()),
        scans.begin_poll(world::NOW, &mut world::rng()),
        Height { round: 4, weight: 0 },
    );
    let tag = |slot, nonce| {
        Member::voting(slot, 4).kernel.witness().answer(&[(OWNER, nonce)]).unwrap().1[0]
    };
    let (one, two) = (tag(1, nonce), tag(2, nonce));
    assert_eq!(scans.take_tags(nonce, voted, &[1, 2], &[one, one]), [1]);
    assert!(scans.take_tags(nonce, voted, &[1, 2], &[one]).is_empty());
    assert!(scans.take_tags(nonce, voted, &[2, 2, 1], &[one]).is_empty());
    assert!(scans.take_tags(nonce, voted, &[2], &[tag(2, earlier)]).is_empty());
    assert!(scans.take_tags(nonce, Height::default(), &[2], &[two]).is_empty());
    let own = Member::voting(OWNER, 4).kernel.witness().answer(&[(2, nonce)]).unwrap().1;
    assert!(scans.take_tags(nonce, voted, &[2], &own).is_empty());
    assert_eq!(scans.take_tags(nonce, voted, &[1, 2], &[one ^ two]), [1, 2]);
}

#[test]
fn a_poll_serves_no_later_scan() {
    let mut scans = Freshness::new(Member::voting(OWNER, 4).kernel.witness().clone());
    scans.handle_scan(1);
    let nonce = scans.begin_poll(world::NOW, &mut world::rng());
    scans.handle_scan(2);
    for slot in 1..4 {
        let (voted, tags) =
            Member::voting(slot, 4).kernel.witness().answer(&[(OWNER, nonce)]).unwrap();
        scans.take_tags(nonce, voted, &[slot], &tags);
    }
    assert!(matches!(scans.release(), Some(Release::Served { scans, .. }) if scans == [1]));
}

#[test]
fn an_answer_to_an_earlier_life_is_ignored() {
    let mut member = Member::born(0, OWNER).restart_on(Disk::default());
    for slot in 1..4 {
        let answer = Member::voting(slot, 4).kernel.answer(OWNER, Member::born(0, OWNER).nonce());
        member.kernel.handle_answer(slot, answer.unwrap());
    }
    assert_eq!(member.kernel.horizon_from(), None);
}

#[test]
fn a_vote_that_the_disk_does_not_remember_ends_a_muster() {
    let mut member = Member::born(0, OWNER);
    member.muster();
    member.kernel.check_certificate(
        world::NOW,
        &world::certificate(ballot_for(1, &View::empty(4), None), 1),
    );
    assert_eq!((member.kernel.standing(), member.stated()), (Standing::Blank, None));
}

#[test]
fn a_liar_cannot_bind_a_muster_to_a_seal_beyond_its_life() {
    let (mut member, sealed) = (Member::born(0, OWNER), liars_seal(5, 14));
    member.reach(7);
    member.kernel.join(sealed.clone());
    member.hear_from(1, Height::default(), &[], false);
    member.hear_from(
        LIAR,
        Height { round: 8, weight: stillframe_kernel::lattice::WEIGHT_MAX },
        &[&sealed],
        false,
    );
    assert!(member.kernel.muster());
    assert_eq!(member.kernel.vote(), Err(NoVote::Bound));
    member.reach(8);
    assert!(member.kernel.vote().is_ok());
}

/// R12: its own disk may have forgotten that vote, and a scan must still wait for it.
#[test]
fn a_member_that_has_mustered_states_the_highest_vote_that_it_heard_of() {
    let (mut member, sealed) = (Member::born(0, OWNER), liars_seal(8, 14));
    let voted = Height { round: 8, weight: 14 };
    member.reach(7);
    member.kernel.join(sealed.clone());
    member.hear_from(1, Height::default(), &[], false);
    member.hear_from(2, voted, &[&sealed], false);
    assert!(member.kernel.muster());
    member.flush();
    assert_eq!(member.kernel.witness().stated(), Some(voted.into()));
}

impl Member {
    /// It is shown a coded seal of `cut_round`, and then a certificate of `round` that covers that.
    fn take_in_coded(&mut self, cut_round: Round, round: Round) {
        let entry = entry(LIAR, 14, 1);
        let (filled, view) = (world::filled(&[entry]), view_of(&[entry]));
        let cut = world::cut(cut_round, &filled, true);
        assert!(self.kernel.join(world::sealed(cut, &filled, &[1, 2, LIAR]).unwrap()));
        self.adopt(ballot_for(round, &view, None), &view);
    }

    fn rests_on_shards(mut self) -> bool {
        self.kernel.save_state();
        self.flush();
        self.restart_on(self.disk.clone()).kernel.wanted_shards().is_some()
    }
}

/// A checkpoint that drops its shards need not cover a view that was certified later.
#[test]
fn a_batch_that_was_not_certified_while_live_is_stored_whole() {
    let rests_on_shards = |round: &Round| {
        let mut member = Member::voting(OWNER, 4);
        member.take_in_coded(5, *round);
        member.rests_on_shards()
    };
    assert_eq!(Vec::from_iter((5..10).filter(rests_on_shards)), [5, 6, 7]);
}

/// The snapshot stands in for the shards that an earlier life lost.
#[test]
fn a_member_that_enters_a_roster_is_no_readier_than_its_disk() {
    let mut blank = Member::voting(OWNER, 4).restart_on(Disk::default());
    (1..4).for_each(|from| blank.hear_from(from, Height::default(), &[], true));
    for (mut member, saved) in
        [(blank, Standing::Blank), (Member::voting(OWNER, 4), Standing::Voting)]
    {
        member.enter(&entrance());
        assert_eq!(member.kernel.saved_standing(), saved);
        member.flush();
        assert_eq!(member.kernel.saved_standing(), Standing::Voting);
    }
}

#[test]
fn r11_ends_with_a_whole_snapshot_on_disk() {
    let mut member = Member::born(0, OWNER).restart_on(Disk::default());
    member.kernel.save_state();
    (1..4).for_each(|from| member.hear_from(from, Height::default(), &[], true));
    member.take_in_coded(5, 5);
    assert!(member.kernel.may_vote() && !member.rests_on_shards());
}

/// Its snapshot is the empty view of round 4, and it voted in `round` for one entry, at that seq.
fn upgraded(round: Round) -> (Member, Entry) {
    let (roster, entry) = (world::roster(0), entry(LIAR, round, 1));
    let batch = world::filled(&[entry]).batch().id();
    let vouchers =
        world::sum(roster, Statement::Format2Vouch(batch, None).topic(roster), &[1, 2, LIAR]);
    let name = (batch, vec![(round, vec![1_u8 << LIAR])], None::<u8>);
    let seals = vec![((name, vouchers, None::<u8>), Some(vec![entry]))];
    let empty = |round| world::certificate(ballot_for(round, &View::empty(4), None), OWNER);
    let (none, voted) = (Vec::<u8>::new(), Height { round, weight: round.into() });
    let state = (vec![vec![1_u8]], true, voted, empty(round - 1), empty(4), &none, &none, seals);
    let checkpoint = encode(&(3_u8, state, &none));
    let mut member = Member::born(0, OWNER).restart_on(Disk(0, vec![checkpoint]));
    member.muster();
    (member, entry)
}

#[test]
fn a_lock_of_disk_format_2_holds_across_restarts_and_never_lapses() {
    let (member, entry) = upgraded(5);
    let mut member = member.restart_on(member.disk.clone());
    member.muster();
    member.reach(20);
    assert_eq!(member.kernel.vote(), Ok(ballot_for(21, &view_of(&[entry]), None)));
}

/// Seq 10 was sealed under format 2, and a cut of round 5 may hold a rival of it.
#[test]
fn a_voter_of_disk_format_2_signs_nothing_below_its_last_vote() {
    let (mut member, _) = upgraded(10);
    assert_eq!(member.kernel.vote(), Err(NoVote::NotYet));
    assert_eq!(member.vouch(5, entry(LIAR, 10, 2)), Err(NoVouch::NotYet));
    member.reach(9);
    assert_eq!(member.vouch(8, entry(LIAR, 10, 2)), Err(NoVouch::Never));
    assert_eq!(member.vouch(8, entry(LIAR, 12, 2)), Ok(()));
}
