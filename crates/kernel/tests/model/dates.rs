//! R17 and H11: a disk forgets a vote, and another member turns liar only once that one has settled.
//!
//! Four real kernels take the steps of that attack. The search tries each way to put pauses, polls
//! and a second start between the steps.

use std::collections::BTreeSet;
use std::time::Duration;

use stillframe_kernel::lattice::{Ballot, View};
use stillframe_kernel::{Effect, Freshness, LastVote, Nonce, Release, Standing, Time};

use crate::member::Member;
use crate::refusals::{ballot_for, entrance, view_of};
use crate::world::{self, LIAR, OWNER};

const PAUSE: Duration = Duration::from_secs(3);
const TICK: Duration = Duration::from_millis(100);
const HOUR: Duration = Duration::from_secs(3600);

/// The ways in which a view reaches a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outlet {
    Acknowledgment,
    Scan,
    /// One that needs no certificate (R18).
    ConfirmedScan,
    Watch,
}

/// The owner's node, with its clients.
struct Node {
    owner: Member,
    scans: Freshness,
    requests: u64,
    nonces: Vec<Nonce>,
    /// The true time. The node's own clock runs slow, nearly as far as R17 allows.
    time: Time,
}

impl Node {
    /// Also returns the view with the entry that it has just signed.
    fn after_signing() -> (Self, View) {
        let mut owner = Member::voting(OWNER, 4);
        owner.kernel.handle_update(1, vec![1].into());
        let view = view_of(&[*owner.kernel.sign_update(Time::ZERO).unwrap().entry()]);
        let scans = Freshness::new(owner.kernel.witness().clone());
        (Self { owner, scans, requests: 1, nonces: Vec::new(), time: Time::ZERO }, view)
    }

    fn now(&self) -> Time {
        self.time * 6 / 7
    }

    /// A scan begins, and the owner and all the `others` that may answer it do so at once.
    fn poll(&mut self, others: &[Member], has_liar: bool) {
        self.requests += 1;
        self.scans.handle_scan(self.requests);
        let nonce = self.scans.begin_poll(self.now(), &mut world::rng());
        self.nonces.push(nonce);
        for voter in others.iter().chain([&self.owner]) {
            let lie = (has_liar && voter.slot == LIAR).then(LastVote::default);
            let Some(voted) = lie.or(voter.kernel.witness().stated()) else { continue };
            let tag = voter.kernel.witness().forge_tag(OWNER, nonce, voted);
            self.scans.take_tags(nonce, voted, &[voter.slot], &[tag]);
        }
    }

    /// The liar tells every poll so far that it has voted for `view`.
    fn confirm(&mut self, view: &View) -> Option<Outlet> {
        let ballot = ballot_for(5, view, None);
        for &nonce in &self.nonces {
            let tag = world::liar(0).witness().forge_tag(OWNER, nonce, ballot);
            self.scans.take_tags(nonce, ballot, &[LIAR], &[tag]);
        }
        self.scans.release_confirmed(self.now()).map(|_| Outlet::ConfirmedScan)
    }

    /// The certificate of `view` comes now, and its values after `delay`.
    fn adopt(&mut self, view: &View, delay: Duration) {
        let (certificate, now) = (world::certificate(ballot_for(5, view, None), 2), self.now());
        let certified = self.owner.kernel.check_certificate(now, &certificate).unwrap();
        self.time += delay;
        let now = self.now();
        assert!(self.owner.kernel.adopt(now, &certified, &world::contents(view)));
    }

    /// How clients have got the snapshot since the last call.
    fn outlets(&mut self) -> Vec<Outlet> {
        let (kernel, mut outlets) = (&mut self.owner.kernel, BTreeSet::new());
        if let Some(Release::Served { view, .. }) = self.scans.release() {
            outlets.insert(Outlet::Scan);
            kernel.confirm(kernel.signed_seq(), &view);
        }
        outlets.extend(kernel.take_withheld().map(|_| Outlet::Watch));
        while let Some(effect) = kernel.poll_effect() {
            outlets.extend(match effect {
                Effect::Updated { .. } => Some(Outlet::Acknowledgment),
                Effect::Advanced { may_show: true, .. } => Some(Outlet::Watch),
                _ => None,
            });
        }
        outlets.into_iter().collect()
    }
}

/// The first of `others` musters without the owner.
fn muster(others: &mut [Member; 3]) {
    let [restored, rest @ ..] = others;
    rest.iter().for_each(|other| restored.hear(Some(other), true));
    assert!(restored.kernel.muster());
    restored.flush();
}

/// They make rounds without the owner or its entry, until the first of them has ended R11.
fn catch_up(others: &mut [Member; 3], now: Time) {
    let itself = others[0].clone();
    others[0].hear(Some(&itself), true);
    while others[0].kernel.standing() != Standing::Voting {
        let [ballot, rest @ ..] = others.each_mut().map(|it| it.kernel.vote().unwrap());
        assert_eq!(rest, [ballot; 2]);
        others.iter_mut().for_each(|it| it.reach(ballot.round));
    }
    others[0].kernel.advance_settling(now);
}

/// How the view that the others have passed over reaches a client. Each bit of `picks` makes one of
/// the adversary's choices. With `keeps_to_f`, the liar waits until the restored member has settled.
fn attack(mut picks: u32, keeps_to_f: bool) -> Vec<Outlet> {
    let mut pick = || {
        picks = picks.rotate_right(1);
        picks >> 31 == 1
    };
    let (starts_twice, delay) = (pick(), PAUSE * 3 * u32::from(pick()));
    let mut interlude = |node: &mut Node, others: &mut [Member; 3], has_liar| {
        others[0].kernel.advance_settling(node.time);
        node.time += PAUSE * u32::from(pick());
        pick().then(|| node.poll(others, has_liar));
    };
    let (mut node, view) = Node::after_signing();
    let mut others = [1, 2, LIAR].map(|slot| Member::voting(slot, 4));

    let (backup, filled) = (others[0].disk.clone(), world::filled(&Vec::from_iter(view.entries())));
    let sealed = world::sealed(world::cut(5, &filled, false), &filled, &[0, 1, 2]).unwrap();
    for voter in [&mut node.owner, &mut others[0]] {
        voter.kernel.join(sealed.clone());
        assert_eq!(voter.kernel.vote(), Ok(ballot_for(5, &view, None)));
        voter.flush();
    }
    interlude(&mut node, &mut others, false);
    others[0] = others[0].restart_on(backup);
    muster(&mut others);
    interlude(&mut node, &mut others, false);
    catch_up(&mut others, node.time);
    interlude(&mut node, &mut others, false);
    if starts_twice {
        others[0] = others[0].restart_on(others[0].disk.clone());
        muster(&mut others);
        catch_up(&mut others, node.time);
    }
    while keeps_to_f && !others[0].kernel.has_settled(node.time) {
        node.time += TICK;
    }
    interlude(&mut node, &mut others, true);
    let confirmed = node.confirm(&view);
    node.adopt(&view, delay);
    node.outlets().into_iter().chain(confirmed).collect()
}

fn all_attacks(keeps_to_f: bool) -> Vec<Outlet> {
    let outlets = (0..1 << 10).flat_map(|picks| attack(picks, keeps_to_f));
    BTreeSet::from_iter(outlets).into_iter().collect()
}

const EVERY_OUTLET: [Outlet; 3] = [Outlet::Acknowledgment, Outlet::Scan, Outlet::Watch];

#[test]
fn no_client_gets_a_view_that_rests_on_a_forgotten_vote() {
    assert_eq!(all_attacks(true), []);
}

/// So the search above would notice each kind of leak.
#[test]
fn clients_get_it_in_every_way_if_the_liar_is_a_second_fault() {
    let [acknowledgment, scan, watch] = EVERY_OUTLET;
    assert_eq!(all_attacks(false), [acknowledgment, scan, Outlet::ConfirmedScan, watch]);
}

#[test]
fn a_late_view_is_given_out_once_a_new_poll_has_dated_it() {
    let (mut node, view) = Node::after_signing();
    let others = [1, 2].map(|slot| Member::voting(slot, 4));
    node.poll(&others, false);
    node.time += HOUR;
    node.adopt(&view, Duration::ZERO);
    assert_eq!(node.outlets(), []);
    assert!(node.scans.needs_poll() && node.owner.kernel.awaits_date());
    node.poll(&others, false);
    assert_eq!(node.outlets(), EVERY_OUTLET);
}

#[test]
fn values_may_come_any_time_after_a_timely_certificate() {
    let (mut node, view) = Node::after_signing();
    node.poll(&[1, 2].map(|slot| Member::voting(slot, 4)), false);
    node.adopt(&view, HOUR);
    assert_eq!(node.outlets(), EVERY_OUTLET);
}

/// A disk that may be old counts among the f for as long as its member has only mustered.
#[test]
fn the_wait_begins_only_when_r11_ends() {
    let mut others = [1, 2, LIAR].map(|slot| Member::voting(slot, 4));
    others[0] = others[0].restart_on(others[0].disk.clone());
    muster(&mut others);
    others[0].kernel.advance_settling(Time::ZERO);
    assert!(!others[0].kernel.has_settled(HOUR));
    catch_up(&mut others, HOUR);
    let has_settled = |after| others[0].kernel.has_settled(HOUR + after);
    assert_eq!([PAUSE * 2 - TICK, PAUSE * 2].map(has_settled), [false, true]);
}

/// H11.
#[test]
fn a_member_that_holds_a_bid_settles_only_after_the_next_rosters_first_certificate() {
    let (mut member, mut now) = (Member::voting(OWNER, 4), Time::ZERO);
    let mut settles = |member: &mut Member| {
        member.kernel.advance_settling(now);
        now += HOUR;
        member.kernel.has_settled(now)
    };
    member.kernel.grow_wary();
    assert!(!settles(&mut member));
    member.enter(&entrance());
    assert!(!settles(&mut member));
    let ballot = member.kernel.vote().unwrap();
    let view = member.kernel.joined_view();
    member.adopt(ballot, &view);
    assert!(member.poll(ballot.height()) && !settles(&mut member));
    member.adopt(Ballot { round: ballot.round + 4, ..ballot }, &view);
    assert!(settles(&mut member));
}

#[test]
#[should_panic(expected = "P1: an update that was passed over was acknowledged")]
fn known_issue_a_pause_that_no_clock_counts_dates_a_forgotten_vote() {
    let (mut node, view) = Node::after_signing();
    let mut others = [1, 2, LIAR].map(|slot| Member::voting(slot, 4));
    others[0] = others[0].restart_on(others[0].disk.clone());
    muster(&mut others);
    catch_up(&mut others, Time::ZERO);
    assert!(others[0].kernel.has_settled(HOUR));
    // The owner's clock has stood still for that hour.
    node.adopt(&view, Duration::ZERO);
    assert_eq!(node.outlets(), [], "P1: an update that was passed over was acknowledged");
}

/// R22.
#[test]
fn a_machine_that_is_rolled_back_with_its_memory_catches_up_once_it_sees_its_own_vote() {
    let mut image = Member::voting(OWNER, 4);
    image.kernel.advance_settling(Time::ZERO);
    for round in [7, 8] {
        let signed = world::certificate(ballot_for(round, &View::empty(4), None), LIAR);
        image.kernel.check_certificate(HOUR, &signed).unwrap();
    }
    for round in 8..=12 {
        assert!(image.kernel.may_vote() && !image.kernel.has_settled(HOUR * 2), "{round}");
        image.reach(round);
        image.kernel.advance_settling(HOUR);
    }
    assert_eq!([HOUR, HOUR * 2].map(|at| image.kernel.has_settled(at)), [false, true]);
}

/// It is shown no certificate that has the vote.
#[test]
#[should_panic(expected = "R17: it has forgotten a vote, and does not count among the f")]
fn known_issue_a_machine_that_is_rolled_back_with_its_memory_stays_ready() {
    let mut member = Member::voting(OWNER, 4);
    member.kernel.advance_settling(Time::ZERO);
    let image = member.clone();
    member.kernel.vote().unwrap();
    member.flush();
    assert!(image.kernel.voted() < member.kernel.voted());
    assert!(
        !image.kernel.has_settled(HOUR),
        "R17: it has forgotten a vote, and does not count among the f"
    );
}
