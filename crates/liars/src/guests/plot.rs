//! Which lies of the feed a run has, and who tells them.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use fastrand::Rng;
use stillframe_core::members::Members;
use stillframe_core::{NodeId, Roster};

use super::{FeedLie, FollowerLie, GatewayLie};

/// Written as names joined by `+`. `upstreams` is all that a feeder can tell, and `mixed` adds the hostile followers'.
#[derive(Clone, Debug, Default)]
pub struct FeedChoice {
    pub by_feeders: Vec<GatewayLie>,
    pub by_followers: Vec<FollowerLie>,
}

/// Who tells which. A follower may be in both lists.
#[derive(Clone, Debug, Default)]
pub struct FeedCast {
    pub feeders: BTreeMap<NodeId, GatewayLie>,
    pub hostile: BTreeMap<NodeId, FollowerLie>,
}

/// `DropPolls` as `drop-polls`.
fn name_of(lie: &impl fmt::Debug) -> String {
    let name = format!("{lie:?}").replace("Feed(", "").replace(')', "");
    let words =
        name.chars().flat_map(|it| it.is_uppercase().then_some('-').into_iter().chain([it]));
    String::from_iter(words.skip(1)).to_lowercase()
}

impl FeedChoice {
    pub fn mixed() -> Self {
        let by_feeders = GatewayLie::ALL.into_iter().chain(FeedLie::ALL.map(GatewayLie::Feed));
        Self { by_feeders: by_feeders.collect(), by_followers: FollowerLie::ALL.into() }
    }

    pub fn names(&self) -> Vec<String> {
        self.by_feeders.iter().map(name_of).chain(self.by_followers.iter().map(name_of)).collect()
    }

    /// The `voters` lie, and so many followers, which the seed picks. They take the lies in turn.
    pub fn cast(&self, roster: &Roster, voters: &Members, followers: usize, seed: u64) -> FeedCast {
        let (mut rng, mut choice) = (Rng::with_seed(seed), self.clone());
        let mut picked =
            Vec::from_iter(roster.owners().iter().filter(|id| roster.is_follower(*id)));
        rng.shuffle(&mut picked);
        picked.truncate(followers);
        rng.shuffle(&mut choice.by_feeders);
        let feeders =
            voters.iter().chain(picked.clone()).zip(choice.by_feeders.into_iter().cycle());
        let hostile = picked.into_iter().zip(choice.by_followers.into_iter().cycle());
        FeedCast { feeders: feeders.collect(), hostile: hostile.collect() }
    }
}

impl FeedCast {
    pub fn liars(&self) -> Members {
        self.feeders.keys().chain(self.hostile.keys()).copied().collect()
    }
}

impl FromStr for FeedChoice {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut choice = Self::default();
        for name in text.split('+').map(str::to_lowercase) {
            let Self { mut by_feeders, mut by_followers } = Self::mixed();
            by_feeders.retain(|it| ["mixed", "upstreams", &name_of(it)].contains(&&*name));
            by_followers.retain(|it| ["mixed", &name_of(it)].contains(&&*name));
            if by_feeders.is_empty() && by_followers.is_empty() {
                let names = Self::mixed().names().join(", ");
                return Err(format!("no lie of the feed is named {name:?}: try one of {names}"));
            }
            choice.by_feeders.extend(by_feeders);
            choice.by_followers.extend(by_followers);
        }
        Ok(choice)
    }
}

impl fmt::Display for FeedChoice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.names().join("+"))
    }
}

#[test]
fn a_choice_is_written_as_it_is_read() {
    let (text, mixed) = ("spoil-tags+drop-polls+flood", FeedChoice::mixed().to_string());
    assert_eq!(text.parse::<FeedChoice>().unwrap().to_string(), text);
    assert_eq!(mixed.parse::<FeedChoice>().unwrap().to_string(), mixed);
    assert!("hoard".parse::<FeedChoice>().unwrap_err().contains("drip"));
}
