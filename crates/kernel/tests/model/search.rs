//! Visits every state within some bounds, or walks at random within wider ones.

use std::collections::{BTreeSet, VecDeque};
use std::mem::discriminant;

use rustc_hash::FxHashSet;
use stillframe_kernel::Standing;
use stillframe_kernel::lattice::slot_of;

use crate::cluster::{Bounds, Cluster, State};
use crate::member::Violation;
use crate::steps::Step;
use crate::world::{self, LIAR, OWNER};

/// Something that a search must come across, or its bounds are too tight to mean anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sight {
    /// In a certificate.
    Void,
    OwnersEntry,
    /// A quorum has vouched for it.
    Forgery,
    Renewal,
    /// A member has some of the shards that it needs.
    Rebuild,
    Muster,
    /// A member that lost its disk has caught up.
    Rejoin,
    /// The owner has signed again.
    SecondUpdate,
    /// A certificate shows a value, and later claims in its slot's annex.
    ValueUnderClaims,
    /// A quorum has committed to a successor.
    Decision,
    TwoHandOvers,
    /// The owner has signed under a roster that has a hand-over.
    LateEntry,
    /// A quorum has vouched for it.
    LateGuess,
    /// A certificate of roster 1 shows an entry of roster 0.
    Inheritance,
}

impl Cluster {
    fn note_sights(&self, state: &State, sights: &mut BTreeSet<Sight>) {
        let (certificates, hand_overs) = self.certified(state);
        let (ballot, view) = &self.table.ballots[*certificates.last().unwrap()];
        let sealed = || state.vouches.iter().filter(|it| self.is_quorum(it.1)).map(|it| it.0);
        let kernels = || (0..state.members.len()).map(|who| self.kernel(state, who));
        let first_round = world::roster(1).first_round();
        let is_late = |cut| {
            self.table.cuts[cut].1.item(OWNER).is_some_and(|it| state.late.contains(it.entry()))
        };
        let is_under_claims = |slot| (1..view.seq(slot)).contains(&view.version(slot).seq);
        let seen = [
            (Sight::Void, view.entries().any(|it| slot_of(it.slot) == LIAR && it.is_void())),
            (Sight::ValueUnderClaims, [OWNER, LIAR].into_iter().any(is_under_claims)),
            (Sight::OwnersEntry, view.seq(OWNER) > 0),
            (Sight::Forgery, sealed().any(|cut| self.table.is_forged(cut))),
            (Sight::Renewal, sealed().any(|cut| self.table.cuts[cut].0.renewed)),
            (Sight::Rebuild, kernels().any(|it| it.wanted_shards().is_some())),
            (Sight::Muster, kernels().any(|it| it.standing() == Standing::Mustered)),
            (
                Sight::Rejoin,
                state.left.lost_disks < self.bounds.budget.lost_disks && state.lost.is_none(),
            ),
            (Sight::SecondUpdate, state.signed.len() > 1),
            (Sight::Decision, self.is_quorum(state.committed)),
            (Sight::TwoHandOvers, hand_overs.len() > 1),
            (Sight::LateEntry, !state.late.is_empty()),
            (Sight::LateGuess, sealed().any(is_late)),
            (
                Sight::Inheritance,
                ballot.round > first_round && view.entries().any(|it| it.seq < first_round),
            ),
        ];
        sights.extend(seen.into_iter().filter(|(_, is_seen)| *is_seen).map(|(sight, _)| sight));
    }

    fn fail(&self, violation: Violation, steps: &[Step]) -> ! {
        let steps = String::from_iter(steps.iter().map(|step| format!("\n  {step:?}")));
        let ballots = (0..self.table.ballots.len()).map(|id| {
            let (ballot, view) = &self.table.ballots[id];
            let entries = Vec::from_iter(view.entries().map(|it| (it.slot, it.seq, it.digest)));
            format!("\n  ballot {id}: round {}, {entries:?}, {:?}", ballot.round, ballot.successor)
        });
        let cuts = (0..self.table.cuts.len()).map(|id| {
            let (cut, filled) = &self.table.cuts[id];
            format!("\n  cut {id}: {cut:?}, {:?}", filled.batch().entries())
        });
        panic!("{violation}, after{steps}\nwhere{}", String::from_iter(ballots.chain(cuts)))
    }
}

fn assert_seen(sights: &BTreeSet<Sight>, expected: &[Sight]) {
    let unseen = Vec::from_iter(expected.iter().filter(|it| !sights.contains(it)));
    assert!(unseen.is_empty(), "the search never came across {unseen:?}");
}

/// Breadth first, so a violation comes with a shortest trace.
pub fn search(bounds: Bounds, expected: &[Sight]) {
    let (mut cluster, first) = Cluster::new(bounds).unwrap();
    let (mut seen, mut sights) = (FxHashSet::default(), BTreeSet::new());
    // Each state's parent, and the step from that.
    let mut trail: Vec<(usize, Option<Step>)> = vec![(0, None)];
    let mut queue = VecDeque::from([(0, first)]);
    while let Some((at, state)) = queue.pop_front() {
        cluster.note_sights(&state, &mut sights);
        for step in cluster.steps(&state) {
            let outcome = cluster.after(&state, step).and_then(|next| {
                let Some(mut next) = next else { return Ok(()) };
                cluster.forget(&mut next);
                if seen.insert(cluster.key(&next)) {
                    cluster.check(&next)?;
                    trail.push((at, Some(step)));
                    queue.push_back((trail.len() - 1, next));
                }
                Ok(())
            });
            if let Err(violation) = outcome {
                let back = std::iter::successors(Some((at, Some(step))), |it| Some(trail[it.0]));
                let mut steps = Vec::from_iter(back.map_while(|(_, step)| step));
                steps.reverse();
                cluster.fail(violation, &steps);
            }
        }
    }
    println!("{} states, {} of one member", trail.len(), cluster.table.members.len());
    assert_seen(&sights, expected);
}

/// The odds of each kind of step. Faults are rare, so that a walk has made a past before they strike.
fn odds(step: &Step) -> usize {
    match step {
        Step::Vote { .. } => 40,
        Step::Vouch { .. } | Step::Bid { .. } | Step::Commit { .. } => 12,
        Step::Inquire { .. } | Step::Rebuild { .. } | Step::CatchUp { .. } | Step::Sync { .. } => 8,
        // Members that close late, or leave at once, make no second hand-over.
        Step::Sign { .. } | Step::Checkpoint { .. } | Step::Close { .. } => 4,
        Step::Enter { .. } => 2,
        _ => 1,
    }
}

pub fn walk(bounds: Bounds, seeds: std::ops::Range<u64>, expected: &[Sight]) {
    let (mut sights, mut taken, walks) = (BTreeSet::new(), 0, seeds.end - seeds.start);
    for seed in seeds {
        let (mut rng, mut path) = (fastrand::Rng::with_seed(seed), Vec::new());
        let (mut cluster, mut state) = Cluster::new(bounds).unwrap();
        let mut steps = cluster.steps(&state);
        while !steps.is_empty() && path.len() < 150 {
            let mut kinds = Vec::<&Step>::new();
            for step in &steps {
                if kinds.iter().all(|it| discriminant(*it) != discriminant(step)) {
                    kinds.extend(std::iter::repeat_n(step, odds(step)));
                }
            }
            let kind = discriminant(rng.choice(kinds).unwrap());
            let of_kind = (0..steps.len()).filter(|at| discriminant(&steps[*at]) == kind);
            let step = steps.swap_remove(rng.choice(Vec::from_iter(of_kind)).unwrap());
            let next = cluster.after(&state, step).transpose();
            let Some(next) = next else { continue };
            path.push(step);
            state = next.and_then(|next| cluster.check(&next).map(|()| next)).unwrap_or_else(
                |violation| {
                    println!("seed {seed}");
                    cluster.fail(violation, &path)
                },
            );
            cluster.note_sights(&state, &mut sights);
            steps = cluster.steps(&state);
        }
        taken += path.len();
    }
    println!("{walks} walks, {taken} steps");
    assert_seen(&sights, expected);
}
