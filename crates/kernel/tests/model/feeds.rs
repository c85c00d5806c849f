//! F1: searches a real guest kernel whose upstream feeds it any view, against real voters' kernels.
//!
//! The liar has had two values sealed for one seq, so voters cast rival ballots of one height, and then one
//! for their join. It names any ballot in any poll. A ballot that two correct voters have cast counts as
//! certified from then on, since the liar may have finished it in secret.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use stillframe_kernel::crypto::{Digest, hash_of};
use stillframe_kernel::lattice::{
    Ballot, Cut, Entry, Part, Published, Seal, ViewTree, Warrant, seq_of, slot_of,
};
use stillframe_kernel::members::Members;
use stillframe_kernel::{
    Contents, DATE_HOLDS_FOR, Filled, GuestKernel, Held, Kernel, LastVote, NodeId, Nonce, Quorate,
    Sealed, Subject, Taken, Time,
};

use crate::gateways::{scan, serving};
use crate::hosts::{self, Hosts, LIGHT, ROSTER};
use crate::member::{Violation, ensure};
use crate::refusals::view_of;
use crate::world::{self, LIAR, NOW};

/// The views of a search: the last certified one, each rival's, and their join.
const VIEWS: usize = 4;

/// What never changes during a search.
struct Stage {
    seals: [Sealed; 2],
    views: [(Ballot, Arc<Contents>); VIEWS],
}

fn sealed(hosts: &Hosts, held: Arc<Held>) -> Sealed {
    let filled = Arc::new(Filled::new(vec![held]).unwrap());
    let (round, batch) = (hosts.top().round() + 1, filled.batch().id());
    let cut = Cut { round, batch, root: None, renewed: false };
    let vouchers = world::sum(&ROSTER, Subject::Cut(cut).topic(&ROSTER), &[0, 1, LIAR]);
    let seal = Quorate::check(&ROSTER, &Seal { warrant: Warrant::Cut(cut), vouchers }).unwrap();
    seal.fill(&ROSTER, filled).unwrap()
}

fn vote(kernel: &mut Kernel, seal: &Sealed) -> Option<(Ballot, Arc<Contents>)> {
    kernel.join(seal.clone()).then_some(())?;
    let ballot = kernel.vote().ok()?;
    hosts::sync(kernel);
    Some((ballot, kernel.contents_of(&ballot)?))
}

impl Stage {
    fn new(hosts: &Hosts) -> Self {
        let seals = ["left", "right"].map(|value| {
            let (keys, seq) = (world::keys(LIAR, 0), seq_of(hosts.top().round() + 1));
            sealed(
                hosts,
                Held::new(Published::sign(&ROSTER, keys, LIAR, seq, value.into())).unwrap(),
            )
        });
        let [mut first, mut second] = [0, 1].map(|id| hosts.kernels[id].fork());
        let old = Contents::gather(hosts.top().view.clone(), |_: &Entry| None).unwrap();
        let views = [
            (hosts.top().certificate.ballot, old),
            vote(&mut first, &seals[0]).unwrap(),
            vote(&mut second, &seals[1]).unwrap(),
            vote(&mut first, &seals[1]).unwrap(),
        ];
        Self { seals, views }
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The voter gets the seal at this place, and votes.
    Vote(NodeId, usize),
    Scan,
    /// The voter answers the poll at this place.
    Answer(NodeId, usize),
    /// The liar names, in a poll, the ballot of the view at this place.
    Lie(usize, usize),
    /// The upstream feeds a view with no certificate, or with one.
    Draft(usize),
    Certify(usize),
    Sleep,
}

/// How often each thing may still happen.
#[derive(Clone, Copy, Debug, Default)]
struct Left {
    votes: u8,
    scans: u8,
    answers: u8,
    sleeps: u8,
}

#[derive(Clone, Debug, Default)]
struct Record {
    left: Left,
    now: Time,
    /// Who has voted for each view.
    votes: [BTreeSet<NodeId>; VIEWS],
    /// Each scan's poll, and when that began.
    polls: Vec<(Nonce, Time)>,
    /// The views that were certified when each waiting scan began.
    scans: BTreeMap<u64, Vec<usize>>,
    answers: BTreeSet<(usize, NodeId, LastVote)>,
}

impl Record {
    fn certified(&self) -> Vec<usize> {
        (0..VIEWS).filter(|at| *at == 0 || self.votes[*at].len() >= 2).collect()
    }
}

struct State {
    guest: GuestKernel,
    voters: Vec<Rc<Kernel>>,
    record: Record,
    steps: Vec<Step>,
}

fn spend(count: &mut u8) -> Option<()> {
    count.checked_sub(1).map(|left| *count = left)
}

impl State {
    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::Scan, Step::Sleep];
        steps.extend((0..3).flat_map(|voter| [0, 1].map(|seal| Step::Vote(voter, seal))));
        for poll in 0..self.record.polls.len() {
            steps.extend((0..3).map(|voter| Step::Answer(voter, poll)));
            steps.extend((0..VIEWS).map(|view| Step::Lie(poll, view)));
        }
        steps.extend((0..VIEWS).map(Step::Draft));
        steps.extend(self.record.certified().into_iter().map(Step::Certify));
        steps
    }

    fn answer(&mut self, poll: usize, voter: NodeId, voted: LastVote) -> Option<Taken> {
        spend(&mut self.record.left.answers)?;
        self.record.answers.insert((poll, voter, voted)).then_some(())?;
        let (witness, nonce) = (self.voters[voter as usize].witness(), self.record.polls[poll].0);
        self.guest.take_tags_on(nonce, voted, &[voter], &[witness.forge_tag(LIGHT, nonce, voted)]);
        Some(self.guest.release())
    }

    /// What the guest has given its clients. `None` if the step cannot be taken.
    fn take(&mut self, stage: &Stage, step: Step) -> Option<Option<Taken>> {
        let Self { guest, voters, record, .. } = self;
        match step {
            Step::Vote(voter, seal) => {
                spend(&mut record.left.votes)?;
                let mut kernel = voters[voter as usize].fork();
                let (ballot, _) = vote(&mut kernel, &stage.seals[seal])?;
                record.votes[stage.views.iter().position(|it| it.0 == ballot)?].insert(voter);
                voters[voter as usize] = kernel.into();
            }
            Step::Scan => {
                spend(&mut record.left.scans)?;
                guest.handle_scan(record.polls.len() as u64, None);
                record.scans.insert(record.polls.len() as u64, record.certified());
                record.polls.push((guest.add_poll(record.now, &mut world::rng()), record.now));
            }
            Step::Answer(voter, poll) => {
                let voted = voters[voter as usize].witness().stated()?;
                return self.answer(poll, voter, voted).map(Some);
            }
            Step::Lie(poll, view) => {
                return self.answer(poll, LIAR, stage.views[view].0.into()).map(Some);
            }
            Step::Draft(view) => return guest.confirm(record.now, &stage.views[view].1).map(Some),
            Step::Certify(view) => {
                let (ballot, contents) = &stage.views[view];
                let certificate = hosts::certificate(&ROSTER, *ballot, &[0, 1, LIAR]);
                let certified = guest.check_certificate(record.now, &certificate)?;
                return guest.take_contents(&certified, contents).map(Some);
            }
            Step::Sleep => {
                spend(&mut record.left.sleeps)?;
                record.now += DATE_HOLDS_FOR * 2;
            }
        }
        Some(None)
    }

    fn check(&mut self, stage: &Stage, Taken { snapshot, scans }: &Taken) -> Result<(), Violation> {
        let record = &mut self.record;
        for request in scans {
            let earlier = record.scans.remove(request).ok_or("a scan returned twice")?;
            let is_it = |at: &usize| {
                let (ballot, contents) = &stage.views[*at];
                (ballot, contents.view(), contents.values())
                    == (&snapshot.certificate.ballot, &snapshot.view, &snapshot.values)
            };
            ensure(record.certified().iter().any(is_it), "P4: no quorum has voted for a view")?;
            let covers = |at: usize| world::covers(&snapshot.view, stage.views[at].1.view());
            ensure(earlier.into_iter().all(covers), "P2: a scan returned a stale view")?;
            let is_timely = record.polls.iter().any(|it| record.now <= it.1 + DATE_HOLDS_FOR);
            ensure(is_timely || !snapshot.is_confirmed_only(), "R17: a scan was not dated")?;
        }
        let is_certified = self.guest.highest().is_none_or(|it| !it.is_confirmed_only());
        ensure(is_certified, "F1: it would sign on a view that has no certificate")
    }
}

/// Returns the views that scans have got with no certificate.
fn search(left: Left) -> BTreeSet<usize> {
    let hosts = Hosts::new();
    let (stage, record) = (Stage::new(&hosts), Record { left, ..Record::default() });
    let (guest, voters) = (hosts::start_guest(0), hosts.kernels.into_iter().map(Rc::new).collect());
    let mut open = VecDeque::from([State { guest, voters, record, steps: Vec::new() }]);
    let (mut seen, mut confirmed) = (FxHashSet::default(), BTreeSet::new());
    while let Some(state) = open.pop_front() {
        for step in state.steps() {
            let (guest, voters) = (state.guest.fork(), state.voters.clone());
            let steps = [&state.steps[..], &[step]].concat();
            let mut next = State { guest, voters, record: state.record.clone(), steps };
            let Some(taken) = next.take(&stage, step) else { continue };
            let outcome = taken.map_or(Ok(()), |it| next.check(&stage, &it));
            outcome.unwrap_or_else(|violation| panic!("{violation}, after {:?}", next.steps));
            confirmed.extend(if let Step::Draft(view) = step { Some(view) } else { None });
            let print = (next.guest.fingerprint(), format!("{:?}", next.record));
            if seen.insert(hash_of("state", &print)) {
                open.push_back(next);
            }
        }
    }
    println!("{} states", seen.len());
    confirmed
}

#[test]
fn a_scan_gets_a_fed_view_only_if_a_quorum_names_it_in_time() {
    let left = Left { votes: 4, scans: 1, answers: 3, sleeps: 1 };
    assert_eq!(search(left), (0..VIEWS).collect());
}

#[test]
fn polls_that_overlap_serve_no_later_scan() {
    let left = Left { votes: 2, scans: 2, answers: 4, sleeps: 0 };
    assert_eq!(search(left), [0, 1, 2].into());
}

#[test]
fn a_fed_view_acknowledges_nothing_until_its_own_certificate_comes() {
    let (mut hosts, mut guest) = serving();
    guest.handle_update(1, "value".into(), None);
    scan(&hosts, &mut guest);
    let seal = sealed(&hosts, guest.sign_update(NOW).unwrap());
    let votes = hosts.kernels[..3].iter_mut().flat_map(|kernel| vote(kernel, &seal));
    let (ballot, contents) = votes.last().unwrap();
    guest.handle_scan(2, None);
    guest.handle_watch(3, None);
    guest.add_poll(NOW, &mut world::rng());
    (0..3).for_each(|voter| hosts.answer(voter, &mut guest));
    while guest.poll_effect().is_some() {}

    assert_eq!(guest.confirm(NOW, &contents).unwrap().scans, [2]);
    assert!(guest.poll_effect().is_none() && guest.height() < ballot.height());
    let old = guest.check_certificate(NOW, &hosts.top().certificate).unwrap();
    assert!(guest.take_contents(&old, &contents).is_none());
    let own = guest.check_certificate(NOW, &hosts::certificate(&ROSTER, ballot, &[0, 1, 2]));
    guest.take_contents(&own.unwrap(), &contents).unwrap();
    assert!(guest.poll_effect().is_some() && !guest.has_updates());
}

/// What an upstream makes of `whole` for a subscriber to these slots.
fn part_of(whole: &Contents, slots: &[NodeId], items: &[Arc<Held>]) -> Option<Arc<Contents>> {
    let slots = Members::from_iter(slots.iter().copied());
    let part = Part { path: ViewTree::new(whole.view()).path(&slots), slots };
    Contents::made_of(None, ROSTER.slots(), items, Some(part.into())).map(Arc::new)
}

#[test]
fn a_part_of_a_fed_view_serves_only_its_own_slots_and_no_voter() {
    let (mut hosts, mut guest) = serving();
    let own = || Some(hosts::own_slot());
    guest.handle_update(1, "value".into(), own());
    scan(&hosts, &mut guest);
    let seal = sealed(&hosts, guest.sign_update(NOW).unwrap());
    let votes = hosts.kernels[..3].iter_mut().flat_map(|kernel| vote(kernel, &seal));
    let (ballot, whole) = votes.last().unwrap();
    let items = Vec::from_iter(whole.items());
    let in_slots = |slots: &[NodeId]| {
        Vec::from_iter(items.iter().filter(|it| slots.contains(&slot_of(it.entry().slot))).cloned())
    };
    let part = part_of(&whole, &[LIGHT], &in_slots(&[LIGHT])).unwrap();
    assert!(part.hash() == ballot.view && !part.is_view_of(&ballot));
    assert!(part_of(&whole, &[0], &items).is_none(), "nothing proves the other slots");

    guest.handle_scan(2, own());
    guest.handle_scan(3, Some(Members::from_iter([0])));
    guest.add_poll(NOW, &mut world::rng());
    (0..3).for_each(|voter| hosts.answer(voter, &mut guest));
    assert!(guest.confirm(NOW, &part).is_none() && !guest.is_served_by(&hosts::own_slot()));
    guest.cancel(3);
    let stale = part_of(&whole, &[LIGHT], &[]).unwrap();
    assert!(guest.confirm(NOW, &stale).is_none());
    let Taken { snapshot, scans } = guest.confirm(NOW, &part).unwrap();
    assert_eq!((scans, snapshot.height(), snapshot.has(None)), (vec![2], ballot.height(), false));

    let certificate = hosts::certificate(&ROSTER, ballot, &[0, 1, 2]);
    let certified = guest.check_certificate(NOW, &certificate).unwrap();
    let others = part_of(&whole, &[0], &in_slots(&[0])).unwrap();
    assert!([stale, others].iter().all(|it| guest.take_contents(&certified, it).is_none()));
    guest.take_contents(&certified, &part).unwrap();
    assert!(!guest.has_updates());
}

#[test]
fn the_whole_of_a_view_serves_the_scans_that_its_part_could_not() {
    let (mut hosts, mut guest) = serving();
    guest.handle_update(1, "value".into(), Some(hosts::own_slot()));
    scan(&hosts, &mut guest);
    let seal = sealed(&hosts, guest.sign_update(NOW).unwrap());
    let votes = hosts.kernels[..3].iter_mut().flat_map(|kernel| vote(kernel, &seal));
    let (ballot, whole) = votes.last().unwrap();
    let certified = guest.check_certificate(NOW, &hosts::certificate(&ROSTER, ballot, &[0, 1, 2]));
    let part = part_of(&whole, &[LIGHT], &Vec::from_iter(whole.items())).unwrap();
    for contents in [part, whole] {
        guest.take_contents(certified.as_ref().unwrap(), &contents).unwrap();
    }
    guest.handle_scan(2, None);
    guest.add_poll(NOW, &mut world::rng());
    (0..3).for_each(|voter| hosts.answer(voter, &mut guest));
    let Taken { snapshot, scans } = guest.release();
    assert_eq!((scans, snapshot.has(None)), (vec![2], true));
}

#[test]
fn a_view_that_came_while_no_poll_was_open_serves_the_next() {
    let (mut hosts, mut guest) = serving();
    guest.handle_update(1, "value".into(), None);
    scan(&hosts, &mut guest);
    let seal = sealed(&hosts, guest.sign_update(NOW).unwrap());
    let votes = hosts.kernels[..3].iter_mut().flat_map(|kernel| vote(kernel, &seal));
    let (ballot, contents) = votes.last().unwrap();
    let certified = guest.check_certificate(NOW, &hosts::certificate(&ROSTER, ballot, &[0, 1, 2]));
    guest.take_contents(&certified.unwrap(), &contents).unwrap();

    guest.handle_scan(2, None);
    guest.add_poll(NOW, &mut world::rng());
    (0..3).for_each(|voter| hosts.answer(voter, &mut guest));
    let Taken { snapshot, scans } = guest.release();
    assert_eq!((scans, snapshot.height()), (vec![2], ballot.height()));
}

#[test]
fn a_view_with_cells_replaced_is_the_view_that_has_those_cells() {
    let claims = |slot, seq| Entry { slot, seq, digest: Digest::of(&world::body(None, 1)) };
    let views = [
        view_of(&[]),
        view_of(&[world::entry(0, 6, 1), claims(1, 6), world::entry(2, 8, 2)]),
        view_of(&[claims(0, 8), world::entry(1, 4, 2), claims(1, 10), world::entry(2, 6, 1)]),
        view_of(&[world::entry(0, 6, 1), world::entry(0, 6, 2), claims(2, 4)]),
    ];
    for (old, new) in views.iter().flat_map(|old| views.iter().map(move |new| (old, new))) {
        let [old, new] = [old, new].map(world::contents);
        let gone = old.view().entries().filter(|it| new.view().version(it.slot).seq == 0);
        let items = Vec::from_iter(gone.map(|it| Held::void(it.slot, 0)).chain(new.items()));
        let made = old.with(&items).unwrap();
        assert_eq!(
            (made.view(), made.values(), made.hash()),
            (new.view(), new.values(), new.hash())
        );
    }
    let stray = world::held(&claims(1, 6));
    assert!(world::contents(&views[0]).with(&[stray]).is_none(), "claims went into a slot");
}
