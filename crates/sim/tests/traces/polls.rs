//! Answers that must not make a view look fresh (R10, R13).

use std::sync::Arc;

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use stillframe_core::kernel::{Freshness, Kernel, Release, Storage, Time, Witness};
use stillframe_core::lattice::Height;
use stillframe_core::message::{Nonce, Read, Report, Tags};
use stillframe_core::{Message, NodeId};
use stillframe_sim::process::{Parcel, Pid};
use stillframe_sim::{Setup, Verdict, World, ms};

use crate::script::{Mode, Script, cluster, ids, sent_by};

/// What makes and checks tags with that member's keys.
pub fn witness(world: &World, pid: Pid) -> Arc<Witness> {
    let storage = Storage { records: Vec::new(), checkpoint_after_bytes: 0 };
    let (roster, keys) = (world.roster.clone(), world.keys[pid].clone());
    Kernel::new(roster, pid as NodeId, keys, storage, Nonce::default()).witness().clone()
}

/// A liar's answer to a hub: that it has never voted.
pub fn from_the_past(liar: &Witness, message: &Message) -> Option<Message> {
    let Message::Read(Read::Question { number, scanners, .. }) = message else { return None };
    let voted = Height::default();
    let tags = scanners.iter().map(|(id, nonce)| liar.forge_tag(*id, *nonce, voted)).collect();
    Some(Read::Stated { number: *number, voted: voted.into(), tags, abstains: false }.into())
}

/// The node was cut off while an update was acknowledged, and is then fed all that it ever heard.
#[test]
fn old_replies_for_a_new_scan() {
    let (mut script, [b, x, y, z]) = cluster();
    let scan = script.scan(x);
    script.answer(scan);
    let old = script.transport.log.clone().unwrap();
    script.block(Verdict::Drop, move |from, to, _| from == x || to == x);
    let update = script.update(y);
    let (seq, _) = script.answer(update).saved.unwrap();

    let scan = script.scan(x);
    script.forget();
    let asked = |it: &Message| match it {
        Message::Read(Read::Question { number, .. }) => Some(*number),
        _ => None,
    };
    script.until("X polls", |world| sent_by(world, x).any(|it| asked(it).is_some()));
    let number = sent_by(&script, x).find_map(asked).unwrap();
    let mut renumbered = 0;
    for parcel in old.iter().filter(|it| it.from as usize != x) {
        script.deliver(x, parcel);
        // The hub's number is not signed, so a relay could put it right.
        if let Message::Read(Read::Stated { voted, tags, abstains, .. }) = parcel.message.clone() {
            let message = Read::Stated { number, voted, tags, abstains }.into();
            let (kind, Parcel { from, lane, bytes, .. }) = (parcel.kind.clone(), &**parcel);
            let parcel = Parcel { from: *from, message, kind, lane: *lane, bytes: *bytes };
            script.deliver(x, &Arc::new(parcel));
            renumbered += 1;
        }
    }
    script.wait(ms(100));
    assert!(renumbered >= 3 && script.clients.answer(scan).is_none());
    script.unblock();
    assert!(script.answer(scan).view.seq(y as NodeId) >= seq);
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_view_that_is_below_a_quorums_answers() {
    let (mut script, [b, x, y, z]) = cluster();
    script.block(Verdict::Drop, move |_, to, it| to == x && !matches!(it, Message::Read(_)));
    let update = script.update(y);
    let (seq, _) = script.answer(update).saved.unwrap();
    script.wait(ms(100));
    let scan = script.scan(x);
    script.forget();
    script.wait(ms(3000));
    let answers =
        |it: &Message| matches!(it, Message::Read(Read::Stated { tags, .. }) if !tags.is_empty());
    assert!([b, y, z].iter().all(|pid| sent_by(&script, *pid).any(answers)));
    assert!(script.clients.answer(scan).is_none());
    script.unblock();
    assert!(script.answer(scan).view.seq(y as NodeId) >= seq);
    script.finish(&[b, x, y, z]);
}

/// Member 1 of 16 hears only one hub in each block, and those lie. They report what `forge` makes of the hub, the
/// nonce and the block. Says whether its scan returns.
fn is_fooled(forge: impl Fn(&World, Pid, Nonce, &[NodeId]) -> Vec<Tags>) -> bool {
    let mut script = Script::settled(Setup::new(16));
    let (grid, x) = (script.grid(), 1);
    let hubs = Vec::from_iter((0..grid.blocks()).map(|at| grid.block_members(at)[0] as usize));
    assert!(!hubs.contains(&x));
    script.cast(&hubs, Mode::Silent);
    let liars = hubs.clone();
    script.block(Verdict::Drop, move |from, to, _| to == x && !liars.contains(&from));
    let (scan, mut reports) = (script.scan(x), 0);
    for _ in 0..100 {
        script.forget();
        script.wait(ms(5));
        let nonces = sent_by(&script, x).filter_map(|it| match it {
            Message::Read(Read::Poll(poll)) => Some(poll.request.nonce),
            _ => None,
        });
        for nonce in Vec::from_iter(nonces) {
            for (block, &hub) in (0..).zip(&hubs) {
                let parts = forge(&script, hub, nonce, grid.block_members(block.into()));
                let (abstaining, crowded) = Default::default();
                let report = Report {
                    nonce,
                    block,
                    parts,
                    abstaining,
                    crowded,
                    beat: 0,
                    is_relayed: false,
                    is_for_guest: false,
                };
                script.send(hub, &ids(&[x]), Read::Report(Box::new(report)).into());
                reports += 1;
            }
        }
    }
    assert!(reports > 0);
    script.clients.answer(scan).is_some()
}

fn tag(world: &World, voter: Pid, nonce: Nonce, voted: Height) -> u64 {
    witness(world, voter).forge_tag(1, nonce, voted)
}

/// Says that the whole block has never voted.
fn whole_block(block: &[NodeId], tags: Vec<u64>) -> Vec<Tags> {
    vec![Tags {
        voted: Height::default().into(),
        voters: (0..block.len() as NodeId).collect(),
        tags,
    }]
}

/// The voters' true tags for that height, one by one or as their sum.
fn true_tags(
    world: &World,
    block: &[NodeId],
    nonce: Nonce,
    voted: Height,
    singly: bool,
) -> Vec<u64> {
    let tags = block.iter().map(|id| tag(world, (*id) as usize, nonce, voted));
    if singly { tags.collect() } else { vec![tags.fold(0, |sum, tag| sum ^ tag)] }
}

#[test]
fn answers_to_a_poll_that_the_voters_did_not_give() {
    for singly in [false, true] {
        let never = Height::default();
        assert!(is_fooled(|world, _, nonce, block| {
            whole_block(block, true_tags(world, block, nonce, never, singly))
        }));
        assert!(!is_fooled(|_, _, _, block| {
            whole_block(block, vec![0; if singly { block.len() } else { 1 }])
        }));
    }
}

#[test]
fn true_tags_for_another_height_or_nonce() {
    for singly in [false, true] {
        for voted in [Height { round: 1, weight: 0 }, Height { round: 0, weight: 1 }] {
            assert!(!is_fooled(|world, _, nonce, block| {
                whole_block(block, true_tags(world, block, nonce, voted, singly))
            }));
        }
        assert!(!is_fooled(|world, _, _, block| {
            whole_block(block, true_tags(world, block, Nonce::default(), Height::default(), singly))
        }));
    }
}

/// It asks the scanner to answer its own nonce, for each voter in turn as the scanner.
#[test]
fn the_scanners_own_tags_handed_back_to_it() {
    assert!(!is_fooled(|world, _, nonce, block| {
        let own = witness(world, 1);
        whole_block(
            block,
            block.iter().map(|id| own.forge_tag(*id, nonce, Height::default())).collect(),
        )
    }));
}

#[test]
fn one_voter_that_states_several_heights() {
    assert!(!is_fooled(|world, hub, nonce, block| {
        let place = block.iter().position(|id| *id as usize == hub).unwrap() as NodeId;
        let part = |voted: Height| Tags {
            voted: voted.into(),
            voters: [place].into_iter().collect(),
            tags: vec![tag(world, hub, nonce, voted)],
        };
        (0..block.len() as u64).map(|round| part(Height { round, weight: 0 })).collect()
    }));
}

/// A report names voters by a bitmap, so only the kernel's own caller could do this.
#[test]
fn a_voter_that_is_named_twice_in_a_sum_of_tags() {
    let world = World::new(Setup::new(4));
    let (mut freshness, never) = (Freshness::new(witness(&world, 1)), Height::default());
    freshness.handle_scan(7);
    let nonce = freshness.begin_poll(Time::ZERO, &mut ChaCha20Rng::from_seed([0; 32]));
    assert!(freshness.take_tags(nonce, never, &[0, 0, 2, 2, 3, 3], &[0]).is_empty());
    assert!(freshness.take_tags(nonce, never, &[0, 2, 3], &[]).is_empty());
    assert!(freshness.release().is_none());
    let sum = true_tags(&world, &[0, 2, 3], nonce, never, false);
    assert_eq!(freshness.take_tags(nonce, never, &[0, 2, 3], &sum), [0, 2, 3]);
    assert!(matches!(freshness.release(), Some(Release::Served { scans, .. }) if scans == [7]));
}

#[test]
fn answers_to_a_poll_that_began_before_the_scan() {
    let world = World::new(Setup::new(4));
    let (mut freshness, never) = (Freshness::new(witness(&world, 1)), Height::default());
    freshness.handle_scan(7);
    let nonce = freshness.begin_poll(Time::ZERO, &mut ChaCha20Rng::from_seed([0; 32]));
    freshness.handle_scan(8);
    freshness.take_tags(nonce, never, &[0, 2], &true_tags(&world, &[0, 2], nonce, never, true));
    assert!(freshness.release().is_none(), "two are no quorum");
    freshness.take_tags(nonce, never, &[3], &true_tags(&world, &[3], nonce, never, true));
    assert!(matches!(freshness.release(), Some(Release::Served { scans, .. }) if scans == [7]));
}
