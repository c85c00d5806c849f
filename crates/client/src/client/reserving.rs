//! The calls on pools.

use http::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::bids::{Bid, Decision, Holdings, Keep, Remainder};
use crate::pools::{Claim, GiveBack, Kept, Outlook, Pools, Reservation, Room};
use crate::transport::Payload;
use crate::wire::JSON;
use crate::{Client, Error};

impl Client {
    /// Asks for all of a bid's legs, or none. What correct sites are granted for one period never adds
    /// up to more than the pool's limit. After [`Error::OutcomeUnknown`], repeat it or give it back.
    pub async fn bid(&self, bid: &Bid) -> Result<Decision, Error> {
        self.post("/v1/bids", bid).await
    }

    /// Frees all of a bid but `keep`, and cancels one that is yet to arrive. It is safe to repeat. Sell
    /// no more than `keep` from the moment that it is called, whatever it returns.
    pub async fn give_back_bid(&self, id: &str, keep: &Keep) -> Result<Remainder, Error> {
        self.post(&format!("/v1/bids/{}/give-back", escaped(id)), keep).await
    }

    /// What this site still holds.
    pub async fn bids(&self) -> Result<Holdings, Error> {
        self.get_json("/v1/bids?").await
    }

    pub async fn pools(&self) -> Result<Pools, Error> {
        self.get_json("/v1/pools?").await
    }

    /// A pool's limit and what is free, in `count` periods.
    pub async fn pool(&self, pool: &str, from: u64, count: u64) -> Result<Outlook, Error> {
        self.get_json(&format!("/v1/pools/{}?from={from}&count={count}&", escaped(pool))).await
    }

    /// Asks for an amount of a pool. What correct sites are granted for one period never adds up to
    /// more than the pool's limit. After [`Error::OutcomeUnknown`], repeat a claim that has an id.
    pub async fn reserve(&self, claim: &Claim) -> Result<Reservation, Error> {
        self.post("/v1/reserve", claim).await
    }

    /// Frees all but `keep` of a claim, and returns what it still holds. It is safe to repeat. Sell no
    /// more than `keep` from the moment that it is called, whatever it returns.
    pub async fn give_back(
        &self,
        pool: &str,
        period: u64,
        id: &str,
        keep: u64,
    ) -> Result<u64, Error> {
        let request = GiveBack { pool: pool.into(), period, id: id.into(), keep };
        self.post("/v1/give-back", &request).await.map(|Kept { kept }| kept)
    }

    /// What is free in one period of a pool, and who holds the rest.
    pub async fn free(&self, pool: &str, period: u64) -> Result<Room, Error> {
        self.get_json(&format!("/v1/free?pool={}&period={period}&", escaped(pool))).await
    }

    /// `target` ends where another parameter can follow.
    async fn get_json<T: DeserializeOwned>(&self, target: &str) -> Result<T, Error> {
        let target = format!("{target}timeout_ms={}", self.node_timeout_ms());
        serde_json::from_slice(&self.get(&target).await?).map_err(Error::garbled)
    }

    async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        request: &impl Serialize,
    ) -> Result<T, Error> {
        let target = format!("{path}?timeout_ms={}", self.node_timeout_ms());
        let body = Payload::of(serde_json::to_vec(request).expect("a request is JSON").into());
        let answer = self.call(Method::POST, &target, JSON, body).await;
        let answer = answer.and_then(|body| serde_json::from_slice(&body).map_err(Error::garbled));
        answer.map_err(Error::after_update)
    }
}

/// For a path or a query.
fn escaped(text: &str) -> String {
    String::from_iter(form_urlencoded::byte_serialize(text.as_bytes())).replace('+', "%20")
}
