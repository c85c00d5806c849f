//! What one run does to its cluster.

use anyhow::{Error, Result};
use clap::ValueEnum;
use stillframe_liars::guests::FeedChoice;
use stillframe_liars::{Choice, Kind};

use crate::fault::Fault;

const LARGEST: &str = "largest-values";
/// It comes before the name of a lie of the feed.
const FEED: &str = "feed:";

#[derive(Clone)]
pub(crate) struct Scenario {
    pub name: String,
    pub lies: Option<Choice>,
    pub feed_lies: Option<FeedChoice>,
    /// One after another, each in its own share of the run.
    pub faults: Vec<Fault>,
    /// Whether the load is followed by [`crate::largest::survive`].
    pub ends_with_largest: bool,
}

impl Scenario {
    /// `each-lie`, `each-feed-lie` and `each-fault` stand for several.
    pub fn parse(text: &str) -> Result<Vec<Self>> {
        let names: Vec<String> = match text {
            "each-lie" => Kind::ALL.iter().map(|kind| kind.name.into()).collect(),
            "each-feed-lie" => {
                FeedChoice::mixed().names().iter().map(|name| format!("{FEED}{name}")).collect()
            }
            "each-fault" => fault_names(),
            _ => vec![text.into()],
        };
        names.into_iter().map(Self::one).collect()
    }

    fn one(name: String) -> Result<Self> {
        let (mut lies, mut faults) = (Vec::new(), Vec::new());
        let of_feed = Vec::from_iter(name.split('+').flat_map(|part| part.strip_prefix(FEED)));
        let feed_lies = (!of_feed.is_empty()).then(|| of_feed.join("+").parse());
        let feed_lies = feed_lies.transpose().map_err(Error::msg)?;
        let is_other = |part: &&str| !["none", LARGEST].contains(part) && !part.starts_with(FEED);
        for part in name.split('+').filter(is_other) {
            match Fault::from_str(part, true) {
                Ok(fault) => faults.push(fault),
                Err(_) => lies.extend(part.parse::<Choice>().map_err(unknown)?.0),
            }
        }
        let ends_with_largest = name.split('+').any(|part| part == LARGEST);
        let lies = (!lies.is_empty()).then_some(Choice(lies));
        Ok(Self { name, lies, feed_lies, faults, ends_with_largest })
    }
}

fn fault_names() -> Vec<String> {
    Fault::value_variants().iter().map(Fault::to_string).chain([LARGEST.into()]).collect()
}

fn unknown(lies: String) -> Error {
    anyhow::anyhow!("{lies}, or one of the faults [{}]", fault_names().join(", "))
}
