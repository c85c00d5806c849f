//! R16, H8: what a disk gives for a restart, and what a restart makes of that.

use std::sync::Arc;

use stillframe_kernel::crypto::{Digest, SecretKeys};
use stillframe_kernel::lattice::{Certificate, Entry, Round, View};
use stillframe_kernel::roster::{Edit, lost_edits};
use stillframe_kernel::{
    Entrance, Filled, Freshness, Kernel, Nonce, Quorate, Salvage, Snapshot, Storage,
};
use stillframe_kernel::{RestartError, restart_edit, restart_record};

use crate::member::Member;
use crate::refusals::{ballot_for, view_of};
use crate::world::{self, LIAR, OWNER, entry};

impl Member {
    /// Vouches for `entry` alone, and votes with its seal.
    fn vote_for(&mut self, entry: Entry, is_coded: bool) {
        let filled = world::filled(&[entry]);
        let cut = world::cut(self.kernel.round(), &filled, is_coded);
        self.kernel.vouch(&cut, &filled).unwrap();
        assert!(self.kernel.join(world::sealed(cut, &filled, &[1, 2, LIAR]).unwrap()));
        self.kernel.vote().unwrap();
        self.flush();
    }

    /// The same, and the round ends.
    fn certify(&mut self, entry: Entry, is_coded: bool) {
        self.vote_for(entry, is_coded);
        self.adopt(self.last_vote.unwrap(), &self.kernel.joined_view());
    }

    fn restarted(&mut self) -> Self {
        self.flush();
        self.restart_on(self.disk.clone())
    }

    /// As the operator reads it from a file.
    pub fn saved(&self) -> Salvage {
        let held = self.kernel.salvage().needed();
        let snapshot = held.newest().unwrap_or(self.kernel.snapshot());
        let beyond = held.encode_beyond(snapshot);
        Salvage::decode(world::roster(1), snapshot.clone(), beyond.as_deref()).unwrap()
    }
}

#[track_caller]
fn assert_gives(salvage: &Salvage, round: Round, entries: &[Entry]) {
    let (got, expected) = (salvage.contents(world::roster(1)), world::contents(&view_of(entries)));
    assert_eq!((got.view(), got.values()), (expected.view(), expected.values()));
    assert_eq!(salvage.certified().map(|it| it.round()), Some(round));
}

fn by_certificate(view: &View) -> Entrance {
    let ballot = ballot_for(world::roster(1).first_round() + 9, view, None);
    Entrance::Certificate(world::certificate(ballot.under(world::roster(1)), OWNER))
}

#[test]
fn the_last_vote_is_salvaged_from_each_survivor() {
    let entries = [entry(OWNER, 14, 1), entry(LIAR, 14, 2)];
    let mut all = Salvage::default();
    for (slot, entry) in (1..).zip(entries) {
        let mut member = Member::voting(slot, 4);
        member.vote_for(entry, false);
        let saved = member.restarted().saved();
        assert_gives(&saved, 4, &[entry]);
        all.extend(&saved);
    }
    assert_gives(&all, 4, &entries);
}

#[test]
fn a_batch_that_cannot_be_decoded_hides_nothing_else() {
    let (after, last) = (entry(OWNER, 18, 3), entry(2, 20, 4));
    let mut member = Member::voting(1, 4);
    member.certify(entry(LIAR, 14, 1), false);
    member.certify(entry(OWNER, 14, 1), false);
    member.certify(entry(LIAR, 16, 2), true);
    member.certify(after, false);
    member.vote_for(last, false);
    let mut member = member.restarted();
    assert!(member.kernel.is_rebuilding());
    let whole = [entry(LIAR, 14, 1), after, last];
    assert_gives(&member.saved(), 6, &whole);

    member.kernel.distrust_disk();
    assert_gives(&member.restarted().saved(), 6, &whole);
}

#[test]
fn what_has_been_decoded_is_salvaged_while_the_lock_has_not() {
    let (first, second) = (entry(LIAR, 14, 1), entry(OWNER, 16, 2));
    let [mut member, mut peer] = [1, 2].map(|slot| Member::voting(slot, 4));
    [&mut member, &mut peer].into_iter().for_each(|it| it.certify(first, true));
    member.vote_for(second, true);
    let mut member = member.restarted();
    assert_gives(&member.saved(), 4, &[]);
    [member.clone(), peer].iter().for_each(|it| member.take_shard_from(it));
    assert!(member.kernel.is_rebuilding());
    assert_gives(&member.saved(), 5, &[first]);
}

#[test]
fn shards_outlast_their_roster_and_are_decoded_from_several_salvages() {
    let entries = [entry(LIAR, 14, 1), entry(2, 16, 1), entry(2, 18, 2)];
    let mut all = Salvage::default();
    for slot in [OWNER, 1] {
        let mut member = Member::voting(slot, 4);
        member.certify(entries[0], true);
        member.certify(entries[1], true);
        member.vote_for(entries[2], true);
        let mut member = member.restarted();
        member.enter(&by_certificate(&view_of(&[])));
        let saved = member.restarted().saved();
        assert_gives(&saved.decoded(world::roster(1)), 4, &[]);
        all.extend(&saved);
    }
    assert_gives(&all.decoded(world::roster(1)), 4, &[entries[0], entries[2]]);
}

#[test]
fn no_restart_begins_on_a_disk_that_would_add_to_it() {
    for is_coded in [false, true] {
        let [mut member, mut peer] = [1, 2].map(|slot| Member::voting(slot, 4));
        let early = member.saved();
        for it in [&mut member, &mut peer] {
            it.vote_for(entry(LIAR, 14, 1), is_coded);
        }
        let (own, peers) = (member.restarted().saved(), peer.restarted().saved());
        let refusal = |from: &Salvage| {
            let change = world::roster(0).propose(vec![restart_edit(world::roster(0), from)]);
            let signed = change.sign(&SecretKeys::from_seed(&[0; 32]));
            let roster = Arc::new(world::roster(0).follow(&[signed]).unwrap());
            restart_record(
                &roster,
                roster.keys(1).unwrap(),
                from,
                (member.disk.1.clone(), Vec::new()),
                None,
            )
            .err()
        };
        let later = || RestartError::Later([LIAR].into_iter().collect());
        assert_eq!(refusal(&early), Some(later()));
        assert_eq!(refusal(&peers), is_coded.then(later));
        assert_eq!(refusal(&own), None);
        assert_eq!(own.lost(world::roster(0)).contains(LIAR), is_coded);
    }
}

#[test]
fn a_second_restart_keeps_the_mark_although_a_value_between_turns_up() {
    let mut member = Member::voting(1, 4);
    member.certify(entry(LIAR, 14, 1), false);
    let (early, marked) = (member.saved(), [LIAR].into_iter().collect());
    let edits = [vec![restart_edit(world::roster(0), &early)], lost_edits(&marked)].concat();
    let signed = world::roster(0).propose(edits).sign(&SecretKeys::from_seed(&[0; 32]));
    let roster = world::roster(0).follow(&[signed]).unwrap();
    let mut begun = Snapshot::clone(early.newest().unwrap());
    begun.certificate = Certificate::restart(&roster).unwrap();

    member.certify(entry(LIAR, 16, 2), false);
    let mut all = member.saved();
    all.extend(&Arc::new(begun).into());
    assert_eq!((all.contents(&roster).view().seq(LIAR), all.lost_values(&roster)), (16, marked));
}

#[test]
fn two_values_for_one_seq_are_both_decoded() {
    let rivals = [entry(LIAR, 14, 1), entry(LIAR, 14, 2)];
    let mut all = Salvage::default();
    for slot in [OWNER, 1] {
        let mut member = Member::voting(slot, 4);
        member.certify(rivals[0], true);
        member.vote_for(rivals[1], true);
        all.extend(&member.restarted().saved());
    }
    assert_gives(&all.decoded(world::roster(1)), 4, &rivals);
}

#[test]
fn a_voucher_that_never_voted_gives_its_shard() {
    let written = entry(LIAR, 14, 1);
    let [mut voter, mut voucher] = [1, 2].map(|slot| Member::voting(slot, 4));
    voter.vote_for(written, true);
    let filled = world::filled(&[written]);
    voucher.kernel.vouch(&world::cut(5, &filled, true), &filled).unwrap();
    let (voter, restarted) = (voter.restarted().saved(), voucher.restarted());
    let mut entered = restarted.clone();
    entered.enter(&by_certificate(&view_of(&[])));
    for member in [voucher, restarted, entered.restarted()] {
        let mut all = member.saved();
        all.extend(&voter);
        assert_gives(&all.decoded(world::roster(1)), 4, &[written]);
    }
}

#[test]
fn a_hand_over_is_salvaged_with_the_last_certified_view() {
    let entries = [entry(LIAR, 14, 1), entry(OWNER, 16, 2)];
    let mut member = Member::voting(1, 4);
    member.certify(entries[0], true);
    member.kernel.grow_wary();
    let view = view_of(&entries);
    let ballot = ballot_for(6, &view, Some(world::roster(1).digest()));
    member.enter(&Entrance::HandOver(world::hand_over(ballot, &view).unwrap()));
    for saved in [member.saved(), member.restarted().saved()] {
        assert_gives(&saved, 5, &entries);
        assert_eq!(saved.in_force(), 1);
    }
}

#[test]
fn a_second_hand_over_is_salvaged_until_a_view_covers_it() {
    let (roster, entries) = (world::roster(1), [entry(OWNER, 14, 1), entry(LIAR, 14, 2)]);
    let (first, second, round) = (view_of(&entries[..1]), view_of(&entries), roster.first_round());
    let ending = |view| ballot_for(5, view, Some(roster.digest()));
    let mut member = Member::voting(1, 4);
    member.kernel.grow_wary();
    member.enter(&Entrance::HandOver(world::hand_over(ending(&first), &first).unwrap()));
    member.adopt(ballot_for(round + 1, &first, None).under(roster), &first);
    assert!(member.kernel.join(world::sealed_hand_over(ending(&second), &second).unwrap()));
    let ballot = member.kernel.vote().unwrap();
    for saved in [member.saved(), member.restarted().saved()] {
        assert_gives(&saved, round + 1, &entries);
    }

    let saved = member.saved();
    member.adopt(ballot, &second);
    assert!(saved.beyond(member.kernel.snapshot()).is_empty());
}

#[test]
fn a_liars_hand_over_without_its_values_hides_no_seal() {
    let (written, mut honest, mut liar) =
        (entry(OWNER, 14, 1), Member::voting(1, 4), Member::voting(LIAR, 4));
    honest.vote_for(written, false);
    let view = view_of(&[written]);
    let ballot = ballot_for(5, &view, Some(world::roster(1).digest()));
    liar.enter(&Entrance::HandOver(world::hand_over(ballot, &view).unwrap()));
    let snapshot = honest.kernel.snapshot();
    let mut beyond = liar.kernel.salvage().encode_beyond(snapshot).unwrap();
    // The values come last.
    *beyond.last_mut().unwrap() ^= 1;
    let mut all = Salvage::decode(world::roster(1), snapshot.clone(), Some(&beyond)).unwrap();
    all.extend(&honest.saved());
    assert_gives(&all, 4, &[written]);
}

#[test]
fn a_view_outlasts_its_roster_until_a_later_one_is_on_disk() {
    let entries = [entry(LIAR, 14, 1), entry(OWNER, 16, 2)];
    let mut member = Member::voting(1, 4);
    member.certify(entries[0], false);
    member.vote_for(entries[1], false);
    let mut member = member.restarted();
    let later = view_of(&[entry(LIAR, 16, 3)]);
    let entrance = by_certificate(&later);
    member.enter(&entrance);
    for _ in 0..2 {
        member = member.restarted();
        assert_gives(&member.saved(), 5, &entries);
        member.kernel.checkpoint();
    }

    let Entrance::Certificate(certificate) = entrance else { unreachable!() };
    member.adopt(certificate.ballot, &later);
    assert_gives(&member.restarted().saved(), 5, &entries);
    let before = member.disk_with(member.unsynced.len()).1[0].len();
    member.kernel.checkpoint();
    // The old roster's seal must not come back.
    assert_gives(&member.restarted().saved(), certificate.ballot.round, &[entry(LIAR, 16, 3)]);
    assert!(member.disk.1[0].len() < before);
}

#[test]
fn no_scan_returns_a_view_that_only_the_operator_has_signed() {
    let contents = world::contents(&view_of(&[entry(LIAR, 14, 1)]));
    let edit = Edit::Restart { view: contents.hash(), weight: contents.view().weight() as u64 };
    let signed = world::roster(0).propose(vec![edit]).sign(&SecretKeys::from_seed(&[0; 32]));
    let roster = Arc::new(world::roster(0).follow(&[signed]).unwrap());
    let begin = |slot| {
        let records = vec![Kernel::restart_record(&roster, &contents).unwrap()];
        let storage = Storage { records, checkpoint_after_bytes: 1 << 40 };
        Kernel::new(roster.clone(), slot, world::keys(slot, 0).clone(), storage, Nonce([0; 12]))
    };
    let kernel = begin(OWNER);
    let mut scans = Freshness::new(kernel.witness().clone());
    scans.handle_scan(1);
    let nonce = scans.begin_poll(world::NOW, &mut world::rng());
    for slot in 0..4 {
        let tag = begin(slot).witness().forge_tag(OWNER, nonce, kernel.voted());
        assert_eq!(scans.take_tags(nonce, kernel.voted(), &[slot], &[tag]), [slot]);
    }
    assert!(scans.release().is_none());
    assert_eq!(kernel.salvage().contents(&roster).hash(), contents.hash());
}

#[test]
fn a_salvage_with_any_bit_changed_is_refused_or_gives_no_other_entry() {
    let mut member = Member::voting(1, 4);
    member.vote_for(entry(OWNER, 14, 1), false);
    let snapshot = member.kernel.snapshot().clone();
    let beyond = member.kernel.salvage().encode_beyond(&snapshot).unwrap();
    for bit in 0..beyond.len() * 8 {
        let mut changed = beyond.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        let read = Salvage::decode(world::roster(1), snapshot.clone(), Some(&changed));
        read.inspect(|it| assert_gives(it, 4, &[entry(OWNER, 14, 1)]));
    }
    let mut forged = Snapshot::clone(&snapshot);
    let mut version = forged.view.version(0);
    version.digest = Digest::of(b"forged");
    forged.view.set(0, version);
    assert!(Salvage::decode(world::roster(1), Arc::new(forged), None).is_none());
}

#[test]
fn a_later_rosters_empty_view_makes_no_further_round_safe() {
    let mut member = Member::voting(1, 4);
    member.certify(entry(OWNER, 14, 1), false);
    let empty = Arc::new(Snapshot::genesis(world::roster(1)));
    let beyond = member.saved().encode_beyond(&empty);
    let lie = Salvage::decode(world::roster(1), empty, beyond.as_deref()).unwrap();
    assert_eq!(lie.newest().unwrap().round(), world::roster(1).first_round());
    assert_eq!(lie.safe_round(), 5);
}

#[test]
fn joined_salvages_give_the_same_view_once_they_are_read_back() {
    let [held, lacking] = [entry(OWNER, 14, 1), entry(LIAR, 14, 2)];
    let view = view_of(&[held, lacking]);
    let ballot = ballot_for(5, &view, Some(world::roster(1).digest()));
    let whole = world::sealed_hand_over(ballot, &view).unwrap();
    let part = Filled::part_of(whole.filled().batch().clone(), vec![world::held(&held)]).unwrap();
    let quorate = Quorate::check(world::roster(1), whole.seal()).unwrap();
    let mut all = Salvage::default();
    all.add_seal(world::roster(1), quorate.fill(world::roster(1), part.into()).unwrap());

    // Another site has the missing value, in another slot.
    let mut member = Member::voting(1, 4);
    member.certify(entry(2, 14, 2), false);
    all.extend(&member.saved());
    let all = all.decoded_with_fragments(world::roster(1));
    let snapshot = all.newest().unwrap();
    let beyond = all.encode_beyond(snapshot);
    let read = Salvage::decode(world::roster(1), snapshot.clone(), beyond.as_deref()).unwrap();
    assert_eq!(restart_edit(world::roster(1), &read), restart_edit(world::roster(1), &all));
}
