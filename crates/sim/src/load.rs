//! How often clients ask, and what they write.

use std::collections::BTreeMap;
use std::io::Write;

use bytes::Bytes;
use fastrand::Rng;
use stillframe_core::RequestId;

use crate::clients::Kind;
use crate::process::Pid;

/// Requests arrive at random moments, whether or not earlier ones have been answered.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub updates_per_second: f64,
    pub scans_per_second: f64,
    pub values: ValueKind,
    /// The share of clients that give up within two seconds.
    pub impatience: f64,
}

impl Load {
    pub(crate) fn rate(&self, kind: Kind) -> f64 {
        if kind == Kind::Update { self.updates_per_second } else { self.scans_per_second }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ValueKind {
    /// Just long enough to be unique.
    #[default]
    Tiny,
    /// This many random bytes.
    Random(usize),
    /// About 2 KB of JSON with 100 numeric fields, of which ten change in each update.
    Telemetry,
    /// One of two values of this many bytes, which are the same for every member.
    Repeated(usize),
    /// Tiny values until the process first crashes. From then on it saves only claims, which go to its annex.
    ClaimsAfterCrash,
}

pub(crate) struct Values {
    readings: BTreeMap<Pid, [u32; 100]>,
    pub have_repeated: bool,
    rng: Rng,
}

impl Values {
    pub(crate) fn new(rng: Rng) -> Self {
        Self { readings: BTreeMap::new(), have_repeated: false, rng }
    }

    /// Unless they are to repeat, every value begins with its request's number, so no two are equal.
    pub(crate) fn next(&mut self, pid: Pid, request: RequestId, kind: ValueKind) -> Bytes {
        let mut value = format!("{{\"n\":{request:10}").into_bytes();
        match kind {
            ValueKind::Tiny | ValueKind::ClaimsAfterCrash => {}
            ValueKind::Repeated(bytes) => {
                self.have_repeated = true;
                value = vec![u8::from(self.rng.u8(..8) == 0); bytes];
            }
            ValueKind::Random(bytes) => {
                let start = value.len();
                value.resize(bytes.max(start), 0);
                self.rng.fill(&mut value[start..]);
            }
            ValueKind::Telemetry => {
                let fresh = || std::array::from_fn(|_| self.rng.u32(..1_000_000));
                let readings = self.readings.entry(pid).or_insert_with(fresh);
                for _ in 0..10 {
                    readings[self.rng.usize(..100)] = self.rng.u32(..1_000_000);
                }
                for (field, reading) in readings.iter().enumerate() {
                    let (whole, part) = (reading / 1000, reading % 1000);
                    write!(value, ",\"sensor_{field:02}\":{whole}.{part:03}").expect("in memory");
                }
                value.push(b'}');
            }
        }
        value.into()
    }
}

/// The request that wrote `value`.
pub fn request_of(value: &[u8]) -> Option<RequestId> {
    str::from_utf8(value.get(5..15)?).ok()?.trim().parse().ok()
}
