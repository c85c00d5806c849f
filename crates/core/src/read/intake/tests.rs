use std::sync::Arc;

use super::*;
use crate::crypto::SecretKeys;
use crate::message::Nonce;
use crate::read::proxy::gathering;
use crate::roster::{Follower, GuestEdit, GuestKeys, Limits};
use crate::{Message, Output, Roster, Tuning};

const SENDING_MILLIS: u32 = 3000;

/// For three seconds of late rounds, the gateways pass on `each_second` polls. Returns how many that makes, how many
/// of them hubs put to one block, and the longest that one waited.
fn poll_for(voters: u32, followers: u32, homes: u32, each_second: u32) -> (u32, u32, Duration) {
    let keys = |id| GuestKeys::from(&SecretKeys::stand_in(id, 0).public());
    let follower = |id| Follower { keys: keys(id), location: Default::default() };
    let (first_home, slots) = (voters + followers, voters + followers + homes);
    let mut edits = Vec::new();
    let follow = GuestEdit::Follow((voters..first_home).map(follower).collect());
    edits.extend((followers > 0).then_some(follow));
    let admit = GuestEdit::Admit((first_home..slots).map(keys).collect(), Some(Limits::default()));
    edits.extend((homes > 0).then_some(admit));
    let roster = Arc::new(Roster::stand_in_with(voters as usize, 1, edits).0);
    let voter = |id| {
        let cx = Context::new(roster.clone(), id, Tuning::default(), [0; 32], Time::ZERO);
        (Context { strain: Duration::from_millis(200), ..cx }, Intake::default())
    };
    let mut all = Vec::from_iter((0..voters).map(voter));
    let (rota, trips) = (Rota::new(&all[0].0), RoundTrips::default());
    let (mut sent, mut asked, mut longest, mut under_way) = (0, 0, 0, Vec::new());
    for millis in 0..SENDING_MILLIS + 2000 {
        all.iter_mut().for_each(|(cx, _)| cx.now = Time::from_millis(millis.into()));
        while sent < (millis + 1).min(SENDING_MILLIS) * each_second / 1000 {
            let (cx, mut nonce) = (&all[(sent % voters) as usize].0, Nonce::default());
            nonce.0[..4].copy_from_slice(&millis.to_le_bytes());
            let (singly, thorough, idle) = Default::default();
            let guest = Some(voters + sent % (followers + homes));
            let request = Request { nonce, singly, thorough, idle, guest };
            let tick = rota.next_tick(cx, trips, 0, gathering(cx, trips));
            let poll = Poll { scanner: cx.me, tick, hops: 0, request };
            under_way.push((cx.me, rota.hub(cx, 0, tick), poll));
            sent += 1;
        }
        for (from, hub, poll) in under_way.drain(..) {
            let (cx, intake) = &mut all[hub as usize];
            intake.handle_poll(cx, (&rota, trips), from, poll);
        }
        for (cx, intake) in &mut all {
            for (_, request) in intake.take_due(cx).unwrap_or_default().polls {
                let sent_at = u32::from_le_bytes(*request.nonce.0.first_chunk().unwrap());
                (asked, longest) = (asked + 1, longest.max(millis - sent_at));
            }
            let to_others = cx.outputs.drain(..).flat_map(|it| match it {
                Output::Send { to, message } => Some((to[0], message)),
                _ => None,
            });
            for (hub, message) in to_others.chain(cx.loopback.drain(..).map(|it| (cx.me, it))) {
                let Message::Read(Read::Poll(poll)) = message else { continue };
                under_way.push((cx.me, hub, poll));
            }
        }
    }
    (sent, asked, Duration::from_millis(longest.into()))
}

#[test]
fn hubs_that_are_short_of_time_drop_no_poll_of_569_followers() {
    let (sent, asked, longest) = poll_for(31, 569, 0, 569 * 5);
    assert_eq!((sent, asked), (569 * 15, 569 * 15));
    assert!(longest < Duration::from_secs(1), "{longest:?}");
}

#[test]
fn hubs_that_are_short_of_time_serve_the_whole_budget_of_any_fleet() {
    for (voters, followers, homes) in
        [(31, 0, 2000), (121, 479, 2000), (121, 0, 2000), (600, 0, 2000)]
    {
        for each_second in [1700, FLEET_POLLS_PER_SECOND] {
            let (sent, asked, longest) = poll_for(voters, followers, homes, each_second);
            let case =
                format!("{each_second} a second among {voters} and {followers}: {longest:?}");
            assert_eq!(asked, sent, "{case}");
            assert!(longest < Duration::from_millis(500), "{case}");
        }
    }
}
