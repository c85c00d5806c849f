//! What the adversary can do. It is the liar, the network, every cutter and collector, and the code
//! around each kernel.
//!
//! A member is shown a certificate or a seal only just before it acts on it. Showing it earlier
//! would leave the adversary fewer choices, and no others.

use stillframe_kernel::crypto::Digest;
use stillframe_kernel::lattice::{Entry, Round, seq_of};
use stillframe_kernel::{Kernel, Standing};

use crate::cluster::{Cluster, Pick, State};
use crate::member::Violation;
use crate::table::{BallotId, Input, SealId};
use crate::world::{self, FORGED, LIAR, OWNER, REPLACED};

/// Places in [`State::members`], or in a list of seals, one bit each.
type Picks = u32;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Vote {
        who: usize,
        base: Option<BallotId>,
        seals: Picks,
        is_slow: bool,
    },
    /// A cut or a renewal.
    Vouch {
        who: Picks,
        round: Round,
        input: Input,
        is_slow: bool,
    },
    Sign {
        base: Option<BallotId>,
        is_claim: bool,
    },
    Sync {
        who: usize,
    },
    Checkpoint {
        who: usize,
        base: Option<BallotId>,
    },
    Crash {
        who: usize,
        writes: usize,
    },
    Blackout,
    CopyDisk {
        who: usize,
    },
    LoseDisk {
        who: usize,
        is_empty: bool,
    },
    CatchUp {
        who: usize,
        base: BallotId,
    },
    Rebuild {
        who: usize,
    },
    /// The liar answers too. `musters` tries R12 in place of R11.
    Inquire {
        who: usize,
        from: Picks,
        musters: bool,
    },
    BeginScan {
        who: usize,
    },
    Bid {
        who: usize,
    },
    Commit {
        who: usize,
        base: Option<BallotId>,
    },
    Close {
        who: usize,
        rival: bool,
    },
    Enter {
        who: usize,
        with: BallotId,
    },
}

fn picked(picks: Picks) -> impl Iterator<Item = usize> {
    (0..Picks::BITS as usize).filter(move |at| picks >> at & 1 == 1)
}

fn subsets(of: Picks) -> impl Iterator<Item = Picks> {
    std::iter::successors(Some(of), move |last| last.checked_sub(1).map(|it| it & of))
}

impl Cluster {
    /// It includes many that the kernel must refuse.
    pub fn steps(&mut self, state: &State) -> Vec<Step> {
        let (mut steps, (certificates, hand_overs)) = (Vec::new(), self.certified(state));
        for who in 0..state.members.len() {
            let known = self.known(state, who);
            let is_higher = |it: &&BallotId| {
                let height = self.table.height(**it);
                height > known.height && world::roster_at(height.round).number() == known.number
            };
            let higher = certificates.iter().filter(is_higher).map(|it| Some(*it));
            let bases = Vec::from_iter([None].into_iter().chain(higher));
            self.add_votes(state, who, &bases, &mut steps);
            self.add_faults(state, who, &bases, &mut steps);
            self.add_recovery(state, who, &bases, &mut steps);
            // A later entry is none that a cut can have, and a later bid only puts the choice off.
            let round = self.known(state, who).height.round + 1;
            let is_early = round <= self.start_of(0) + self.bounds.cut_rounds[0];
            let may_sign =
                state.left.updates > 0 && !(self.bounds.signs_late && hand_overs.is_empty());
            if who == OWNER as usize && may_sign {
                let count = if self.bounds.chooses { is_early.into() } else { bases.len() };
                for &is_claim in &[false, true][..=usize::from(self.bounds.claims)] {
                    steps.extend(bases[..count].iter().map(|&base| Step::Sign { base, is_claim }));
                }
            }
            if state.left.slow_scans > 0 && self.known(state, who).stated.is_some() {
                steps.push(Step::BeginScan { who });
            }
            if self.bounds.chooses && !self.is_quorum(state.committed) {
                match self.kernel(state, who).is_wary() {
                    true => steps.extend(bases.iter().map(|&base| Step::Commit { who, base })),
                    false => steps.extend(is_early.then_some(Step::Bid { who })),
                }
            }
            self.add_moves(state, who, [&certificates[..], &hand_overs], &mut steps);
        }
        (0..2).for_each(|number| self.add_vouches(state, number, &mut steps));
        steps.extend((state.left.blackouts > 0).then_some(Step::Blackout));
        steps
    }

    fn under(&self, state: &State, number: u32) -> Picks {
        let members =
            (0..state.members.len()).filter(|who| self.known(state, *who).number == number);
        members.map(|who| 1 << who).sum()
    }

    fn add_votes(
        &mut self,
        state: &State,
        who: usize,
        bases: &[Option<BallotId>],
        steps: &mut Vec<Step>,
    ) {
        let (number, own) = (self.known(state, who).number, self.known(state, who).height);
        let seals = self.seals(state, number);
        for &base in bases {
            let round = base.map_or(own, |it| self.table.height(it)).round + 1;
            if round > self.start_of(number) + self.bounds.rounds[number as usize] {
                continue;
            }
            let is_near = |(_, seal): &(usize, &SealId)| {
                let cut = self.table.seals[**seal].warrant().cut();
                cut.is_none_or(|cut| cut.round <= round + 1 && round <= cut.round + 4)
            };
            let near = seals.iter().enumerate().filter(is_near).map(|(at, _)| 1 << at).sum();
            for seals in subsets(near) {
                let speeds = &[false, true][..=usize::from(state.left.slow_writes > 0)];
                steps.extend(speeds.iter().map(|&is_slow| Step::Vote {
                    who,
                    base,
                    seals,
                    is_slow,
                }));
            }
        }
    }

    fn add_vouches(&mut self, state: &State, number: u32, steps: &mut Vec<Step>) {
        let (start, at) = (self.start_of(number), number as usize);
        let mut offers = Vec::new();
        let seq = seq_of(start + 1);
        for batch in self.bounds.batches.iter().filter(|_| state.left.cuts > 0) {
            let entry = |pick: &Pick| match *pick {
                Pick::Liars(above, value) => Some(world::entry(LIAR, seq + above, value)),
                Pick::LiarsClaims(above, claims) => {
                    let digest = Digest::of(&world::body(None, claims));
                    Some(Entry { slot: LIAR, seq: seq + above, digest })
                }
                Pick::Owners(nth) => state.signed.get(nth).copied(),
                Pick::Forged => Some(world::entry(OWNER, seq, FORGED)),
                Pick::Guess => Some(world::entry(OWNER, seq, 1)),
            };
            let Some(entries) = batch.iter().map(entry).collect::<Option<Vec<_>>>() else {
                continue;
            };
            for round in start + 1..=start + self.bounds.cut_rounds[at] {
                let cut = self.table.cut(round, entries.clone(), self.bounds.is_coded);
                if state.vouches.iter().all(|(it, _)| *it != cut) {
                    offers.push((round, Input::Vouch(cut), state.left.slow_cuts > 0));
                }
            }
        }
        for seal in self.seals(state, number) {
            let round = self.table.seals[seal].warrant().cut().map(|cut| cut.renewal().round);
            let round = round.filter(|round| *round <= start + self.bounds.rounds[at]);
            offers.extend(round.map(|round| (round, Input::Renew(seal), false)));
        }
        let members = self.under(state, number);
        for (round, input, may_be_alone) in offers {
            for who in subsets(members)
                .filter(|it| it.count_ones() == 2 || may_be_alone && it.count_ones() == 1)
            {
                let speeds = &[false, true][..=usize::from(state.left.slow_writes > 0)];
                steps.extend(speeds.iter().map(|&is_slow| Step::Vouch {
                    who,
                    round,
                    input,
                    is_slow,
                }));
            }
        }
        for &(cut, vouchers) in &state.vouches {
            let (round, input) = (self.table.cuts[cut].0.round, Input::Vouch(cut));
            let lacks = !self.is_quorum(vouchers) || self.table.is_forged(cut);
            for who in picked(members).filter(|_| lacks).map(|who| 1 << who) {
                steps.push(Step::Vouch { who, round, input, is_slow: false });
            }
        }
    }

    fn add_faults(
        &self,
        state: &State,
        who: usize,
        bases: &[Option<BallotId>],
        steps: &mut Vec<Step>,
    ) {
        let unsynced = self.known(state, who).member.unsynced.len();
        steps.extend((unsynced > 0).then_some(Step::Sync { who }));
        if state.left.checkpoints > 0 {
            steps.extend(bases.iter().map(|&base| Step::Checkpoint { who, base }));
        }
        if state.left.crashes > 0 {
            steps.extend((0..=unsynced).map(|writes| Step::Crash { who, writes }));
        }
        if state.left.lost_disks > 0 && state.lost.is_none() && who < state.copies.len() {
            steps.extend([true, false].map(|is_empty| Step::LoseDisk { who, is_empty }));
            steps.extend((state.left.copies > 0).then_some(Step::CopyDisk { who }));
        }
    }

    fn add_recovery(
        &self,
        state: &State,
        who: usize,
        bases: &[Option<BallotId>],
        steps: &mut Vec<Step>,
    ) {
        let kernel = self.kernel(state, who);
        if !kernel.may_vote() {
            steps.extend(bases.iter().flatten().map(|&base| Step::CatchUp { who, base }));
        }
        steps.extend(kernel.is_rebuilding().then_some(Step::Rebuild { who }));
        let peers = self.under(state, self.known(state, who).number);
        let may_use_floor = self.bounds.rounds[0] > 4
            || state.lost == Some(who)
            || self.bounds.rounds[1] > 0 && self.bounds.budget.has_restarts()
            || who == OWNER as usize && state.left.updates > 0;
        for from in subsets(peers).filter(|it| it.count_ones() <= 2) {
            if may_use_floor && kernel.floor().is_none() && kernel.horizon_from().is_none() {
                steps.push(Step::Inquire { who, from, musters: false });
            }
            // An old disk that musters is one of the f, and the liar is that already.
            let is_old = state.lost == Some(who) && state.is_old;
            if !kernel.may_vote() && !is_old && from.count_ones() < 2 {
                steps.push(Step::Inquire { who, from, musters: true });
            }
        }
    }

    fn add_moves(
        &mut self,
        state: &State,
        who: usize,
        [certificates, hand_overs]: [&[BallotId]; 2],
        steps: &mut Vec<Step>,
    ) {
        if self.known(state, who).number > 0 {
            return;
        }
        let kernel = self.kernel(state, who);
        let is_decided = !self.bounds.chooses || self.is_quorum(state.committed);
        if is_decided && kernel.closed_for().is_none() && !kernel.is_rebuilding() {
            let rivals = &[false, true][..self.bounds.successors];
            steps.extend(rivals.iter().map(|&rival| Step::Close { who, rival }));
        }
        if self.bounds.rounds[1] > 0 && who != REPLACED as usize {
            let first_round = world::roster(1).first_round();
            let later =
                certificates.iter().filter(|it| self.table.height(**it).round > first_round);
            steps.extend(later.map(|&with| Step::Enter { who, with }));
            let valid = hand_overs.iter().filter(|it| self.table.hand_over(**it).is_some());
            steps.extend(valid.map(|&with| Step::Enter { who, with }));
        }
    }

    /// `None` if the step is refused, or does nothing that a smaller one does not.
    pub fn after(&mut self, before: &State, step: Step) -> Result<Option<State>, Violation> {
        let mut state = before.clone();
        if !self.take(&mut state, step)? {
            return Ok(None);
        }
        state.lost =
            state.lost.filter(|who| self.kernel(&state, *who).saved_standing() != Standing::Voting);
        state.is_old &= state.lost.is_some();
        Ok(Some(state))
    }

    fn take(&mut self, state: &mut State, step: Step) -> Result<bool, Violation> {
        match step {
            Step::Vote { who, base, seals, is_slow } => {
                return self.vote(state, who, base, seals, is_slow);
            }
            Step::Vouch { who, round, input, is_slow } => {
                return self.vouch(state, who, round, input, is_slow);
            }
            Step::Sign { base, is_claim } => {
                let (who, signed) = (OWNER as usize, state.signed.len());
                self.adopt(state, who, base)?;
                let update = if is_claim { Input::Claim } else { Input::Sign };
                self.give(state, who, update(signed as u8 + 1))?;
                state.left.updates -= 1;
                return Ok(state.signed.len() > signed);
            }
            Step::Sync { who } => _ = self.give(state, who, Input::Sync)?,
            Step::Checkpoint { who, base } => {
                self.adopt(state, who, base)?;
                if self.kernel(state, who).is_rebuilding() {
                    return Ok(false);
                }
                self.give_all(state, who, [Input::Checkpoint, Input::Sync])?;
                state.left.checkpoints -= 1;
            }
            Step::Crash { who, writes } => {
                self.give(state, who, Input::Crash(writes))?;
                state.left.crashes -= 1;
            }
            Step::Blackout => {
                self.black_out(state)?;
                state.left.blackouts -= 1;
            }
            Step::CopyDisk { who } => {
                (state.copies[who], state.left.copies) =
                    (state.members[who], state.left.copies - 1);
            }
            Step::LoseDisk { who, is_empty } => {
                self.give(state, who, Input::SwapDisk((!is_empty).then_some(state.copies[who])))?;
                (state.lost, state.left.lost_disks) = (Some(who), state.left.lost_disks - 1);
                state.is_old = !is_empty;
            }
            Step::CatchUp { who, base } => {
                let progress = |kernel: &Kernel| (kernel.floor(), kernel.standing());
                let before = progress(self.kernel(state, who));
                self.give_all(state, who, [Input::Adopt(base), Input::Sync])?;
                // Any snapshot may help a muster. A lost disk has only the two steps of R11.
                return Ok(state.lost != Some(who) || progress(self.kernel(state, who)) != before);
            }
            Step::Rebuild { who } => return self.rebuild(state, who),
            Step::Inquire { who, from, musters } => return self.inquire(state, who, from, musters),
            Step::BeginScan { who } => {
                let (known, top) =
                    (self.known(state, who), *self.certified(state).0.last().unwrap());
                state.scan = known.stated.map(|at| (top, known.number, (known.member.slot, at)));
                state.left.slow_scans -= 1;
            }
            Step::Bid { who } => _ = self.give(state, who, Input::Bid)?,
            Step::Commit { who, base } => {
                self.adopt(state, who, base)?;
                state.committed |= 1 << who;
                return Ok(self.kernel(state, who).may_commit());
            }
            Step::Close { who, rival } => {
                self.give_all(state, who, [Input::Close { rival }, Input::Sync])?
            }
            Step::Enter { who, with } => {
                self.give_all(state, who, [Input::Enter(with), Input::Sync])?
            }
        }
        Ok(true)
    }

    pub fn give_all(
        &mut self,
        state: &mut State,
        who: usize,
        inputs: impl IntoIterator<Item = Input>,
    ) -> Result<(), Violation> {
        inputs.into_iter().try_for_each(|input| self.give(state, who, input).map(drop))
    }

    fn adopt(
        &mut self,
        state: &mut State,
        who: usize,
        base: Option<BallotId>,
    ) -> Result<(), Violation> {
        self.give_all(state, who, base.map(Input::Adopt))
    }

    pub fn black_out(&mut self, state: &mut State) -> Result<(), Violation> {
        (0..state.members.len()).try_for_each(|who| self.give_all(state, who, [Input::Crash(0)]))
    }

    fn vote(
        &mut self,
        state: &mut State,
        who: usize,
        base: Option<BallotId>,
        picks: Picks,
        is_slow: bool,
    ) -> Result<bool, Violation> {
        let seals =
            if picks > 0 { self.seals(state, self.known(state, who).number) } else { vec![] };
        self.adopt(state, who, base)?;
        for at in picked(picks) {
            let before = state.members[who];
            self.give(state, who, Input::Join(seals[at]))?;
            if self.known(state, who).joined == self.table.members[before].joined {
                return Ok(false);
            }
        }
        let has_voted = self.give(state, who, Input::Vote)?;
        state.left.slow_writes -= u8::from(is_slow);
        self.give_all(state, who, (!is_slow).then_some(Input::Sync))?;
        Ok(has_voted)
    }

    fn vouch(
        &mut self,
        state: &mut State,
        vouchers: Picks,
        round: Round,
        input: Input,
        is_slow: bool,
    ) -> Result<bool, Violation> {
        let (before, certificates) = (state.vouches.clone(), self.certified(state).0);
        let opener = certificates.into_iter().find(|it| self.table.height(*it).round + 1 == round);
        let offer = match input {
            Input::Vouch(cut) if self.is_guess(state, cut) => Input::Guess(cut),
            input => input,
        };
        for who in picked(vouchers) {
            let member = state.members[who];
            if !self.give(state, who, offer)? {
                self.adopt(state, who, opener)?;
                if !self.give(state, who, offer)? {
                    return Ok(false);
                }
            }
            self.give_all(state, who, (!is_slow).then_some(Input::Sync))?;
            // A vouch with no shard leaves no trace. To forget the certificate as well, as a restart
            // would, only adds to what the member may do next.
            // But H10 rests on what it remembers of them.
            let is_traceless = !self.bounds.is_coded && !self.bounds.chooses;
            if is_traceless && self.table.members[member].member.unsynced.is_empty() {
                state.members[who] = member;
            }
        }
        if matches!(input, Input::Vouch(cut) if before.iter().all(|(it, _)| *it != cut)) {
            state.left.cuts -= 1;
            state.left.slow_cuts -= u8::from(vouchers.count_ones() == 1);
        }
        state.left.slow_writes -= u8::from(is_slow);
        Ok(state.vouches != before || is_slow && self.bounds.is_coded)
    }

    /// The member takes every shard that a correct member has for it.
    pub fn rebuild(&mut self, state: &mut State, who: usize) -> Result<bool, Violation> {
        let first = state.members[who];
        while self.kernel(state, who).is_rebuilding() {
            let before = state.members.clone();
            self.give_all(state, who, before.iter().map(|it| Input::TakeShardFrom(*it)))?;
            if state.members == before {
                break;
            }
        }
        Ok(state.members[who] != first)
    }

    fn inquire(
        &mut self,
        state: &mut State,
        who: usize,
        from: Picks,
        musters: bool,
    ) -> Result<bool, Violation> {
        let others = Vec::from_iter(picked(from).map(|it| state.members[it]));
        self.give_all(
            state,
            who,
            others.iter().map(|it| Some(*it)).chain([None]).map(|it| Input::Hear(it, !musters)),
        )?;
        if musters && !self.give(state, who, Input::Muster)? {
            let seals = Vec::from_iter(
                others.iter().flat_map(|it| &self.table.members[*it].seals).copied(),
            );
            self.give_all(state, who, seals.into_iter().map(Input::Join).chain([Input::Muster]))?;
        }
        self.give(state, who, Input::Sync)?;
        let kernel = self.kernel(state, who);
        Ok(if musters {
            kernel.may_vote()
        } else {
            kernel.floor().is_some() || kernel.horizon_from().is_some()
        })
    }
}
