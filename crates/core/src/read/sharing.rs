//! Lets guests' polls, and the reports on them, share a packet with others for the same member.

use std::collections::{BTreeMap, VecDeque};

use crate::message::{Poll, Read};
use crate::{Message, NodeId, Output};

/// So many polls fit one datagram, and so many reports on a block of 75.
const POLLS_MAX: usize = 32;
const REPORTS_MAX: usize = 4;

/// The one recipient of a poll or a report, and whether that is for a guest.
fn address(output: &Output) -> Option<(NodeId, bool)> {
    let Output::Send { to, message: Message::Read(read) } = output else { return None };
    match (&to[..], read) {
        (&[to], Read::Poll(poll)) => Some((to, poll.request.guest.is_some())),
        (&[to], Read::Report(report)) => Some((to, report.is_for_guest)),
        _ => None,
    }
}

/// What one packet may hold. A hub passes a misdirected poll on, so a liar must not have it send many.
pub(super) fn unshare(polls: Vec<Poll>) -> impl Iterator<Item = Read> {
    let allowed = |(at, poll): &(usize, Poll)| *at == 0 || poll.request.guest.is_some();
    polls.into_iter().take(POLLS_MAX).enumerate().filter(allowed).map(|(_, it)| Read::Poll(it))
}

pub(super) fn share_packets(outputs: &mut VecDeque<Output>) {
    let is_guests = |it: &Output| address(it).is_some_and(|(_, is_guests)| is_guests);
    if !outputs.iter().any(is_guests) {
        return;
    }
    let mut groups = BTreeMap::<NodeId, (Vec<_>, Vec<_>)>::new();
    for output in std::mem::take(outputs) {
        match (address(&output), output) {
            (Some((to, _)), Output::Send { message: Message::Read(read), .. }) => {
                let (polls, reports) = groups.entry(to).or_default();
                match read {
                    Read::Poll(poll) => polls.push(poll),
                    Read::Report(report) => reports.push(*report),
                    _ => unreachable!("nothing else has an address"),
                }
            }
            (_, output) => outputs.push_back(output),
        }
    }
    for (to, (mut polls, reports)) in groups {
        polls.sort_by_key(|it| it.request.guest.is_some());
        let polls = polls.chunk_by(|_, next| next.request.guest.is_some());
        let polls = polls.flat_map(|some| some.chunks(POLLS_MAX)).map(|some| match some {
            [poll] => Read::Poll(*poll),
            _ => Read::Polls(some.into()),
        });
        let reports = reports.chunks(REPORTS_MAX).map(|some| match some {
            [report] => Read::Report(report.clone().into()),
            _ => Read::Reports(some.into()),
        });
        let send = |read| Output::Send { to: vec![to], message: Message::Read(read) };
        outputs.extend(polls.chain(reports).map(send));
    }
}
