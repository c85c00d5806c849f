//! Divides the process's open files among those who can make it open one.
//!
//! A node that cannot open its log must stop, so all shares together stay below the limit.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stillframe_api::Capacity;

/// For the log, small files, listeners, lookups of names and the threads' own.
const OWN: usize = 64;
const PER_MEMBER: usize = 4;

/// How many sockets each kind of caller may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shares {
    /// Peers that have yet to show their key.
    pub strangers: usize,
    pub clients: Capacity,
    /// Guests that have shown their key, and those that have yet to.
    pub seats: usize,
    pub porch: usize,
    /// Followers of both kinds.
    pub feeds: usize,
}

impl Shares {
    /// Raises the process's limit as far as it may, and divides that.
    pub fn of_process(members: usize) -> Self {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self::of(limit.try_into().unwrap_or(usize::MAX), members)
    }

    pub fn of(limit: usize, members: usize) -> Self {
        // Few members use all of theirs, so a limit that is too low for that still leaves some for clients.
        let mut left = limit - (OWN + PER_MEMBER * members).min(limit / 4 * 3);
        let mut take = |most: usize, fifths: usize| {
            let share = (left / 5 * fifths).clamp(1, most);
            left = left.saturating_sub(share);
            share
        };
        let strangers = take((limit / 8).clamp(1, 1024), 2);
        let connections = take(Capacity::MAX.connections, 3);
        let (seats, porch) = (take(1024, 3), take(512, 3));
        let feeds = take(440, 1);
        let waiting = take(Capacity::MAX.waiting, 5);
        Self { strangers, clients: Capacity { connections, waiting }, seats, porch, feeds }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_shares_together_leave_room_for_the_members_and_the_disk() {
        for members in [1, 4, 100, 600] {
            for limit in [1024, 2048, 4096, 8192, 65_536].map(|it| it + PER_MEMBER * members) {
                let Shares { strangers, clients, seats, porch, feeds } = Shares::of(limit, members);
                let shared =
                    strangers + clients.connections + clients.waiting + seats + porch + feeds;
                assert!(shared + PER_MEMBER * members + OWN <= limit, "{members} in {limit}");
            }
        }
    }

    #[test]
    fn the_limit_that_the_manual_asks_for_gives_every_share_in_full() {
        for members in [1, 600, 2000] {
            assert_eq!(Shares::of(4 * members + 8192, members), Shares::of(usize::MAX, members));
        }
    }
}
