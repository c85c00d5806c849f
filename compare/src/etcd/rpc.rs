//! The three etcd calls that the driver makes, with field numbers from etcd's `rpc.proto`.
//!
//! Values decode as slices of the reply, so a scan costs the driver no copy for each slot.

use bytes::Bytes;
use prost::Message;
use tonic::{Request, Status, client::Grpc, codegen::http::uri::PathAndQuery, transport::Channel};
use tonic_prost::ProstCodec;

#[derive(Message)]
struct Empty {}

#[derive(Message)]
struct PutRequest {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

/// With `serializable` left unset, a range read is linearizable.
#[derive(Message)]
struct RangeRequest {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(string, tag = "2")]
    range_end: String,
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, repeated, tag = "2")]
    kvs: Vec<KeyValue>,
}

#[derive(Message)]
pub struct KeyValue {
    #[prost(bytes = "bytes", tag = "5")]
    pub value: Bytes,
}

#[derive(Message)]
struct Header {
    #[prost(uint64, tag = "2")]
    member_id: u64,
}

#[derive(Message)]
pub struct MemberStatus {
    #[prost(message, required, tag = "1")]
    header: Header,
    #[prost(uint64, tag = "4")]
    leader: u64,
    #[prost(uint64, tag = "6")]
    pub raft_term: u64,
}

impl MemberStatus {
    pub fn leads(&self) -> bool {
        self.header.member_id == self.leader
    }
}

pub async fn put(channel: &Channel, site: usize, value: Bytes) -> Result<(), Status> {
    let request = PutRequest { key: format!("s/{site:05}"), value };
    call::<_, Empty>(channel, "/etcdserverpb.KV/Put", request).await.map(drop)
}

pub async fn range(channel: &Channel, sites: usize) -> Result<Vec<KeyValue>, Status> {
    let request = RangeRequest { key: "s/".into(), range_end: format!("s/{sites:05}") };
    Ok(call::<_, RangeResponse>(channel, "/etcdserverpb.KV/Range", request).await?.kvs)
}

pub async fn status(channel: &Channel) -> Result<MemberStatus, Status> {
    call(channel, "/etcdserverpb.Maintenance/Status", Empty {}).await
}

async fn call<Q, A>(channel: &Channel, path: &'static str, request: Q) -> Result<A, Status>
where
    Q: Message + 'static,
    A: Message + Default + 'static,
{
    let mut grpc = Grpc::new(channel.clone()).max_decoding_message_size(usize::MAX);
    grpc.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
    let path = PathAndQuery::from_static(path);
    Ok(grpc.unary(Request::new(request), path, ProstCodec::default()).await?.into_inner())
}
