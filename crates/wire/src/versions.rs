//! The wire versions that this release speaks.

use stillframe_kernel::roster::Versions;
use stillframe_kernel::{Halt, Roster};

/// The newest that this release speaks. Each roster says which one is in force.
pub const WIRE_VERSION: u16 = 9;

pub const OWN_VERSIONS: Versions = Versions { oldest: 8, newest: WIRE_VERSION };

/// H13: a voter takes no part under a roster whose version it does not speak.
pub fn check_version(roster: &Roster) -> Result<(), Halt> {
    let (version, spoken) = (roster.wire_version(), OWN_VERSIONS);
    let refusal = Halt::Version { roster: roster.number(), version, spoken };
    if spoken.contains(version) { Ok(()) } else { Err(refusal) }
}
