//! Divides the process's open files among those who can make it open one.
//!
//! A node that cannot open its log must stop, so all shares together stay below the limit.

use std::fs::read_to_string;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stillframe_api::Capacity;

/// For the log, small files, listeners, lookups of names and the threads' own.
const OWN: usize = 64;
const PER_MEMBER: usize = 4;
/// So many guests are seated whatever the memory.
const SEATS_USUAL: usize = 1024;
/// A seat takes about 16 KiB, and guests may have a quarter of the memory.
const MEMORY_A_SEAT: u64 = 64 << 10;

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
        Self::of(limit.try_into().unwrap_or(usize::MAX), members).within(memory().unwrap_or(0))
    }

    fn within(self, memory: u64) -> Self {
        let most = SEATS_USUAL.max((memory / MEMORY_A_SEAT).try_into().unwrap_or(usize::MAX));
        Self { seats: self.seats.min(most), ..self }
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
        let (seats, porch) = (take(SEATS_USUAL, 3), take(512, 3));
        let feeds = take(440, 1);
        let waiting = take(Capacity::MAX.waiting, 5);
        // Guests get most of what is left. The rest is for members that are added later.
        let seats = seats + left / 16 * 15;
        Self { strangers, clients: Capacity { connections, waiting }, seats, porch, feeds }
    }
}

/// The machine's bytes, or the lowest limit of the process's control group and those above it.
fn memory() -> Option<u64> {
    let machine = read_to_string("/proc/meminfo").ok()?;
    let kib: u64 = machine.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse().ok()?;
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = groups.lines().find_map(|it| it.strip_prefix("0::/")).unwrap_or_default();
    let limit = |group: &std::path::Path| {
        read_to_string(group.join("memory.max")).ok()?.trim().parse().ok()
    };
    let own = std::path::Path::new("/sys/fs/cgroup").join(own);
    own.ancestors().filter_map(limit).chain([kib << 10]).min()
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
            let shares = |limit| Shares::of(limit, members).within(0);
            assert_eq!(shares(4 * members + 8192), shares(usize::MAX));
        }
    }

    #[test]
    fn further_files_seat_further_guests_as_far_as_the_memory_allows() {
        let seats = |limit, mib: u64| Shares::of(limit, 31).within(mib << 20).seats;
        assert!(seats(16_384, 1024) > 7000);
        assert_eq!([32, 256].map(|mib| seats(65_536, mib)), [1024, 4096]);
        assert!(memory() > Some(1 << 20));
    }
}
