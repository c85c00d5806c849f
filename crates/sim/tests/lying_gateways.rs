//! One guest, whose gateways the test plays.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use stillframe_core::crypto::{Digest, SecretKeys};
use stillframe_core::kernel::Chosen;
use stillframe_core::lattice::{Ballot, Body, Certificate, Entry, View, ViewTree, annex_of};
use stillframe_core::message::Subject;
use stillframe_core::message::guest::{Errand, Shown, ToGateway, ToGuest};
use stillframe_core::{Guest, GuestOutput, LinkId, NodeId, Time, VALUE_BYTES_MAX};
use stillframe_sim::guests::Crowd;
use stillframe_sim::{Setup, World, ms};

/// The first link and the first ask both have this number.
const FIRST: LinkId = 1;

/// The first of ten light sites, which has just asked a voter for a scan, and a true certificate.
fn scanning(voters: NodeId, chosen: Chosen) -> (Guest, Certificate) {
    let mut world = World::new(Setup::new(voters as usize));
    world.admit_guests(Crowd { light: 10, ..Crowd::default() });
    world.start_all();
    world.serve(&[0]).unwrap();
    let keys = SecretKeys::stand_in(voters, 0);
    let mut guest = Guest::new(Arc::clone(&world.roster), voters, keys, [0; 32]);
    guest.handle_scan(1, chosen);
    guest.advance(Time::ZERO);
    (guest, world.status(0).unwrap().snapshot.certificate.clone())
}

fn outputs(guest: &mut Guest, now: Time) -> Vec<GuestOutput> {
    guest.advance(now);
    std::iter::from_fn(|| guest.poll_output()).collect()
}

fn view(certificate: &Certificate) -> ToGuest {
    let (certificate, (path, marks)) = (certificate.clone().into(), Default::default());
    ToGuest::View { number: FIRST as u32, certificate, path, marks }
}

fn slots(cells: Range<NodeId>, body: &[u8]) -> ToGuest {
    let shown = |slot| Shown { slot, seq: 8, value: Some(body.to_vec().into()) };
    ToGuest::Slots { number: FIRST as u32, slots: cells.map(shown).collect(), is_last: false }
}

/// Whether the guest hangs up on a gateway that begins a view, and goes on with `next`.
fn refuses(chosen: Chosen, next: impl Fn(&Certificate) -> ToGuest) -> bool {
    let (mut guest, certificate) = scanning(4, chosen);
    guest.handle_opened(FIRST);
    guest.handle_message(ms(1), FIRST, view(&certificate));
    guest.handle_message(ms(1), FIRST, next(&certificate));
    outputs(&mut guest, ms(1)).iter().any(|it| matches!(it, GuestOutput::Close(FIRST)))
}

#[test]
fn a_guest_holds_no_more_than_a_true_view_of_its_slots_can() {
    let one = |cell: NodeId, body: &[u8]| refuses(None, |_| slots(cell..cell + 1, body));
    assert!(!one(0, &vec![0; VALUE_BYTES_MAX]), "a voter's largest value");
    assert!(!one(5, &[0; 2048]), "a light site's, from before its limit was lowered");
    assert!(one(5, &[0; 2049]));
    assert!(one(annex_of(0), b"an annex has only claims"));
    let claims = Body { claims: b"of a site that is in no pool", ..Body::default() };
    assert!(one(annex_of(5), &claims.encode()));
    let chosen = || Some((4..6).collect());
    assert!(!refuses(chosen(), |_| slots(5..6, b"chosen")));
    assert!(refuses(chosen(), |_| slots(0..1, b"not chosen")));
}

#[test]
fn a_gateway_cannot_begin_its_view_again_and_again() {
    assert!(refuses(None, view));
}

#[test]
fn a_heap_of_false_values_earns_a_gateway_little_time() {
    let (mut guest, certificate) = scanning(64, None);
    guest.handle_opened(FIRST);
    guest.handle_message(ms(1), FIRST, view(&certificate));
    guest.handle_message(ms(1), FIRST, slots(0..64, &vec![0; VALUE_BYTES_MAX]));
    outputs(&mut guest, ms(1));
    let later = outputs(&mut guest, ms(1000));
    assert!(later.iter().any(|it| matches!(it, GuestOutput::Dial { .. })));
}

/// The first link to each correct voter dies with no word, before or after its handshake.
#[test]
fn a_liar_that_hangs_up_does_not_keep_a_guest_on_dead_links() {
    for (liar, answered) in (0..4).flat_map(|liar| (0..3).map(move |count| (liar, count))) {
        let (mut guest, _) = scanning(4, None);
        let (mut dialled, mut dialled_again) = (BTreeSet::new(), BTreeSet::new());
        for now in (0..100).map(|step| ms(step * 100)) {
            for output in outputs(&mut guest, now) {
                let GuestOutput::Dial { link, voter } = output else { continue };
                if voter == liar {
                    guest.handle_closed(link);
                } else if !dialled.insert(voter) {
                    dialled_again.insert(voter);
                } else if dialled.len() <= answered {
                    guest.handle_opened(link);
                }
            }
        }
        assert_eq!(dialled_again.len(), 3, "liar {liar}, and {answered} handshakes");
    }
}

/// Every gateway is correct, and sends four of the largest values. Alone, each value would take 2.5 s.
#[test]
fn gateways_that_race_on_a_thin_link_leave_one_of_them_half_of_it() {
    const STEPS_A_VALUE: f64 = 25.0;
    for voters in [1, 4, 16] {
        let (mut guest, certificate) = scanning(voters, None);
        // How many steps of the whole link each connection has had.
        let mut sending = BTreeMap::<LinkId, f64>::new();
        let mut steps = (0..230).map(|step| ms(step * 100));
        while sending.values().all(|had| *had < STEPS_A_VALUE * 4.0) {
            let now = steps.next().unwrap_or_else(|| panic!("among {voters}: {sending:?}"));
            for output in outputs(&mut guest, now) {
                if let GuestOutput::Dial { link, .. } = output {
                    guest.handle_opened(link);
                    guest.handle_message(now, link, view(&certificate));
                    sending.insert(link, 0.0);
                } else if let GuestOutput::Close(link) = output {
                    sending.remove(&link);
                }
            }
            let share = 1.0 / sending.len() as f64;
            for (link, had) in &mut sending {
                let [from, to] = [*had, *had + share].map(|it| (it / STEPS_A_VALUE) as NodeId);
                *had += share;
                if from < to.min(voters) {
                    guest.handle_message(now, *link, slots(from..to, &vec![0; VALUE_BYTES_MAX]));
                }
            }
        }
    }
}

#[test]
fn a_guest_that_no_voter_answers_has_soon_dialled_a_hundred() {
    let (mut guest, _) = scanning(100, None);
    let all = (0..70).flat_map(|step| outputs(&mut guest, ms(step * 50)));
    let voter = |it| if let GuestOutput::Dial { voter, .. } = it { Some(voter) } else { None };
    assert_eq!(BTreeSet::from_iter(all.flat_map(voter)).len(), 100);
}

#[test]
fn a_search_begins_with_the_voters_that_have_answered_before() {
    let (mut guest, _) = scanning(64, None);
    let voter = |it| if let GuestOutput::Dial { voter, .. } = it { Some(voter) } else { None };
    let known = outputs(&mut guest, ms(0)).into_iter().find_map(voter).unwrap();
    guest.handle_opened(FIRST);
    guest.handle_closed(FIRST);
    let all = (0..20).flat_map(|step| outputs(&mut guest, ms(step * 50)));
    assert!(all.flat_map(voter).take(3).any(|it| it == known));
}

/// Every gateway is correct, and together they bring 2 KiB of a change a second.
#[test]
fn a_link_that_brings_a_long_change_is_left_to_finish_it() {
    let (mut guest, _) = scanning(4, None);
    let mut open = Vec::new();
    for step in 0..600 {
        let now = ms(step * 100);
        for output in outputs(&mut guest, now) {
            if let GuestOutput::Dial { link, .. } = output {
                guest.handle_opened(link);
                open.push(link);
            } else if let GuestOutput::Close(link) = output {
                open.retain(|it| *it != link);
            }
        }
        assert!(open.contains(&FIRST), "it was closed after {now:?}");
        if step % 10 == 0 {
            guest.handle_part_of_change(now, open[step as usize / 10 % open.len()], 2048);
        }
    }
}

/// The test signs for the voters, since so many of the largest values would take long to agree on.
#[test]
fn a_view_that_has_no_room_is_asked_for_again_only_if_it_is_true() {
    for (chosen, is_true) in
        [None, Some(1..161)].into_iter().flat_map(|it| [(it.clone(), true), (it, false)])
    {
        let mut world = World::new(Setup::new(160));
        world.admit_guests(Crowd { light: 1, ..Crowd::default() });
        let (roster, value) = (world.roster.clone(), vec![0; VALUE_BYTES_MAX]);
        let (mut whole, digest) = (View::empty(roster.slots()), Digest::of(&value));
        (1..160).for_each(|slot| _ = whole.join(&Entry { slot, seq: 8, digest }));
        let ballot = Ballot::new(4, whole.hash(), whole.weight(), None);
        let topic = Subject::Ballot(ballot).topic(&roster);
        let votes = Vec::from_iter((0..).zip(&world.keys).map(|(id, keys)| keys.share(id, topic)));
        let certificate = Box::new(Certificate { ballot, votes: roster.add_up(votes.iter()) });
        let chosen: Chosen = chosen.map(Iterator::collect);
        let path = chosen.as_ref().map(|it| ViewTree::new(&whole).path(it)).unwrap_or_default();

        let mut guest = Guest::new(roster, 160, SecretKeys::stand_in(160, 0), [0; 32]);
        guest.handle_scan(1, chosen);
        outputs(&mut guest, ms(0));
        guest.handle_opened(FIRST);
        let mut answer = || {
            let (certificate, path, marks) = (certificate.clone(), path.clone(), Vec::new());
            guest.handle_message(
                ms(1),
                FIRST,
                ToGuest::View { number: 1, certificate, path, marks },
            );
            guest.handle_message(ms(1), FIRST, slots(1..100, &value));
            guest.handle_message(ms(1), FIRST, slots(100..159 + NodeId::from(is_true), &value));
            let last = ToGuest::Slots { number: 1, slots: Vec::new(), is_last: true };
            guest.handle_message(ms(1), FIRST, last);
            Vec::from_iter(std::iter::from_fn(|| guest.poll_output())).pop()
        };
        // Once it has taken the view, the guest finds that it lacks tags, and asks for single ones.
        let asks = |output, for_tags| {
            matches!(output, Some(GuestOutput::Send { message: ToGateway::Ask(ask), .. })
                if matches!(ask.errand, Errand::Poll { singly, .. } if singly == for_tags))
        };
        match is_true {
            true => assert!(asks(answer(), false) && asks(answer(), true)),
            false => assert!(matches!(answer(), Some(GuestOutput::Close(FIRST)))),
        }
    }
}

/// The first gateway's view comes slowly and never ends, and no other handshake ends. Gives when the guest
/// dialled, and when it closed that first link. `client` acts every 100 ms.
fn on_a_full_link(mut client: impl FnMut(&mut Guest, u64)) -> (Vec<Time>, Option<Time>) {
    let (mut guest, certificate) = scanning(4, None);
    guest.handle_opened(FIRST);
    guest.handle_message(ms(0), FIRST, view(&certificate));
    let mut dials = Vec::new();
    for step in 0..600 {
        let now = ms(step * 100);
        client(&mut guest, step);
        guest.handle_part(now, FIRST);
        for output in outputs(&mut guest, now) {
            match output {
                GuestOutput::Dial { .. } => dials.push(now),
                GuestOutput::Close(FIRST) => return (dials, Some(now)),
                _ => {}
            }
        }
    }
    (dials, None)
}

#[test]
fn a_view_whose_bytes_arrive_keeps_its_link_and_gets_ever_fewer_rivals() {
    let (mut dials, closed_at) = on_a_full_link(|_, _| {});
    dials.dedup();
    dials.retain(|at| *at >= ms(20_000));
    assert!(closed_at.is_none() && (1..=3).contains(&dials.len()), "{closed_at:?}, {dials:?}");
}

#[test]
fn a_view_that_nobody_waits_for_stops() {
    let (_, closed_at) = on_a_full_link(|guest, step| {
        if step == 50 {
            guest.handle_cancel(1);
            guest.handle_scan(2, Some((0..1).collect()));
        }
    });
    assert_eq!(closed_at, Some(ms(7000)));
}

#[test]
fn a_client_that_asks_again_keeps_its_view_coming() {
    let (_, closed_at) = on_a_full_link(|guest, step| match step % 60 {
        49 => guest.handle_cancel(step / 60 + 1),
        59 => guest.handle_scan(step / 60 + 2, None),
        _ => {}
    });
    assert_eq!(closed_at, None);
}

/// When the guest stops the views of two scans, which are given up at 5 and at 15 s.
fn ends_of_abandoned_views(does_another_wait: bool) -> Vec<Time> {
    let (mut guest, certificate) = scanning(1, None);
    let (mut sending, mut ends) = (None, Vec::new());
    for step in 0..400 {
        let now = ms(step * 100);
        match step {
            50 | 150 => guest.handle_cancel(1),
            100 => guest.handle_scan(1, None),
            _ => {}
        }
        sending.into_iter().for_each(|link| guest.handle_part(now, link));
        for output in outputs(&mut guest, now) {
            match output {
                GuestOutput::Dial { link, .. } => guest.handle_opened(link),
                GuestOutput::Send { link, message: ToGateway::Ask(ask) }
                    if sending.replace(link) != Some(link) =>
                {
                    let (certificate, (path, marks)) =
                        (certificate.clone().into(), Default::default());
                    let view = ToGuest::View { number: ask.number, certificate, path, marks };
                    guest.handle_message(now, link, view);
                }
                GuestOutput::Close(_) => ends.push(now),
                _ => {}
            }
        }
        // The poll that follows the first is for a voter's slot, which no client wants after the second scan.
        match step {
            60 => guest.handle_scan(2, Some((0..1).collect())),
            100 => guest.handle_cancel(2),
            200 if does_another_wait => guest.handle_scan(3, Some((1..2).collect())),
            _ => {}
        }
    }
    ends
}

#[test]
fn a_view_that_is_asked_for_after_it_was_given_up_gets_longer() {
    assert_eq!(ends_of_abandoned_views(false), [ms(7000), ms(31_000)]);
}

#[test]
fn a_view_gets_little_longer_while_another_scan_waits_behind_it() {
    assert_eq!(ends_of_abandoned_views(true), [ms(7000), ms(23_000)]);
}

/// The first gateways lie: each sends a true view in under a second, with no tags, again and again. A correct one takes 4 s.
#[test]
fn liars_that_repeat_a_stale_view_leave_a_slower_gateway_time_for_its_own() {
    let mut world = World::new(Setup::new(8));
    world.admit_guests(Crowd { light: 1, ..Crowd::default() });
    let (roster, value) = (world.roster.clone(), vec![0; VALUE_BYTES_MAX]);
    let (mut whole, digest) = (View::empty(roster.slots()), Digest::of(&value));
    (0..8).for_each(|slot| _ = whole.join(&Entry { slot, seq: 8, digest }));
    let ballot = Ballot::new(4, whole.hash(), whole.weight(), None);
    let topic = Subject::Ballot(ballot).topic(&roster);
    let votes = Vec::from_iter((0..).zip(&world.keys).map(|(id, keys)| keys.share(id, topic)));
    let certificate = Certificate { ballot, votes: roster.add_up(votes.iter()) };

    for liars_max in 0..=2 {
        let mut guest = Guest::new(roster.clone(), 8, SecretKeys::stand_in(8, 0), [0; 32]);
        guest.handle_scan(1, None);
        // For each link, whether it lies, and for how many steps it has been open.
        let (mut liars, mut open) = (BTreeSet::new(), BTreeMap::<LinkId, (bool, NodeId)>::new());
        let mut steps = (0..100).map(|step| ms(step * 100));
        while open.values().all(|(lies, age)| *lies || *age < 40) {
            let now = steps.next().unwrap_or_else(|| panic!("{liars_max} liars starve the scan"));
            for output in outputs(&mut guest, now) {
                if let GuestOutput::Dial { link, voter } = output {
                    liars.extend((liars.len() < liars_max).then_some(voter));
                    guest.handle_opened(link);
                    guest.handle_message(now, link, view(&certificate));
                    if liars.contains(&voter) {
                        guest.handle_message(now, link, slots(0..8, &value));
                    }
                    open.insert(link, (liars.contains(&voter), 0));
                } else if let GuestOutput::Close(link) = output {
                    open.remove(&link);
                }
            }
            for (link, (lies, age)) in &mut open {
                *age += 1;
                let last = ToGuest::Slots { number: 1, slots: Vec::new(), is_last: true };
                let messages = match (*age % 5, *lies) {
                    (0, true) => vec![last, view(&certificate), slots(0..8, &value)],
                    (0, false) => vec![slots(*age / 5 - 1..*age / 5, &value)],
                    _ => Vec::new(),
                };
                messages.into_iter().for_each(|it| guest.handle_message(now, *link, it));
            }
        }
    }
}
