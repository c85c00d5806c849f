//! When a packet from one host reaches another, if it does.

use std::collections::HashSet;
use std::time::{Duration, Instant};

/// A cellular link drops what would wait longer than this to be sent.
const QUEUE_MAX: Duration = Duration::from_millis(200);
/// What a slow host adds to all that it sends, and the share that it loses.
const SLOW_DELAY: Duration = Duration::from_millis(60);
const SLOW_LOSS: f64 = 0.01;

#[derive(Clone, clap::Args)]
pub struct Shape {
    /// The number of hosts. Host 0 is 10.99.0.1, and so on
    #[arg(long, value_parser = clap::value_parser!(u8).range(2..255))]
    pub hosts: u8,
    /// Each region is a run of hosts
    #[arg(long, default_value_t = 4)]
    pub regions: usize,
    /// The round trip between regions
    #[arg(long, default_value = "20ms", value_parser = humantime::parse_duration)]
    pub round_trip: Duration,
    /// The hosts that are on cellular links
    #[arg(long, value_delimiter = ',')]
    pub cellular: Vec<usize>,
    /// The round trip between such a host and any other
    #[arg(long, default_value = "80ms", value_parser = humantime::parse_duration)]
    pub cellular_round_trip: Duration,
    /// The percentage of packets that are lost on the way to or from it
    #[arg(long, default_value_t = 0.5)]
    pub cellular_loss: f64,
    /// What it can send, and receive
    #[arg(long, default_value_t = 20.0)]
    pub cellular_mbit: f64,
}

pub struct Links {
    shape: Shape,
    /// From whom to whom nothing passes.
    pub cuts: HashSet<(usize, usize)>,
    pub slow: HashSet<usize>,
    /// When each host's link will have sent all that it holds: upward, and downward.
    free_at: Vec<[Instant; 2]>,
}

impl Links {
    pub fn new(shape: Shape, now: Instant) -> Self {
        let free_at = vec![[now; 2]; shape.hosts.into()];
        Self { free_at, cuts: HashSet::new(), slow: HashSet::new(), shape }
    }

    pub fn arrival(
        &mut self,
        from: usize,
        to: usize,
        bytes: usize,
        now: Instant,
    ) -> Option<Instant> {
        let is_slow = self.slow.contains(&from);
        if self.cuts.contains(&(from, to)) || (is_slow && fastrand::f64() < SLOW_LOSS) {
            return None;
        }
        Some(self.usual_arrival(from, to, bytes, now)? + SLOW_DELAY * u32::from(is_slow))
    }

    fn usual_arrival(
        &mut self,
        from: usize,
        to: usize,
        bytes: usize,
        now: Instant,
    ) -> Option<Instant> {
        let Shape { cellular, cellular_loss, cellular_round_trip, .. } = &self.shape;
        if !cellular.contains(&from) && !cellular.contains(&to) {
            let region = |host| host * self.shape.regions / usize::from(self.shape.hosts);
            return Some(now + self.shape.round_trip / 2 * u32::from(region(from) != region(to)));
        }
        let (is_lost, delay) = (fastrand::f64() * 100.0 < *cellular_loss, *cellular_round_trip / 2);
        // Both queues are entered now, so that a long one at the sender holds up no one else.
        let sent_at = self.pass(from, 0, bytes, now).filter(|_| !is_lost)?;
        Some(self.pass(to, 1, bytes, now)?.max(sent_at) + delay)
    }

    fn pass(&mut self, host: usize, way: usize, bytes: usize, now: Instant) -> Option<Instant> {
        if !self.shape.cellular.contains(&host) {
            return Some(now);
        }
        let free_at = &mut self.free_at[host][way];
        (*free_at <= now + QUEUE_MAX).then(|| {
            let seconds = bytes as f64 * 8e-6 / self.shape.cellular_mbit;
            *free_at = now.max(*free_at) + Duration::from_secs_f64(seconds);
            *free_at
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn links(cellular: Vec<usize>, now: Instant) -> Links {
        let shape = Shape {
            hosts: 8,
            regions: 4,
            round_trip: Duration::from_millis(20),
            cellular,
            cellular_round_trip: Duration::from_millis(80),
            cellular_loss: 0.0,
            cellular_mbit: 8.0,
        };
        Links::new(shape, now)
    }

    #[test]
    fn only_packets_between_regions_are_delayed_and_a_cut_has_one_way() {
        let now = Instant::now();
        let mut links = links(Vec::new(), now);
        links.cuts.insert((2, 1));
        assert_eq!(links.arrival(0, 1, 100, now), Some(now));
        assert_eq!(links.arrival(1, 2, 100, now), Some(now + Duration::from_millis(10)));
        assert_eq!(links.arrival(2, 1, 100, now), None);
    }

    #[test]
    fn a_slow_host_delays_only_what_it_sends() {
        let now = Instant::now();
        let mut links = links(Vec::new(), now);
        links.slow.insert(0);
        assert_eq!((0..10).find_map(|_| links.arrival(0, 1, 100, now)), Some(now + SLOW_DELAY));
        assert_eq!(links.arrival(1, 0, 100, now), Some(now));
    }

    #[test]
    fn a_cellular_link_queues_at_its_rate_and_then_drops() {
        let now = Instant::now();
        let mut links = links(vec![1], now);
        let mut millis = |from| Some((links.arrival(from, 1, 125_000, now)? - now).as_millis());
        assert_eq!([millis(0), millis(2), millis(3)], [Some(165), Some(290), None]);
    }
}
