//! Numbers every state of a member, and runs a kernel only once for each state and input.
//!
//! A state of the whole cluster is then a few numbers, and most steps are look-ups.

use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashMap};
use stillframe_kernel::crypto::{Digest, hash_of};
use stillframe_kernel::lattice::{Ballot, Body, Cut, Entry, Height, Round, View};
use stillframe_kernel::{Entrance, Filled, Freshness, HandOver, NodeId, Salvage, Sealed, Subject};

use crate::cluster::Bounds;
use crate::confirmations::confirmed_by;
use crate::member::{Disk, Member, Violation};
use crate::world::{self, FORGED, LIAR, OWNER};

pub type MemberId = usize;
pub type BallotId = usize;
pub type CutId = usize;
pub type SealId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Adopt(BallotId),
    Join(SealId),
    Vote,
    Vouch(CutId),
    /// The same with no good signature on the owner's entry.
    Guess(CutId),
    Renew(SealId),
    /// An update with this value comes, and is signed if it may be.
    Sign(u8),
    /// The same with these claims.
    Claim(u8),
    Sync,
    Checkpoint,
    /// That many unsynced writes reach the disk.
    Crash(usize),
    /// It starts on that member's disk, or on an empty one.
    SwapDisk(Option<MemberId>),
    /// See [`Member::hear`].
    Hear(Option<MemberId>, bool),
    Muster,
    TakeShardFrom(MemberId),
    /// It stores a bid.
    Bid,
    /// For roster 1, or for a rival of it.
    Close {
        rival: bool,
    },
    /// Goes on to roster 1, with a hand-over or a certificate.
    Enter(BallotId),
}

#[derive(Clone, Copy, Debug)]
pub enum Output {
    Vote(BallotId),
    Vouch(CutId),
    Signed(Entry),
}

/// Items numbered in order of arrival.
pub struct Numbered<T> {
    items: Vec<T>,
    numbers: FxHashMap<Digest, usize>,
}

impl<T> Numbered<T> {
    fn new() -> Self {
        Self { items: Vec::new(), numbers: FxHashMap::default() }
    }

    fn number(&mut self, key: Digest, make: impl FnOnce() -> T) -> usize {
        *self.numbers.entry(key).or_insert_with(|| {
            self.items.push(make());
            self.items.len() - 1
        })
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }
}

impl<T> std::ops::Index<usize> for Numbered<T> {
    type Output = T;

    fn index(&self, number: usize) -> &T {
        &self.items[number]
    }
}

/// A member, with what the search asks of it most.
pub struct Known {
    pub member: Member,
    pub number: u32,
    /// The same for another slot's member in the same state.
    pub likeness: u64,
    /// It holds no answers, which would name other members.
    pub is_anonymous: bool,
    pub height: Height,
    pub stated: Option<Height>,
    /// Its ballot that a poll could confirm (R18).
    pub open: Option<Ballot>,
    pub snapshot: BallotId,
    pub last_vote: Option<BallotId>,
    pub joined: View,
    pub seals: Vec<SealId>,
    /// What it gives for a restart while it runs, and after a crash, if the search checks that.
    pub salvages: Option<[Salvaged; 2]>,
}

pub struct Salvaged {
    pub all: Salvage,
    /// What a restart from this salvage alone begins with.
    pub view: View,
}

impl Salvaged {
    fn from(member: &Member) -> Self {
        let all = member.saved();
        Self { view: all.contents(world::roster(1)).view().clone(), all }
    }
}

/// Two correct members' answers to a poll.
pub type Answers = [(NodeId, Height); 2];

pub struct Table {
    has_disks: bool,
    chooses: bool,
    salvages: bool,
    pub members: Numbered<Known>,
    pub ballots: Numbered<(Ballot, View)>,
    pub cuts: Numbered<(Cut, Arc<Filled>)>,
    pub seals: Numbered<Sealed>,
    outcomes: FxHashMap<(MemberId, Input), (MemberId, Vec<Output>)>,
    batches: FxHashMap<(Round, Vec<Entry>, bool), CutId>,
    sealed_cuts: FxHashMap<(CutId, bool), Option<SealId>>,
    hand_overs: FxHashMap<BallotId, Option<SealId>>,
    scans: FxHashMap<(BallotId, Answers), bool>,
    confirmations: FxHashMap<Digest, bool>,
}

impl Table {
    pub fn new(bounds: &Bounds) -> Self {
        Self {
            has_disks: bounds.budget.has_restarts() || bounds.settles_after_blackout,
            chooses: bounds.chooses,
            salvages: bounds.salvages,
            members: Numbered::new(),
            ballots: Numbered::new(),
            cuts: Numbered::new(),
            seals: Numbered::new(),
            outcomes: FxHashMap::default(),
            batches: FxHashMap::default(),
            sealed_cuts: FxHashMap::default(),
            hand_overs: FxHashMap::default(),
            scans: FxHashMap::default(),
            confirmations: FxHashMap::default(),
        }
    }

    pub fn member(&mut self, member: Member) -> MemberId {
        let (kernel, print) = (&member.kernel, member.fingerprint(self.has_disks));
        let salvage = || [&member, &member.restart_on(member.disk.clone())].map(Salvaged::from);
        let salvages = self.salvages.then(salvage);
        let salvaged = Vec::from_iter(salvages.iter().flatten().map(|it| it.view.hash()));
        let print = (print, self.chooses.then(|| kernel.ending_fingerprint()), salvaged);
        let (key, likeness) = (hash_of("", &(member.slot, &print)), FxBuildHasher.hash_one(&print));
        let is_anonymous = kernel.inquiry().is_none() || !member.has_heard;
        let snapshot = self.ballot(kernel.snapshot().certificate.ballot, &kernel.snapshot().view);
        let last_vote = member.last_vote.map(|it| self.ballots.numbers[&hash_of("", &it)]);
        let seals = kernel.seals().iter().map(|it| self.seals.number(it.id(), || it.clone()));
        let (seals, joined, height) =
            (seals.collect(), kernel.joined_view(), kernel.snapshot().height());
        let (number, stated) = (member.number(), member.stated());
        let open = kernel.witness().open_ballot();
        self.members.number(key, || Known {
            member,
            number,
            likeness,
            is_anonymous,
            height,
            stated,
            open,
            snapshot,
            last_vote,
            joined,
            seals,
            salvages,
        })
    }

    pub fn ballot(&mut self, ballot: Ballot, view: &View) -> BallotId {
        self.ballots.number(hash_of("", &ballot), || (ballot, view.clone()))
    }

    pub fn height(&self, ballot: BallotId) -> Height {
        self.ballots[ballot].0.height()
    }

    pub fn cut(&mut self, round: Round, entries: Vec<Entry>, is_coded: bool) -> CutId {
        *self.batches.entry((round, entries, is_coded)).or_insert_with_key(|(_, entries, _)| {
            let filled = world::filled(entries);
            let cut = world::cut(round, &filled, is_coded);
            self.cuts.number(hash_of("", &cut), || (cut, filled))
        })
    }

    pub fn is_forged(&self, cut: CutId) -> bool {
        self.cuts[cut].1.item(OWNER).is_some_and(|held| held.value()[..] == [FORGED])
    }

    /// The seal that a quorum's vouches make, if the kernel finds it valid.
    pub fn seal(&mut self, cut: CutId, with_owner: bool) -> Option<SealId> {
        *self.sealed_cuts.entry((cut, with_owner)).or_insert_with(|| {
            let ((cut, filled), first) = (&self.cuts[cut], if with_owner { OWNER } else { 1 });
            let sealed = world::sealed(*cut, filled, &[first, 2, LIAR])?;
            Some(self.seals.number(sealed.id(), || sealed))
        })
    }

    pub fn hand_over(&mut self, ballot: BallotId) -> Option<SealId> {
        *self.hand_overs.entry(ballot).or_insert_with(|| {
            let sealed = world::sealed_hand_over(self.ballots[ballot].0, &self.ballots[ballot].1)?;
            Some(self.seals.number(sealed.id(), || sealed))
        })
    }

    /// Whether a scan at a member with that snapshot returns it, on those answers and the liar's.
    pub fn is_returned(&mut self, snapshot: BallotId, answers: Answers) -> bool {
        *self.scans.entry((snapshot, answers)).or_insert_with(|| {
            let (ballot, view) = &self.ballots[snapshot];
            let number = world::roster_at(ballot.round).number();
            let mut scanner = Member::born(number, OWNER);
            scanner.adopt(*ballot, view);
            let mut scans = Freshness::new(scanner.kernel.witness().clone());
            scans.handle_scan(1);
            let nonce = scans.begin_poll(world::NOW, &mut world::rng());
            for (slot, voted) in answers.into_iter().chain([(LIAR, Height::default())]) {
                let voter = world::start(number, slot, Vec::new(), 0);
                let tag = voter.witness().forge_tag(OWNER, nonce, voted);
                assert_eq!(scans.take_tags(nonce, voted, &[slot], &[tag]), [slot]);
            }
            scans.release().is_some()
        })
    }

    /// Whether a poll confirms the scanner's open ballot, if `voters` answer and the liar names that ballot.
    pub fn is_confirmed(&mut self, scanner: MemberId, voters: &[MemberId]) -> bool {
        let Known { member, number, open, .. } = &self.members[scanner];
        let Some(ballot) = *open else { return false };
        let voters = voters.iter().map(|it| &self.members[*it]).filter(|it| it.number == *number);
        let stated = |it: &Known| Some((it.member.slot, it.member.kernel.witness().stated()?));
        let answers = Vec::from_iter(voters.flat_map(stated).chain([(LIAR, ballot.into())]));
        let known = self.confirmations.entry(hash_of("", &(ballot, &answers)));
        *known.or_insert_with(|| confirmed_by(&member.clone(), &[&answers], world::NOW).is_some())
    }

    /// Gives the member the input, and adds what comes out to `outputs`.
    pub fn give(
        &mut self,
        member: MemberId,
        input: Input,
        outputs: &mut Vec<Output>,
    ) -> Result<MemberId, Violation> {
        if let Some((next, out)) = self.outcomes.get(&(member, input)) {
            outputs.extend(out);
            return Ok(*next);
        }
        let (mut next, mut out) = (self.members[member].member.clone(), Vec::new());
        self.run(&mut next, input, &mut out);
        for subject in next.take_effects()? {
            out.push(match subject {
                Subject::Ballot(it) => Output::Vote(self.ballots.numbers[&hash_of("", &it)]),
                Subject::Cut(it) => Output::Vouch(self.cuts.numbers[&hash_of("", &it)]),
            });
        }
        let next = self.member(next);
        outputs.extend(&out);
        self.outcomes.insert((member, input), (next, out));
        Ok(next)
    }

    fn run(&mut self, member: &mut Member, input: Input, outputs: &mut Vec<Output>) {
        let kernel = &mut member.kernel;
        match input {
            Input::Adopt(ballot) => member.adopt(self.ballots[ballot].0, &self.ballots[ballot].1),
            Input::Join(seal) => _ = kernel.join(self.seals[seal].clone()),
            Input::Vote => {
                if let Ok(ballot) = kernel.vote() {
                    self.ballot(ballot, kernel.contents_of(&ballot).unwrap().view());
                }
            }
            Input::Vouch(cut) => _ = kernel.vouch(&self.cuts[cut].0, &self.cuts[cut].1),
            Input::Guess(cut) => {
                _ = kernel.vouch(&self.cuts[cut].0, &world::unsigned(&self.cuts[cut].1))
            }
            Input::Bid => kernel.grow_wary(),
            Input::Renew(seal) => {
                let sealed = &self.seals[seal];
                if let (Ok(()), Some(cut)) = (kernel.renew(sealed), sealed.warrant().cut()) {
                    let renewal = cut.renewal();
                    self.cuts.number(hash_of("", &renewal), || (renewal, sealed.filled().clone()));
                }
            }
            Input::Sign(number) | Input::Claim(number) => {
                let update = match input {
                    Input::Sign(_) => vec![number].into(),
                    _ => Body::setting_claims(kernel.witness().roster().number(), &[number]),
                };
                kernel.handle_update(number.into(), update);
                let [_, shown] = world::parts(Digest::of(kernel.snapshot().claims(OWNER).1));
                if let Some(held) = kernel.sign_update(world::NOW) {
                    let [_, claims] = world::parts(held.entry().digest);
                    assert!(claims >= shown, "C1: an entry sets the slot's claims back");
                    outputs.push(Output::Signed(*held.entry()));
                }
            }
            Input::Sync => member.sync(),
            Input::Checkpoint => kernel.checkpoint(),
            Input::Crash(writes) => *member = member.restart_on(member.disk_with(writes)),
            Input::SwapDisk(from) => {
                let disk =
                    from.map_or_else(Disk::default, |it| self.members[it].member.disk.clone());
                *member = member.restart_on(disk);
            }
            Input::Hear(other, counts) => {
                member.hear(other.map(|it| &self.members[it].member), counts)
            }
            Input::Muster => _ = kernel.muster(),
            Input::TakeShardFrom(other) => member.take_shard_from(&self.members[other].member),
            Input::Close { rival: true } => kernel.close(Digest::of(b"rival")),
            Input::Close { rival: false } => kernel.close(world::roster(1).digest()),
            Input::Enter(ballot) => {
                let (ballot, view) = &self.ballots[ballot];
                // The search does not record who made up a quorum, so it names all the others.
                let certificate = world::certificate(*ballot, member.slot);
                member.enter(&match ballot.successor {
                    Some(_) => Entrance::HandOver(
                        HandOver::check(world::roster(1), certificate, world::contents(view))
                            .unwrap(),
                    ),
                    None => Entrance::Certificate(certificate),
                });
            }
        }
    }
}
