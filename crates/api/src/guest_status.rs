//! A guest's state in plain words.

use stillframe_client::wire::Kind;
use stillframe_client::{Standing, Status};
use stillframe_core::Roster;

/// `unlisted_in` is the roster of a voter that did not know the node's key.
pub(crate) fn summary(report: &Status, roster: &Roster, unlisted_in: Option<u32>) -> String {
    let Status { slot, members, quorum, lead, .. } = report;
    let name = roster.name(*slot).map(|it| format!(" ({it})")).unwrap_or_default();
    let who = match report.kind {
        Kind::Observer => format!("Observer {slot}{name}"),
        Kind::Follower => format!("Follower {slot}{name}"),
        _ => format!("Light site {slot}{name}"),
    };
    match (unlisted_in, report.quorum_heard_ago_ms) {
        _ if report.ready => format!("{who} is serving, by way of node {lead}."),
        (Some(number), _) => format!(
            "{who} is not in roster {number}, which the voters are under: submit the change that \
             admits it."
        ),
        _ if report.stalled => format!(
            "{who} hears a quorum, but its updates do not finish: see the status at a voter."
        ),
        (_, Some(_)) if report.standing == Standing::CatchingUp => {
            format!("{who} is catching up after a start, which takes one round.")
        }
        (_, ago) => {
            let since = ago
                .map_or("since it started".into(), |it| format!("for {:.1} s", it as f64 / 1000.0));
            format!(
                "{who} has not heard from a quorum ({quorum} of {members} voters) {since}: check \
                 that it can dial their peer ports, and see the status at one of them."
            )
        }
    }
}
