//! The calls that a node answers.

mod ahead;
pub(crate) mod archive;
mod reserving;
mod totaling;
mod updating;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http::header::{ACCEPT, AUTHORIZATION};
use http::{HeaderValue, Method, Request, Uri};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::floors::{FloorKeeping, Floors, floor_folder, named_in};
use crate::order::Order;
use crate::sharing::Sharing;
use crate::sink::{Relay, Sink};
use crate::stock::Stock;
use crate::transport::{Payload, Transport};
use crate::wire::{
    Answer, CBOR_SEQUENCE, FLOOR_HEADER, Floor, HELD_HEADER, JSON, Problem, TIMEOUT_MS_MAX,
};
use crate::{Ack, Choice, Error, Format, Scanner, Status, View, Watch};

/// The node is told to give up this much before the deadline, so that its reason arrives in time.
const EXPLANATION_MAX: Duration = Duration::from_millis(250);
/// Far more than any of a node's refusals takes.
const REFUSAL_BYTES_MAX: usize = 1 << 20;

/// A connection to one node. Clones share it, and any number of calls may be in flight.
///
/// Updates take effect in the order in which their futures were first polled, whatever happens to
/// the connection or the node. One that was given up on cannot undo one that any client begins afterwards.
/// Nothing that may have had an effect is sent again.
///
/// It accepts no round, and no slot's seq, below one that it has seen: see [`FloorKeeping`].
#[derive(Clone)]
pub struct Client {
    transport: Arc<Transport>,
    order: Arc<Order>,
    floors: Arc<Floors>,
    stock: Arc<Mutex<Arc<Stock>>>,
    /// Only clones with the same floors and the same rights have the same.
    sharing: Arc<Sharing>,
    values_ahead: bool,
    /// The stock's token, in the copy that makes one scan's request.
    held: Option<HeaderValue>,
    authorization: Option<Arc<Authorize>>,
    pub(crate) timeout: Duration,
    answer_bytes_max: usize,
    proofs: bool,
    earlier_values: bool,
    /// The query's key for the chosen slots, or nothing.
    slots: Arc<str>,
    format: Format,
    fence: Option<u64>,
    /// The writer, the step, and whether it keeps the node's value.
    stamp: Option<(u64, u64, bool)>,
}

/// Makes the `Authorization` header for a method and a path.
type Authorize = dyn Fn(&Method, &str) -> Result<HeaderValue, Error> + Send + Sync;

fn bearer(token: &str) -> Result<HeaderValue, Error> {
    let mut header = HeaderValue::try_from(format!("Bearer {token}"))
        .map_err(|_| Error::Settings("a token must be one line of text".into()))?;
    header.set_sensitive(true);
    Ok(header)
}

impl Client {
    /// Connects on first use, and again after a failure. HTTPS trusts what the system does.
    pub fn new(url: &str) -> Result<Self, Error> {
        Ok(Self::over(Transport::new(url, None)?))
    }

    /// Like [`Client::new`], but HTTPS trusts only the certificates in `pem`.
    pub fn trusting(url: &str, pem: &[u8]) -> Result<Self, Error> {
        Ok(Self::over(Transport::new(url, Some(pem))?))
    }

    fn over(transport: Transport) -> Self {
        let timeout = Duration::from_secs(5);
        let keeping = floor_folder().map_or(FloorKeeping::InMemory, FloorKeeping::EachRound);
        Self {
            floors: Arc::new(Floors::new(keeping, &transport.file_name())),
            transport: Arc::new(transport),
            order: Arc::default(),
            stock: Arc::default(),
            sharing: Arc::default(),
            values_ahead: true,
            held: None,
            authorization: None,
            timeout,
            answer_bytes_max: usize::MAX,
            proofs: false,
            earlier_values: false,
            slots: Arc::default(),
            format: Format::Cbor,
            fence: None,
            stamp: None,
        }
    }

    /// The deadline of each call, ten minutes at most. The default is 5 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(Duration::from_millis(TIMEOUT_MS_MAX)), ..self }
    }

    /// A call fails as soon as its answer is longer. This does not concern streams, such as watches.
    pub fn with_answer_bytes_max(self, answer_bytes_max: usize) -> Self {
        Self { answer_bytes_max, sharing: Arc::default(), ..self }
    }

    pub fn with_token(self, token: &str) -> Result<Self, Error> {
        let header = bearer(crate::wire::token_in(token))?;
        Ok(self.authorized_by(Arc::new(move |_, _| Ok(header.clone()))))
    }

    /// Shows a new token with each request. `make` is given the node's host, the method and the route's path.
    pub fn with_passes(
        self,
        make: impl Fn(&str, &str, &str) -> String + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let url: Uri = self.transport.origin().parse().map_err(Error::garbled)?;
        let authorize = move |method: &Method, path: &str| {
            bearer(&make(url.host().unwrap_or_default(), method.as_str(), path))
        };
        Ok(self.authorized_by(Arc::new(authorize)))
    }

    fn authorized_by(self, authorize: Arc<Authorize>) -> Self {
        Self { authorization: Some(authorize), sharing: Arc::default(), ..self }
    }

    /// Begins again with the floors that `keeping` has. The default is
    /// [`EachRound`](FloorKeeping::EachRound), in [`floor_folder`].
    pub fn with_floors(self, keeping: FloorKeeping) -> Self {
        let floors = Arc::new(Floors::new(keeping, &self.transport.file_name()));
        Self { floors, sharing: Arc::default(), ..self }
    }

    /// Whether scans carry their [`Proof`](crate::Proof).
    pub fn with_proofs(self, proofs: bool) -> Self {
        Self { proofs, ..self }
    }

    /// Whether scans show the earlier value of each slot that is [lost](View::lost). Watches never do.
    pub fn with_earlier_values(self, earlier_values: bool) -> Self {
        Self { earlier_values, ..self }
    }

    /// Scans, watches and totals then have only these slots. Find one in a view with [`View::slot`].
    pub fn with_slots(self, slots: Choice) -> Self {
        Self { slots: format!("&slots={slots}").into(), stock: Arc::default(), ..self }
    }

    /// How scans travel.
    pub fn with_format(self, format: Format) -> Self {
        Self { format, ..self }
    }

    /// Whether a scan in CBOR is handed its values while the node waits for a quorum, and keeps them
    /// for the next. It is on by default. Without it scans end later, but those that are far apart move
    /// fewer bytes, since no value comes in vain.
    pub fn with_values_ahead(self, values_ahead: bool) -> Self {
        Self { values_ahead, ..self }
    }

    pub(crate) fn takes_values_ahead(&self) -> bool {
        self.values_ahead && self.format == Format::Cbor
    }

    /// The same connection, for one update that the node refuses unless `fence` is above that of
    /// every earlier one. The fence is the round of the caller's newest view.
    pub fn fenced(&self, fence: u64) -> Self {
        Self { fence: Some(fence), ..self.clone() }
    }

    /// The same connection, for an update of a program that must be the slot's only writer. Step 0,
    /// with the slot's scanned seq, takes the slot over. The seq of its acknowledgment is the
    /// `writer` of the later steps, until the node restarts. An earlier writer is refused.
    pub fn stamped(&self, writer: u64, step: u64) -> Self {
        Self { stamp: Some((writer, step, false)), ..self.clone() }
    }

    /// Like step 0, for an [`update`](Self::update) whose value builds on the scan that showed `seq`.
    /// If the node may know a newer value, that stays and supersedes the update: scan again.
    pub fn keeping(&self, seq: u64) -> Self {
        Self { stamp: Some((seq, 0, true)), ..self.clone() }
    }

    /// A view that shows every update acknowledged before the call began.
    ///
    /// While two scans of a large view are at the node, further calls wait a little, and share the view
    /// of one that is sent after they began. A node on a long link may have up to eight.
    pub async fn scan(&self) -> Result<View, Error> {
        self.scan_shared(|client| async move {
            if client.takes_values_ahead() {
                return client.scan_ahead().await;
            }
            Ok(client.scan_since(None).await?.view)
        })
        .await
    }

    /// The view of `scan`, which is given a client with the time that is left, or that of a later call.
    pub(crate) async fn scan_shared<F: Future<Output = Result<View, Error>> + Send>(
        &self,
        scan: impl FnOnce(Self) -> F + Send + 'static,
    ) -> Result<View, Error> {
        let (question, timeout, check) = (self.scan_question(), self.timeout, self.seq_check());
        let (client, sharing) = (self.clone(), self.sharing.clone());
        // Other calls wait for this one, though its caller may not poll it meanwhile.
        let mut task = JoinSet::from_iter([async move {
            sharing.run(question, timeout, |left| scan(client.with_timeout(left))).await
        }]);
        let ended = task.join_next().await.expect("it has one task").map_err(Error::broken)?;
        check(ended.ok_or_else(|| self.transport.timed_out())??)
    }

    /// For a call that begins now: refuses a view that has a slot below a seq which was seen before.
    pub(crate) fn seq_check(&self) -> impl FnOnce(View) -> Result<View, Error> {
        let demand = self.floors.demand();
        move |view| self.floors.accept_seqs(&demand, &view).map(|()| view)
    }

    /// The same, for an answer that is passed on as the node encoded it.
    fn encoded_check(&self) -> impl FnOnce(Answer) -> Result<(), Error> {
        let check = self.seq_check();
        move |answer| {
            self.floors.raise_seqs(answer.update.map(|ack| (ack.slot, ack.seq)));
            check(answer.view).map(drop)
        }
    }

    /// A scan exactly as the node encoded it, to save or pass on. [`Answer::decode`] reads it.
    pub async fn scan_encoded(&self) -> Result<Bytes, Error> {
        let (target, check) = (self.scan_target("/v1/scan", None), self.encoded_check());
        let body = self.call(Method::GET, &target, self.format.media_type(), Payload::NONE).await?;
        check(Answer::decode(self.format, &body)?).map(|()| body)
    }

    /// Like [`scan_encoded`](Self::scan_encoded), but passes each part on as it arrives. After an
    /// error, the parts are no whole answer.
    pub async fn scan_into(&self, parts: impl FnMut(Bytes) + Send + 'static) -> Result<(), Error> {
        let (target, accept) = (self.scan_target("/v1/scan", None), self.format.media_type());
        let check = self.encoded_check();
        self.call_into(Method::GET, &target, accept, Payload::NONE, Relay::to(parts, self.format))
            .await?
            .end(check)
    }

    /// [`update_then_scan`](Self::update_then_scan), answered as [`scan_into`](Self::scan_into) is.
    pub async fn update_then_scan_into(
        &self,
        value: impl Into<Bytes>,
        parts: impl FnMut(Bytes) + Send + 'static,
    ) -> Result<(), Error> {
        let target = |rest: &Self| rest.scan_target("/v1/update-then-scan", None);
        let accept = self.format.media_type();
        let check = self.encoded_check();
        let relay = self
            .send_update(Method::POST, target, accept, value.into(), Relay::to(parts, self.format))
            .await?;
        relay.end(check).map_err(Error::after_update)
    }

    /// An update and a scan that shows it, in the time of the update alone.
    pub async fn update_then_scan(&self, value: impl Into<Bytes>) -> Result<(Ack, View), Error> {
        let check = self.seq_check();
        let (ack, answer) = self.update_then_scan_since(value.into(), None).await?;
        Ok((ack, check(answer.view).map_err(Error::after_update)?))
    }

    /// For repeated scans: it fetches only the slots that changed.
    pub fn scanner(&self) -> Scanner {
        Scanner::new(self.clone())
    }

    /// Follows the node's newest view, at most once an `interval`. This is not a fresh scan.
    pub async fn watch(&self, interval: Duration) -> Result<Watch, Error> {
        Watch::open(self.clone(), self.floors.clone(), interval).await
    }

    /// The unread body of a watch, and the cluster that it names.
    pub(crate) async fn open_watch(
        &self,
        interval: Duration,
    ) -> Result<(Incoming, Option<u128>), Error> {
        let target = format!(
            "/v1/watch?changes=true&interval_ms={}&timeout_ms={}{}",
            interval.as_millis(),
            self.node_timeout_ms(),
            self.slots
        );
        let deadline = Instant::now() + self.timeout;
        // Large views must not hold up other calls.
        let alone = Self { transport: Arc::new(self.transport.another()), ..self.clone() };
        let (body, named) =
            alone.open(Method::GET, &target, CBOR_SEQUENCE, Payload::NONE, deadline).await?;
        Ok((body, named.map(|floor| floor.cluster)))
    }

    pub async fn status(&self) -> Result<Status, Error> {
        serde_json::from_slice(&self.get("/v1/status").await?).map_err(Error::garbled)
    }

    /// Has the node ask every voter how it is doing. That takes 2 s if any does not answer.
    pub async fn fleet(&self) -> Result<crate::fleet::Fleet, Error> {
        serde_json::from_slice(&self.get("/v1/fleet").await?).map_err(Error::garbled)
    }

    /// [`Client::fleet`], for which each voter signs `challenge` with its wire versions.
    pub async fn signed_fleet(&self, challenge: [u8; 16]) -> Result<crate::fleet::Fleet, Error> {
        let target = format!("/v1/fleet?challenge={:032x}", u128::from_be_bytes(challenge));
        serde_json::from_slice(&self.get(&target).await?).map_err(Error::garbled)
    }

    /// Puts the next roster in force. `change` is the operator's signed change, in its binary form.
    pub async fn submit_roster(&self, change: impl Into<Bytes>) -> Result<Status, Error> {
        let target = format!("/v1/roster?timeout_ms={}", self.node_timeout_ms());
        let body = self.call(Method::POST, &target, JSON, Payload::of(change.into())).await?;
        serde_json::from_slice(&body).map_err(Error::garbled)
    }

    /// What the operator's key signs, to stand in for a token.
    pub async fn challenge(&self) -> Result<String, Error> {
        String::from_utf8(self.get("/v1/roster/challenge").await?.into()).map_err(Error::garbled)
    }

    /// The newest view that the node holds, however old, with its proof and as the node encoded it.
    /// It can be as large as the log, so the timeout is for each pause in it.
    pub async fn salvage(&self) -> Result<Bytes, Error> {
        let (accept, deadline) = (self.format.media_type(), || Instant::now() + self.timeout);
        let target = "/v1/roster/salvage";
        let (body, _) = self.open(Method::GET, target, accept, Payload::NONE, deadline()).await?;
        Ok(self.read_while(body, deadline, Vec::new()).await?.into())
    }

    /// Whether the node answers, has caught up, and has lately heard from a quorum.
    pub async fn is_ready(&self) -> bool {
        self.get("/readyz").await.is_ok()
    }

    /// The Prometheus text.
    pub async fn metrics(&self) -> Result<String, Error> {
        String::from_utf8(self.get("/metrics").await?.into()).map_err(Error::garbled)
    }

    pub(crate) async fn scan_since(&self, since: Option<&str>) -> Result<Answer, Error> {
        let target = self.scan_target("/v1/scan", since);
        let body = self.call(Method::GET, &target, self.format.media_type(), Payload::NONE).await?;
        Answer::decode(self.format, &body)
    }

    pub(crate) async fn update_then_scan_since(
        &self,
        value: Bytes,
        since: Option<&str>,
    ) -> Result<(Ack, Answer), Error> {
        let since = since.map(str::to_owned);
        let target = move |rest: &Self| rest.scan_target("/v1/update-then-scan", since.as_deref());
        let body = self
            .send_update(Method::POST, target, self.format.media_type(), value, Vec::new())
            .await?;
        let answer = Answer::decode(self.format, &body.into()).map_err(Error::after_update)?;
        let lacking = || Error::garbled("it has no acknowledgment").after_update();
        let ack = answer.update.ok_or_else(lacking)?;
        self.floors.raise_seqs([(ack.slot, ack.seq)]);
        Ok((ack, answer))
    }

    fn scan_target(&self, path: &str, since: Option<&str>) -> String {
        let since = since.map(|id| format!("&since={id}")).unwrap_or_default();
        format!("{path}?timeout_ms={}{since}{}", self.node_timeout_ms(), self.scan_question())
    }

    /// The keys of a scan's query that say what its view has.
    fn scan_question(&self) -> String {
        let proof = if self.proofs { "&proof=true" } else { "" };
        let earlier = if self.earlier_values { "&earlier_values=true" } else { "" };
        format!("{proof}{earlier}{}", self.slots)
    }

    fn node_timeout_ms(&self) -> u128 {
        (self.timeout - EXPLANATION_MAX.min(self.timeout / 10)).as_millis().max(1)
    }

    async fn get(&self, path: &str) -> Result<Bytes, Error> {
        self.call(Method::GET, path, "*/*", Payload::NONE).await
    }

    async fn call(
        &self,
        method: Method,
        target: &str,
        accept: &'static str,
        body: Payload,
    ) -> Result<Bytes, Error> {
        Ok(self.call_into(method, target, accept, body, Vec::new()).await?.into())
    }

    async fn call_into<S: Sink>(
        &self,
        method: Method,
        target: &str,
        accept: &'static str,
        body: Payload,
        sink: S,
    ) -> Result<S, Error> {
        let deadline = Instant::now() + self.timeout;
        let (body, _) = self.open(method, target, accept, body, deadline).await?;
        self.read_while(body, || deadline, sink).await
    }

    /// The unread body of a successful answer, and the cluster and round that it names.
    async fn open(
        &self,
        method: Method,
        target: &str,
        accept: &'static str,
        body: Payload,
        deadline: Instant,
    ) -> Result<(Incoming, Option<Floor>), Error> {
        let (body, named, _) =
            self.open_with_headers(method, target, accept, body, deadline).await?;
        Ok((body, named))
    }

    async fn open_with_headers(
        &self,
        method: Method,
        target: &str,
        accept: &'static str,
        body: Payload,
        deadline: Instant,
    ) -> Result<(Incoming, Option<Floor>, http::HeaderMap), Error> {
        let uri = format!("{}{target}", self.transport.origin());
        let path = crate::wire::Pass::route(target);
        let authorization = self.authorization.as_ref().map(|make| make(&method, path));
        let mut request = Request::builder().method(method).uri(uri).header(ACCEPT, accept);
        if let Some(header) = authorization.transpose()? {
            request = request.header(AUTHORIZATION, header);
        }
        if let Some(token) = &self.held {
            request = request.header(HELD_HEADER, token);
        }
        let demand = self.floors.demand();
        if let Some(floors) = demand.header() {
            request = request.header(FLOOR_HEADER, floors);
        }
        let request = request.body(body).map_err(Error::garbled)?;
        let (head, body) = self.transport.send(request, deadline).await?.into_parts();
        if head.status.is_success() {
            let named = named_in(&head.headers)?;
            named.map_or(Ok(()), |shown| self.floors.accept(&demand, shown))?;
            return Ok((body, named, head.headers));
        }
        let wary = Self { answer_bytes_max: REFUSAL_BYTES_MAX, ..self.clone() };
        let Problem { error, message } =
            match serde_json::from_slice(&wary.read(body, deadline).await?) {
                Ok(problem) => problem,
                // A proxy that says so has not passed the whole value on. Its other words prove nothing.
                Err(_) if head.status == 413 => Problem {
                    error: "value_too_large".into(),
                    message: "a proxy before the node does not take so large a value".into(),
                },
                Err(_) => return Err(Error::garbled(head.status)),
            };
        let message = self.floors.explain(&error, message);
        Err(Error::Refused { status: head.status.as_u16(), code: error, message })
    }

    async fn read(&self, body: Incoming, deadline: Instant) -> Result<Bytes, Error> {
        Ok(self.read_while(body, || deadline, Vec::new()).await?.into())
    }

    /// `deadline` gives that of the next frame.
    async fn read_while<S: Sink>(
        &self,
        mut body: Incoming,
        deadline: impl Fn() -> Instant,
        mut sink: S,
    ) -> Result<S, Error> {
        let mut room = self.answer_bytes_max;
        sink.expect(body.size_hint().lower().min(room as u64));
        let timed_out = |_| self.transport.timed_out();
        while let Some(frame) = timeout_at(deadline(), body.frame()).await.map_err(timed_out)? {
            let bytes = frame.map_err(Error::broken)?.into_data().unwrap_or_default();
            room = room.checked_sub(bytes.len()).ok_or_else(|| Error::garbled("it is too long"))?;
            crate::sharing::note_progress(bytes.len());
            sink.take(bytes);
        }
        Ok(sink)
    }
}
