//! The list of lies.

use std::fmt;
use std::str::FromStr;

use crate::liar::Lie;
use crate::voters;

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
    pub const ALL: &[Self] = &[Self::of::<voters::Silent>("silent", Role::Member)];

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
