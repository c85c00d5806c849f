//! A client for Stillframe's HTTP API.
#![allow(unused_variables)]

use std::time::Duration;

use bytes::Bytes;

/// An update is saved: every later scan shows `slot` at `seq` or above.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    pub slot: u16,
    pub seq: u64,
    pub superseded: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slot {
    pub slot: u16,
    pub seq: u64,
    pub value: Option<Bytes>,
}

/// Every slot, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    pub round: u64,
    pub slots: Vec<Slot>,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An update may or may not take effect. Every other error means that it had none.
    #[error("{0}")]
    OutcomeUnknown(String),
}

/// Cheap to clone. Any number of calls may be in flight.
#[derive(Clone)]
pub struct Client {}

impl Client {
    /// Connects on first use, and again after a failure.
    pub fn new(url: &str) -> Result<Self, Error> {
        todo!()
    }

    /// The deadline of each call. The default is 5 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        todo!()
    }

    pub async fn update(&self, value: impl Into<Bytes>) -> Result<Ack, Error> {
        todo!()
    }

    pub async fn scan(&self) -> Result<View, Error> {
        todo!()
    }

    pub async fn update_then_scan(&self, value: impl Into<Bytes>) -> Result<(Ack, View), Error> {
        todo!()
    }

    pub fn scanner(&self) -> Scanner {
        todo!()
    }

    pub async fn is_ready(&self) -> bool {
        todo!()
    }

    /// The Prometheus text.
    pub async fn metrics(&self) -> Result<String, Error> {
        todo!()
    }
}

/// Keeps the newest view, and asks only for the slots that changed. Cheap to clone, and any number
/// of calls may be in flight.
#[derive(Clone)]
pub struct Scanner {}

impl Scanner {
    pub async fn scan(&self) -> Result<View, Error> {
        todo!()
    }

    pub async fn update_then_scan(&self, value: impl Into<Bytes>) -> Result<(Ack, View), Error> {
        todo!()
    }
}
