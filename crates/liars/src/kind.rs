//! The list of lies.

use std::fmt;
use std::str::FromStr;

use crate::liar::Lie;
use crate::{any, floods, leads, owners, relays, voters};

/// The part that a member must play before it can tell a lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It signs for its slot by itself, and never answers its clients' updates.
    Owner,
    /// It is honest until it leads.
    Lead,
    /// It needs entries or calls to pass on, which takes more than 12 members.
    Relay,
    Member,
}

#[derive(Clone, Copy)]
pub struct Kind {
    pub name: &'static str,
    pub role: Role,
    pub(crate) make: fn() -> Box<dyn Lie>,
}

impl Kind {
    pub const ALL: &[Self] = &[
        Self::of::<owners::Equivocate>("equivocate", Role::Owner),
        Self::of::<owners::BadSignature>("bad-signature", Role::Owner),
        Self::of::<owners::BadDelta>("bad-delta", Role::Owner),
        Self::of::<owners::Withhold>("withhold", Role::Owner),
        Self::of::<owners::StaleSeq>("stale-seq", Role::Owner),
        Self::of::<owners::Bloat>("bloat", Role::Owner),
        Self::of::<leads::Fork>("fork", Role::Lead),
        Self::of::<leads::Forge>("forge", Role::Lead),
        Self::of::<leads::Miscode>("miscode", Role::Lead),
        Self::of::<leads::CensorSlot>("censor-slot", Role::Lead),
        Self::of::<leads::CensorScanner>("censor-scanner", Role::Lead),
        Self::of::<leads::Hide>("hide", Role::Lead),
        Self::of::<leads::Hoard>("hoard", Role::Lead),
        Self::of::<leads::Stall>("stall", Role::Lead),
        Self::of::<leads::Abandon>("abandon", Role::Lead),
        Self::of::<leads::Dawdle>("dawdle", Role::Lead),
        Self::of::<leads::Stifle>("stifle", Role::Lead),
        Self::of::<leads::Usurp>("usurp", Role::Lead),
        Self::of::<relays::Swallow>("swallow", Role::Relay),
        Self::of::<relays::Skim>("skim", Role::Relay),
        Self::of::<relays::Corrupt>("corrupt", Role::Relay),
        Self::of::<relays::Delay>("delay", Role::Relay),
        Self::of::<relays::FalseAlarm>("false-alarm", Role::Relay),
        Self::of::<relays::Offbeat>("offbeat", Role::Member),
        Self::of::<voters::Silent>("silent", Role::Member),
        Self::of::<voters::SignAnything>("sign-anything", Role::Member),
        Self::of::<voters::BadShare>("bad-share", Role::Member),
        Self::of::<voters::BadTag>("bad-tag", Role::Member),
        Self::of::<voters::FalseVote>("false-vote", Role::Member),
        Self::of::<voters::FalseRefusal>("false-refusal", Role::Member),
        Self::of::<voters::FalseAnswer>("false-answer", Role::Member),
        Self::of::<voters::SlowPong>("slow-pong", Role::Member),
        Self::of::<voters::Slander>("slander", Role::Member),
        Self::of::<floods::Flood<floods::Fetches>>("flood-fetches", Role::Member),
        Self::of::<floods::Flood<floods::Asks>>("flood-asks", Role::Member),
        Self::of::<floods::Flood<floods::Pleas>>("flood-pleas", Role::Member),
        Self::of::<floods::Flood<floods::Calls>>("flood-calls", Role::Member),
        Self::of::<floods::Flood<floods::Entries>>("flood-entries", Role::Member),
        Self::of::<floods::Flood<floods::Polls>>("flood-polls", Role::Member),
        Self::of::<floods::Flood<floods::More>>("flood-more", Role::Member),
        Self::of::<any::Rival>("rival", Role::Member),
        Self::of::<any::Twins>("twins", Role::Member),
        Self::of::<any::Replay>("replay", Role::Member),
        Self::of::<any::Garble>("garble", Role::Member),
    ];

    const fn of<L: Lie + Default + 'static>(name: &'static str, role: Role) -> Self {
        Self { name, role, make: || Box::new(L::default()) }
    }
}

impl FromStr for Kind {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let kind = Self::ALL.iter().find(|kind| kind.name.eq_ignore_ascii_case(name));
        kind.copied().ok_or_else(|| format!("no lie is named {name:?}: try one of {:?}", Self::ALL))
    }
}

impl fmt::Debug for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name)
    }
}

/// The lies that a run's liars share out. Written as `mixed`, or as names joined by `+`.
#[derive(Clone, Debug)]
pub struct Choice(pub Vec<Kind>);

impl Choice {
    pub fn mixed() -> Self {
        Self(Kind::ALL.to_vec())
    }
}

impl From<Kind> for Choice {
    fn from(kind: Kind) -> Self {
        Self(vec![kind])
    }
}

impl FromStr for Choice {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.eq_ignore_ascii_case("mixed") {
            return Ok(Self::mixed());
        }
        text.split('+').map(str::parse).collect::<Result<_, _>>().map(Self)
    }
}

impl fmt::Display for Choice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.0.iter().map(|kind| kind.name).collect();
        f.pad(&if names.len() == Kind::ALL.len() { "mixed".into() } else { names.join("+") })
    }
}
