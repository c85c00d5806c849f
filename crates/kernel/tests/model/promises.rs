//! What must hold in every state.

use stillframe_kernel::Salvage;
use stillframe_kernel::lattice::{Round, View, slot_of};

use crate::cluster::{Cluster, State};
use crate::member::{Violation, ensure};
use crate::table::{BallotId, Input};
use crate::world::{self, LIAR, OWNER, covers};

/// Exchanges of all that the correct members know, beyond one for each round that they must end.
const EXCHANGES_SPARE: Round = 4;

impl Cluster {
    pub fn check(&mut self, state: &State) -> Result<(), Violation> {
        let (certificates, hand_overs) = self.certified(state);
        self.check_chain(state, &certificates, &hand_overs)?;
        self.check_scans(state, &certificates)?;
        self.check_confirmations(state, &certificates)?;
        let is_sound = |who| state.lost == Some(who) || self.kernel(state, who).is_sound();
        ensure((0..state.members.len()).all(is_sound), "P1: a good disk was taken for damaged")?;
        // A member with a lost disk is the one fault, so the liar may not fall silent then.
        let top = *certificates.last().unwrap();
        if self.bounds.salvages && state.lost.is_none() {
            self.check_salvages(state, self.view(top))?;
        }
        if self.bounds.settles && state.lost.is_none() {
            self.check_progress(state.clone(), top)?;
        }
        if self.bounds.settles_after_blackout && state.lost.is_none() {
            let mut state = state.clone();
            self.black_out(&mut state)?;
            self.check_progress(state, top)?;
        }
        Ok(())
    }

    fn view(&self, ballot: BallotId) -> &View {
        &self.table.ballots[ballot].1
    }

    fn check_chain(
        &self,
        state: &State,
        certificates: &[BallotId],
        hand_overs: &[BallotId],
    ) -> Result<(), Violation> {
        for pair in certificates.windows(2) {
            let is_higher = self.table.height(pair[1]) > self.table.height(pair[0]);
            let is_chain = is_higher && covers(self.view(pair[1]), self.view(pair[0]));
            ensure(is_chain, "P2: a certificate does not cover one that is no higher")?;
            let value = |it: BallotId| world::parts(self.view(it).version(OWNER).digest)[0];
            ensure(value(pair[1]) >= value(pair[0]), "P1: a slot goes back to an earlier value")?;
        }
        let entries = certificates.iter().chain(hand_overs).flat_map(|it| self.view(*it).entries());
        let is_signed = |entry| state.signed.iter().any(|it| it.in_cell() == entry);
        let is_owned = entries.filter(|it| slot_of(it.slot) != LIAR).all(is_signed);
        ensure(is_owned, "P3: a correct owner's slot is void, or holds what it never signed")?;
        let first_round = world::roster(1).first_round();
        let last = certificates.iter().rfind(|it| self.table.height(**it).round < first_round);
        let successor = |it: BallotId| self.table.ballots[it].0.successor;
        for &hand_over in hand_overs {
            ensure(successor(hand_over) == successor(hand_overs[0]), "H1: rival rosters begin")?;
            let is_whole = last.is_none_or(|last| covers(self.view(hand_over), self.view(*last)));
            ensure(is_whole, "H2: a hand-over lacks a certified entry")?;
            let is_late = state.late.iter().any(|it| self.view(hand_over).holds(it));
            ensure(!is_late, "H2: a hand-over has an entry that was signed after the first one")?;
        }
        Ok(())
    }

    /// Any two correct members answer now, or one answered earlier. The scanner has any snapshot.
    fn check_scans(&mut self, state: &State, certificates: &[BallotId]) -> Result<(), Violation> {
        let top = *certificates.last().unwrap();
        let answers = Vec::from_iter((0..state.members.len()).flat_map(|who| {
            let known = self.known(state, who);
            Some((top, known.number, (known.member.slot, known.stated?)))
        }));
        for (must, number, first) in answers.iter().copied().chain(state.scan) {
            let is_stale = |it: &&BallotId| {
                world::roster_at(self.table.height(**it).round).number() == number
                    && !covers(self.view(**it), self.view(must))
            };
            let mut stale = certificates.iter().rfind(is_stale).copied();
            if stale.is_none() && self.view(must).weight() > 0 {
                stale = Some(self.genesis[number as usize]);
            }
            for &(_, _, second) in answers.iter().filter(|it| it.1 == number && it.2.0 != first.0) {
                let is_returned =
                    stale.is_some_and(|it| self.table.is_returned(it, [first, second]));
                ensure(!is_returned, "P1, P4: a scan lacks a view that was certified before it")?;
            }
        }
        Ok(())
    }

    /// R18: a poll confirms only a ballot that the liar could certify, so every other check covers it.
    fn check_confirmations(
        &mut self,
        state: &State,
        certificates: &[BallotId],
    ) -> Result<(), Violation> {
        state.members.iter().try_for_each(|&scanner| {
            let Some(open) = self.table.members[scanner].open else { return Ok(()) };
            let is_safe = certificates.iter().any(|it| self.table.ballots[*it].0 == open)
                || !self.table.is_confirmed(scanner, &state.members);
            ensure(is_safe, "P2: a scan returns a view that has too few votes for a certificate")
        })
    }

    /// R16: each correct voter of a certificate can give all its values, running or from its disk.
    /// Values that rest on shards take the disks together.
    fn check_salvages(&self, state: &State, top: &View) -> Result<(), Violation> {
        let salvages = (0..state.members.len()).flat_map(|who| &self.known(state, who).salvages);
        if self.bounds.is_coded {
            let (mut all, roster) = (Salvage::default(), world::roster(1));
            salvages.for_each(|[_, from_disk]| all.extend(&from_disk.all));
            let is_whole = covers(all.decoded(roster).contents(roster).view(), top);
            return ensure(is_whole, "R16: a restart from all disks loses a certified value");
        }
        let whole = salvages.filter(|both| both.iter().all(|it| covers(&it.view, top)));
        ensure(whole.count() >= 2, "R16: a restart from one of its voters loses a certified value")
    }

    fn check_progress(&mut self, mut state: State, top: BallotId) -> Result<(), Violation> {
        if self.settled.insert((state.members.clone(), top)) {
            let reached = if self.bounds.successors > 0 {
                if self.bounds.chooses && !self.is_quorum(state.committed) {
                    self.commit(&mut state, self.table.height(top).round)?;
                }
                self.hand_over(&mut state)?
            } else {
                self.settle(&mut state, self.table.height(top).round + 1)?;
                self.known(&state, 0).snapshot
            };
            ensure(covers(self.view(reached), self.view(top)), "P1: a certified value was lost")?;
        }
        Ok(())
    }

    /// The liar is silent. The correct founders take a bid, and make rounds until all may commit.
    fn commit(&mut self, state: &mut State, round: Round) -> Result<(), Violation> {
        (0..3).try_for_each(|who| self.give_all(state, who, [Input::Bid]))?;
        for more in 1..2 * EXCHANGES_SPARE {
            self.settle(state, round + more)?;
            if (0..3).all(|who| self.kernel(state, who).may_commit()) {
                return Ok(());
            }
        }
        Err("P5: no successor can be chosen without the liar")
    }

    /// The liar is silent. The correct founders close, and tell each other all until they vote alike.
    fn hand_over(&mut self, state: &mut State) -> Result<BallotId, Violation> {
        for who in 0..3 {
            self.give_all(state, who, [Input::Close { rival: false }, Input::Sync])?;
        }
        for _ in 0..EXCHANGES_SPARE {
            self.exchange(state)?;
            let votes: [_; 3] = std::array::from_fn(|who| self.known(state, who).last_vote);
            let hands_over = |it: &BallotId| self.table.ballots[*it].0.successor.is_some();
            if let Some(ballot) = votes[0].filter(|it| votes == [Some(*it); 3] && hands_over(it)) {
                return Ok(ballot);
            }
        }
        Err("P5: the roster cannot end without the liar")
    }

    /// The liar is silent, and keeps what only it has seen. The correct founders tell each other all
    /// that they know, until their snapshots are of `round`.
    pub fn settle(&mut self, state: &mut State, round: Round) -> Result<(), Violation> {
        let lowest = (0..3).map(|who| self.known(state, who).height.round).min().unwrap();
        for _ in lowest..round + EXCHANGES_SPARE {
            self.exchange(state)?;
            if (0..3).all(|who| self.known(state, who).height.round >= round) {
                return Ok(());
            }
        }
        Err("P5: a round cannot end without the liar")
    }

    fn exchange(&mut self, state: &mut State) -> Result<(), Violation> {
        for who in 0..3 {
            let snapshots = (0..3).map(|it| self.known(state, it).snapshot);
            let best = snapshots.max_by_key(|it| self.table.height(*it)).unwrap();
            self.give_all(state, who, [Input::Adopt(best), Input::Sync])?;
            self.rebuild(state, who)?;
        }
        let mut seals =
            Vec::from_iter((0..3).flat_map(|who| &self.known(state, who).seals).copied());
        seals.sort_unstable();
        seals.dedup();
        for who in 0..3 {
            self.give_all(state, who, seals.iter().map(|it| Input::Join(*it)))?;
            if self.kernel(state, who).inquiry().is_some() {
                let answers =
                    state.members.clone().into_iter().map(|it| Input::Hear(Some(it), true));
                self.give_all(state, who, answers.chain([Input::Muster, Input::Sync]))?;
            }
        }
        for seal in seals {
            state.vouches.clear();
            let mut vouchers = 0;
            for who in 0..3 {
                vouchers += usize::from(self.give(state, who, Input::Renew(seal))?);
                self.give(state, who, Input::Sync)?;
            }
            if vouchers == 3 {
                let renewal = self.table.seal(state.vouches[0].0, false).map(Input::Join);
                (0..3).try_for_each(|who| self.give_all(state, who, renewal))?;
            }
        }
        (0..3).try_for_each(|who| self.give_all(state, who, [Input::Vote, Input::Sync]))?;
        let votes: [_; 3] = std::array::from_fn(|who| self.known(state, who).last_vote);
        let certified = votes[0].filter(|_| votes == [votes[0]; 3]).map(Input::Adopt);
        (0..3).try_for_each(|who| {
            self.give_all(state, who, certified.into_iter().chain([Input::Sync]))
        })
    }
}
