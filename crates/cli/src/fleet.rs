//! `stillframe status --fleet`, as text for people.

use stillframe_client::fleet::{Cause, Fleet, Follower, Site, SiteState};
use stillframe_core::NodeId;
use stillframe_core::roster::Versions;
use stillframe_core::roster::labels::NAME;

use crate::display::escape;

const HEADINGS: [&str; 12] = [
    "SLOT", "SITE", "REGION", "STATE", "CAUSE", "ANSWER", "LAG*", "TRIP*", "SYNC*", "PAUSED*",
    "VERSION*", "WIRE*",
];
const FOLLOWER_HEADINGS: [&str; 7] =
    ["SLOT", "FOLLOWER", "REGION", "STATE", "GATEWAYS", "UPSTREAM*", "LAG*"];

pub fn table(fleet: &Fleet) -> String {
    let mut text = columns(HEADINGS, fleet.sites.iter().map(row));
    if !fleet.followers.is_empty() {
        text += &columns(FOLLOWER_HEADINGS, fleet.followers.iter().map(follower_row));
    }
    text += &format!(
        "* The site's own word, on which the likely cause rests too. The rest is what node {} \
         has seen.\nTimes are in ms, and the lag in rounds.\n",
        fleet.slot
    );
    let slow = list(fleet.sites.iter().filter(|it| it.should_follow).map(|it| it.slot));
    if let Some(slots) = slow {
        text += &format!(
            "\nThese voters cannot keep the rounds' pace: {slots}. If that lasts, make them \
             followers. See `stillframe roster demote --help`.\n"
        );
    }
    text
}

/// A table, and an empty line.
fn columns<const N: usize>(
    headings: [&str; N],
    rows: impl Iterator<Item = [Option<String>; N]>,
) -> String {
    let rows = rows.map(|row| row.map(|cell| cell.unwrap_or("-".into())));
    let rows = Vec::from_iter([headings.map(String::from)].into_iter().chain(rows));
    let width =
        |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    let mut text = String::new();
    for row in &rows {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:<width$}  "));
        text += String::from_iter(cells).trim_end();
        text.push('\n');
    }
    text + "\n"
}

fn list(slots: impl Iterator<Item = NodeId>) -> Option<String> {
    Some(Vec::from_iter(slots.map(|it| it.to_string())).join(",")).filter(|it| !it.is_empty())
}

fn follower_row(site: &Follower) -> [Option<String>; FOLLOWER_HEADINGS.len()] {
    let state = match site.upstream {
        _ if site.gateways.is_empty() => "unheard",
        Some(_) => "following",
        None => "not fed",
    };
    [
        Some(site.slot.to_string()),
        site.labels.get(NAME).map(|name| escape(name)),
        Some(escape(&site.region)),
        Some(state.into()),
        list(site.gateways.iter().copied()),
        site.upstream.map(|it| it.to_string()),
        site.lag.map(|it| it.to_string()),
    ]
}

fn row(site: &Site) -> [Option<String>; HEADINGS.len()] {
    let state = match site.state {
        SiteState::NotVoting if site.own_word.as_ref().is_some_and(|it| it.catching_up) => {
            "catching up"
        }
        SiteState::Voting => "voting",
        SiteState::Slow => "slow",
        SiteState::NotVoting => "not voting",
        SiteState::Unheard => "unheard",
        SiteState::Shunned => "ignored",
        SiteState::Lying => "lying",
    };
    let cause = site.cause.map(|cause| match cause {
        Cause::Link => "link",
        Cause::Disk => "disk",
        Cause::Processor => "processor",
    });
    let (word, time) = (site.own_word.as_ref(), |ms: f64| format!("{ms:.1}"));
    [
        Some(site.slot.to_string()),
        Some(escape(site.labels.get(NAME).unwrap_or(&site.address))),
        Some(escape(&site.region)),
        Some(state.into()),
        cause.map(String::from),
        site.answer_ms.map(time),
        word.map(|it| it.lag.to_string()),
        word.map(|it| time(it.round_trip_ms)),
        word.and_then(|it| it.sync_ms).map(time),
        word.map(|it| format!("{}%", it.paused_percent)),
        word.map(|it| escape(&it.version)),
        word.map(|it| it.wire_versions)
            .map(|[oldest, newest]| Versions { oldest, newest }.to_string()),
    ]
}
