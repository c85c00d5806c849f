//! Clients' requests of one kind, numbered from 1 in order of arrival.

use std::collections::BTreeMap;

use crate::RequestId;

#[derive(Clone, Debug, Default)]
pub(crate) struct Waiting {
    /// Those whose client has not given up.
    requests: BTreeMap<u64, RequestId>,
    numbers: BTreeMap<RequestId, u64>,
    last: u64,
}

impl Waiting {
    pub fn push(&mut self, request: RequestId) {
        self.last += 1;
        self.requests.insert(self.last, request);
        self.numbers.insert(request, self.last);
    }

    pub fn cancel(&mut self, request: RequestId) {
        if let Some(number) = self.numbers.remove(&request) {
            self.requests.remove(&number);
        }
    }

    /// The number of the oldest that waits.
    pub fn first(&self) -> Option<u64> {
        self.requests.keys().next().copied()
    }

    /// The number of the last to arrive, whether or not it still waits.
    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn contains(&self, request: RequestId) -> bool {
        self.numbers.contains_key(&request)
    }

    /// Each request after its number, oldest first.
    pub fn numbered(&self) -> impl Iterator<Item = (u64, RequestId)> {
        self.requests.iter().map(|(number, request)| (*number, *request))
    }

    pub fn requests(&self) -> impl Iterator<Item = RequestId> {
        self.requests.values().copied()
    }

    /// Removes those up to `number`, and returns them by number.
    pub fn take_up_to(&mut self, number: u64) -> BTreeMap<u64, RequestId> {
        let later = self.requests.split_off(&(number + 1));
        let taken = std::mem::replace(&mut self.requests, later);
        taken.values().for_each(|request| _ = self.numbers.remove(request));
        taken
    }
}
