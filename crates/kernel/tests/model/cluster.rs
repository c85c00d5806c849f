//! The state of the whole cluster, and the bounds of a search.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

use rustc_hash::FxHashSet;
use stillframe_kernel::lattice::{Entry, Height, Round, Seq};
use stillframe_kernel::roster::number_at;
use stillframe_kernel::{Kernel, NodeId, Snapshot};

use crate::member::{Member, Violation, ensure};
use crate::table::{BallotId, CutId, Input, Known, MemberId, Output, SealId, Table};
use crate::world::{self, OWNER, REPLACED};

/// Correct slots, one bit each.
pub type Set = u8;
const ALL: Set = 0b111;

/// An entry that the adversary may put in a batch.
#[derive(Clone, Copy, Debug)]
pub enum Pick {
    /// The liar's, this far above the first round's seq, and with this value.
    Liars(Seq, u8),
    /// The same with claims, and no value.
    LiarsClaims(Seq, u8),
    /// The owner's first, second, and so on.
    Owners(usize),
    /// One in the owner's slot that it never signed.
    Forged,
    /// The owner's first value at the first round's seq, whether or not it has signed that yet.
    Guess,
}

/// How often each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Renewals are free.
    pub cuts: u8,
    pub updates: u8,
    pub crashes: u8,
    pub blackouts: u8,
    /// Steps whose writes are left unsynced.
    pub slow_writes: u8,
    pub checkpoints: u8,
    /// Empty or old ones, one at a time.
    pub lost_disks: u8,
    /// An old disk is that of the start, unless a copy has been made since.
    pub copies: u8,
    /// Scans whose answers are given at different times. Any other kind is tried in every state.
    pub slow_scans: u8,
    /// Cuts that gather their vouches one by one.
    pub slow_cuts: u8,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Bounds {
    /// Rounds in which members vote, in roster 0 and in roster 1.
    pub rounds: [Round; 2],
    /// The first few of those, in which batches are cut.
    pub cut_rounds: [Round; 2],
    pub batches: &'static [&'static [Pick]],
    pub budget: Budget,
    pub is_coded: bool,
    /// None, roster 1, or a rival as well.
    pub successors: usize,
    /// Members close only once a quorum has committed (H10). Otherwise they may at any time.
    pub chooses: bool,
    /// Any of the owner's updates may be one of its claims.
    pub claims: bool,
    /// The owner signs only once there is a hand-over.
    pub signs_late: bool,
    /// It begins with keys that were just made, and not with members that vote.
    pub is_first_start: bool,
    /// In every state the liar also falls silent, and a round must still end, or the roster if it has a successor.
    pub settles: bool,
    /// The same after a blackout.
    pub settles_after_blackout: bool,
    /// In every state, a restart from the members' salvages must keep all that is certified (R16).
    pub salvages: bool,
}

impl Budget {
    pub fn has_restarts(&self) -> bool {
        self.crashes + self.blackouts + self.lost_disks > 0
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The correct founders by slot, and then the new site if roster 1 may begin.
    pub members: Vec<MemberId>,
    /// Every share that has left counts for ever. These are sorted.
    pub votes: Vec<(BallotId, Set)>,
    pub vouches: Vec<(CutId, Set)>,
    pub signed: Vec<Entry>,
    /// Those that were signed under roster 0 when it had a hand-over already.
    pub late: Vec<Entry>,
    /// Those that have committed to a successor.
    pub committed: Set,
    pub left: Budget,
    pub copies: [MemberId; 3],
    /// The member whose disk was lost, until it has caught up.
    pub lost: Option<usize>,
    /// It was given an old disk, and not an empty one.
    pub is_old: bool,
    /// The highest certificate when a scan began, its roster's number, and its first answer.
    pub scan: Option<(BallotId, u32, (NodeId, Height))>,
}

pub struct Cluster {
    pub bounds: Bounds,
    pub table: Table,
    /// Each roster's empty view.
    pub genesis: [BallotId; 2],
    /// Members, and a certificate, from which a round has been shown to end.
    pub settled: FxHashSet<(Vec<MemberId>, BallotId)>,
    /// The round of roster 0 that the search begins after.
    start: Round,
    /// How many correct members make a quorum with the liar.
    quorum: u32,
    outputs: Vec<Output>,
}

impl Cluster {
    pub fn new(bounds: Bounds) -> Result<(Self, State), Violation> {
        let mut table = Table::new(&bounds);
        let quorum = world::roster(0).quorum() as u32 - 1;
        let genesis = [0, 1].map(|number| {
            let Snapshot { certificate, view, .. } = Snapshot::genesis(world::roster(number));
            table.ballot(certificate.ballot, &view)
        });
        let settled = FxHashSet::default();
        let mut cluster =
            Self { bounds, table, genesis, settled, start: 0, quorum, outputs: Vec::new() };
        let members = (0..3).map(|slot| cluster.table.member(Member::born(0, slot))).collect();
        let mut state = State { members, left: bounds.budget, ..State::default() };
        if !bounds.is_first_start {
            cluster.start = 4;
            cluster.settle(&mut state, cluster.start)?;
        }
        state.votes = vec![(cluster.known(&state, 0).snapshot, ALL)];
        state.copies.copy_from_slice(&state.members);
        if bounds.rounds[1] > 0 {
            state.members.push(cluster.table.member(Member::born(1, REPLACED)));
        }
        Ok((cluster, state))
    }

    /// The round before the first that the search has under that roster.
    pub fn start_of(&self, number: u32) -> Round {
        if number == 0 { self.start } else { world::roster(number).first_round() }
    }

    pub fn known(&self, state: &State, who: usize) -> &Known {
        &self.table.members[state.members[who]]
    }

    pub fn kernel(&self, state: &State, who: usize) -> &Kernel {
        &self.known(state, who).member.kernel
    }

    /// Says whether that changed the member, or drew anything from it.
    pub fn give(&mut self, state: &mut State, who: usize, input: Input) -> Result<bool, Violation> {
        self.outputs.clear();
        let before = state.members[who];
        state.members[who] = self.table.give(before, input, &mut self.outputs)?;
        let signer = 1 << self.known(state, who).member.slot;
        for output in &self.outputs {
            match *output {
                Output::Vote(ballot) => self.count(&mut state.votes, ballot, signer, true),
                Output::Vouch(cut) => {
                    self.count(&mut state.vouches, cut, signer, !self.table.is_forged(cut));
                }
                Output::Signed(entry) => {
                    let rises = state.signed.iter().all(|earlier| earlier.seq < entry.seq);
                    ensure(rises, "P1: an update got no higher a seq than an earlier one")?;
                    state.signed.push(entry);
                    let has_ended =
                        number_at(entry.seq) == 0 && !self.certified(state).1.is_empty();
                    state.late.extend(has_ended.then_some(entry));
                }
            }
        }
        Ok(state.members[who] != before || !self.outputs.is_empty())
    }

    /// If any quorum is as good as another, they are all recorded alike.
    fn count(&self, shares: &mut Vec<(usize, Set)>, id: usize, signer: Set, is_alike: bool) {
        let at = shares.binary_search_by_key(&id, |(id, _)| *id);
        let at = at.unwrap_or_else(|at| {
            shares.insert(at, (id, 0));
            at
        });
        let signers = shares[at].1 | signer;
        shares[at].1 = if is_alike && self.is_quorum(signers) { ALL } else { signers };
    }

    /// Whether the cut has an entry that the owner may yet sign, and has not.
    pub fn is_guess(&self, state: &State, cut: CutId) -> bool {
        let owners = self.table.cuts[cut].1.item(OWNER).filter(|_| !self.table.is_forged(cut));
        owners.is_some_and(|held| !state.signed.contains(held.entry()))
    }

    pub fn is_quorum(&self, signers: Set) -> bool {
        signers.count_ones() >= self.quorum
    }

    /// The certificates and the hand-overs, each from low to high.
    pub fn certified(&self, state: &State) -> (Vec<BallotId>, Vec<BallotId>) {
        let quorate = state.votes.iter().filter(|(_, voters)| self.is_quorum(*voters));
        let mut all = Vec::from_iter(quorate.map(|(ballot, _)| *ballot));
        all.sort_by_key(|ballot| self.table.height(*ballot));
        all.into_iter().partition(|ballot| self.table.ballots[*ballot].0.successor.is_none())
    }

    /// The valid seals of a roster.
    pub fn seals(&mut self, state: &State, number: u32) -> Vec<SealId> {
        let mut seals = Vec::new();
        for &(cut, vouchers) in &state.vouches {
            let round = self.table.cuts[cut].0.round;
            let is_valid = self.is_quorum(vouchers) && !self.is_guess(state, cut);
            if is_valid && world::roster_at(round).number() == number {
                let with_owner = self.table.is_forged(cut) && vouchers & 1 << OWNER != 0;
                seals.extend(self.table.seal(cut, with_owner));
            }
        }
        if number == 1 {
            seals.extend(
                self.certified(state).1.into_iter().flat_map(|it| self.table.hand_over(it)),
            );
        }
        seals
    }

    /// States that differ only in which member is which have one key.
    pub fn key(&self, state: &State) -> u64 {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let is_anonymous = (0..state.members.len()).all(|who| self.known(state, who).is_anonymous);
        if !is_anonymous || state.members.len() > 3 {
            return hasher.hash_one(state);
        }
        let mut members: [u64; 3] = std::array::from_fn(|who| {
            let mut own = hasher.build_hasher();
            for shares in [&state.votes, &state.vouches] {
                shares.iter().for_each(|(_, signers)| own.write_u8(signers >> who & 1));
            }
            let is_owner = who == OWNER as usize && self.bounds.budget.updates > 0;
            let is_scanned = state.scan.is_some_and(|it| it.2.0 as usize == who);
            let disks =
                [state.members[who], state.copies[who]].map(|it| self.table.members[it].likeness);
            (disks, is_owner, is_scanned, state.lost == Some(who), state.committed >> who & 1)
                .hash(&mut own);
            own.finish()
        });
        members.sort_unstable();
        let ids = |shares: &[(usize, Set)]| Vec::from_iter(shares.iter().map(|(id, _)| *id));
        let scan = state.scan.map(|(top, _, (_, stated))| (top, stated));
        hasher.hash_one((
            members,
            ids(&state.votes),
            ids(&state.vouches),
            (&state.signed, &state.late),
            (state.left, state.is_old),
            scan,
        ))
    }

    /// With no restart to come, a snapshot never falls. A vote that no other member can still second is then
    /// of no account, and nor is a certificate below every snapshot.
    pub fn forget(&self, state: &mut State) {
        if state.left.has_restarts() || self.bounds.successors > 0 && !self.bounds.chooses {
            return;
        }
        let heights: [Height; 3] = std::array::from_fn(|who| self.known(state, who).height);
        state.votes.retain(|&(ballot, voters)| {
            let height = self.table.height(ballot);
            match self.is_quorum(voters) {
                true if self.table.ballots[ballot].0.successor.is_some() => true,
                true => heights.iter().any(|it| *it <= height),
                false => (0..3).any(|who| voters != 1 << who && heights[who].round < height.round),
            }
        });
    }
}
