//! Guests in `roster.toml`, and what one of them is told at its start.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stillframe_core::crypto::SecretKeys;
use stillframe_core::ids;
use stillframe_core::lattice::Certificate;
use stillframe_core::roster::{Follower, GuestEdit, GuestKeys, Limits, Location};
use stillframe_core::{NodeId, Roster, Tuning};

use crate::{ApiSettings, Folder};

/// All that a guest is told at its start.
#[derive(Clone)]
pub struct GuestConfig {
    /// The last that the file proves to be in force, or else the one that brings this guest's key.
    pub roster: Arc<Roster>,
    /// The file's certificate of that one.
    pub proof: Option<Certificate>,
    /// The file's very last.
    pub last_signed: Arc<Roster>,
    pub me: NodeId,
    pub keys: SecretKeys,
    pub api: ApiSettings,
    pub folder: Folder,
    /// Where a follower listens for others, if the roster gives it an address.
    pub feed_listen: Option<SocketAddr>,
    pub tuning: Tuning,
    pub bulk_nice: u8,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields, tag = "action", rename_all = "lowercase")]
pub(crate) enum GuestTable {
    Admit { limits: Option<LimitsTable>, keys: Vec<Key> },
    Rekey { id: GuestId, key: Key },
    Retire { ids: Vec<GuestId> },
    Limit { slots: Vec<NodeId>, limits: LimitsTable },
    Demote { slot: NodeId, limits: LimitsTable },
    Cap { bytes_per_second: u32 },
    Follow { follower: Vec<FollowerTable> },
    Locate { slot: NodeId, address: String, region: String },
}

/// A slot or an observer. Files have always numbered observers from 16,384, so a slot that high says what it is.
#[derive(Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
pub(crate) enum GuestId {
    Narrow(u16),
    Wide { slot: NodeId },
}

impl From<NodeId> for GuestId {
    fn from(id: NodeId) -> Self {
        ids::narrow(id).map_or(Self::Wide { slot: id }, Self::Narrow)
    }
}

impl From<GuestId> for NodeId {
    fn from(id: GuestId) -> Self {
        match id {
            GuestId::Narrow(number) => ids::widen(number),
            GuestId::Wide { slot } => slot,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FollowerTable {
    address: String,
    region: String,
    key: Key,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LimitsTable {
    value_bytes: u16,
    gap_ms: u32,
}

/// The signing key, and then the exchange key.
pub(crate) struct Key([u8; 64]);

/// Every command that reads a roster waits for all of them.
impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = hex_simd::decode_to_vec(String::deserialize(deserializer)?).ok();
        let key = bytes.and_then(|it| it.try_into().ok()).map(Self);
        key.ok_or_else(|| serde::de::Error::custom("a guest's key is 128 hex digits"))
    }
}

/// A vote under a new roster waits while all of them are written.
impl Serialize for Key {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex_simd::encode_to_string(self.0, hex_simd::AsciiCase::Lower))
    }
}

impl From<GuestTable> for GuestEdit {
    fn from(table: GuestTable) -> Self {
        let keys_of = |Key(bytes)| borsh::from_slice(&bytes).expect("two keys take 64 bytes");
        let limits_of = |LimitsTable { value_bytes, gap_ms }| Limits { value_bytes, gap_ms };
        match table {
            GuestTable::Admit { limits, keys } => {
                Self::Admit(keys.into_iter().map(keys_of).collect(), limits.map(limits_of))
            }
            GuestTable::Rekey { id, key } => Self::Rekey(id.into(), keys_of(key)),
            GuestTable::Retire { ids } => Self::Retire(ids.into_iter().map(Into::into).collect()),
            GuestTable::Limit { slots, limits } => Self::Limit(slots, limits_of(limits)),
            GuestTable::Demote { slot, limits } => Self::Demote(slot, limits_of(limits)),
            GuestTable::Cap { bytes_per_second } => Self::Cap(bytes_per_second),
            GuestTable::Locate { slot, address, region } => {
                Self::Locate(slot, Location { address, region })
            }
            GuestTable::Follow { follower } => {
                let follower_of = |FollowerTable { address, region, key }| Follower {
                    keys: keys_of(key),
                    location: Location { address, region },
                };
                Self::Follow(follower.into_iter().map(follower_of).collect())
            }
        }
    }
}

impl From<GuestEdit> for GuestTable {
    fn from(edit: GuestEdit) -> Self {
        let key = |GuestKeys { signing, exchange }| {
            Key([signing, exchange].as_flattened().try_into().expect("two keys take 64 bytes"))
        };
        let table = |Limits { value_bytes, gap_ms }| LimitsTable { value_bytes, gap_ms };
        match edit {
            GuestEdit::Admit(keys, limits) => {
                Self::Admit { limits: limits.map(table), keys: keys.into_iter().map(key).collect() }
            }
            GuestEdit::Rekey(id, keys) => Self::Rekey { id: id.into(), key: key(keys) },
            GuestEdit::Retire(ids) => {
                Self::Retire { ids: ids.into_iter().map(Into::into).collect() }
            }
            GuestEdit::Limit(slots, limits) => Self::Limit { slots, limits: table(limits) },
            GuestEdit::Demote(slot, limits) => Self::Demote { slot, limits: table(limits) },
            GuestEdit::Cap(bytes_per_second) => Self::Cap { bytes_per_second },
            GuestEdit::Locate(slot, Location { address, region }) => {
                Self::Locate { slot, address, region }
            }
            GuestEdit::Follow(all) => {
                let row = |Follower { keys, location: Location { address, region } }| {
                    FollowerTable { address, region, key: key(keys) }
                };
                Self::Follow { follower: all.into_iter().map(row).collect() }
            }
        }
    }
}
