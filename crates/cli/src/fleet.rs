//! `stillframe status --fleet`, as text for people.

use stillframe_client::fleet::{Cause, Fleet, Site, SiteState};
use stillframe_core::roster::Versions;
use stillframe_core::roster::labels::NAME;

use crate::display::escape;

const HEADINGS: [&str; 12] = [
    "SLOT", "SITE", "REGION", "STATE", "CAUSE", "ANSWER", "LAG*", "TRIP*", "SYNC*", "PAUSED*",
    "VERSION*", "WIRE*",
];

pub fn table(fleet: &Fleet) -> String {
    let rows =
        Vec::from_iter([HEADINGS.map(String::from)].into_iter().chain(fleet.sites.iter().map(row)));
    let width =
        |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; HEADINGS.len()] = std::array::from_fn(width);
    let mut text = String::new();
    for row in &rows {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:<width$}  "));
        text += String::from_iter(cells).trim_end();
        text.push('\n');
    }
    format!(
        "{text}\n* The site's own word, on which the likely cause rests too. The rest is what node {} \
         has seen.\nTimes are in ms, and the lag in rounds.\n",
        fleet.slot
    )
}

fn row(site: &Site) -> [String; HEADINGS.len()] {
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
    let cells = [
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
    ];
    cells.map(|cell| cell.unwrap_or("-".into()))
}
