//! The client behind a proxy that ends its connections, as nginx does after 1,000 requests, or
//! refuses requests.

use stillframe_client::{Client, Error};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::common::PATIENCE;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
const REFUSED_STREAM: u32 = 7;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const TICKET: &str = r#"{"ticket":"a.1"}"#;
const ACK: &str = r#"{"slot":0,"seq":8,"superseded":false}"#;

/// The proxy's end of an HTTP/2 connection.
struct Connection(TcpStream);

impl Connection {
    async fn accept(listener: &TcpListener) -> Self {
        let mut connection = Self(listener.accept().await.unwrap().0);
        connection.0.read_exact(&mut [0; 24]).await.unwrap();
        connection.write(SETTINGS, 0, 0, &[]).await;
        connection
    }

    async fn write(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let length = (payload.len() as u32).to_be_bytes();
        let frame = [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat();
        self.0.write_all(&frame).await.unwrap();
    }

    /// The stream of the next whole request, and the last frame's payload.
    async fn request(&mut self) -> (u32, Vec<u8>) {
        loop {
            let length_and_kind = self.0.read_u32().await.unwrap();
            let (mut payload, kind) =
                (vec![0; (length_and_kind >> 8) as usize], length_and_kind as u8);
            let (flags, stream) = (self.0.read_u8().await.unwrap(), self.0.read_u32().await);
            self.0.read_exact(&mut payload).await.unwrap();
            if matches!(kind, DATA | HEADERS) && flags & END_STREAM != 0 {
                return (stream.unwrap(), payload);
            }
        }
    }

    /// Answers the next request with status 200, and returns its last payload.
    async fn answer(&mut self, body: &str) -> Vec<u8> {
        let (stream, payload) = self.request().await;
        self.write(HEADERS, END_HEADERS, stream, &[0x88]).await;
        self.write(DATA, END_STREAM, stream, body.as_bytes()).await;
        payload
    }

    /// Says that the next request is the last that it takes, or the first that it does not.
    async fn go_away(mut self, is_taken: bool) {
        let stream = self.request().await.0;
        let last = if is_taken { stream } else { stream.saturating_sub(2) };
        self.write(GOAWAY, 0, 0, &[last.to_be_bytes(), [0; 4]].concat()).await;
        self.0.shutdown().await.unwrap();
        self.0.read_to_end(&mut Vec::new()).await.ok();
    }
}

async fn proxy() -> (TcpListener, Client) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    (listener, client.with_timeout(PATIENCE))
}

#[tokio::test]
async fn requests_that_a_closing_connection_turns_away_go_on_the_next() {
    for value in ["value", ""] {
        let (listener, client) = proxy().await;
        let proxy = tokio::spawn(async move {
            Connection::accept(&listener).await.go_away(false).await;
            let mut second = Connection::accept(&listener).await;
            second.answer(TICKET).await;
            second.go_away(false).await;
            let mut third = Connection::accept(&listener).await;
            (third.answer(ACK).await, third)
        });
        assert_eq!(client.update(value).await.unwrap().seq, 8);
        assert_eq!(proxy.await.unwrap().0, value.as_bytes());
    }
}

#[tokio::test]
async fn a_refused_request_is_sent_again_and_one_that_was_reset_is_not() {
    for reason in [REFUSED_STREAM, REFUSED_STREAM + 1] {
        let (listener, client) = proxy().await;
        tokio::spawn(async move {
            let mut only = Connection::accept(&listener).await;
            only.answer(TICKET).await;
            let stream = only.request().await.0;
            only.write(RST_STREAM, 0, stream, &reason.to_be_bytes()).await;
            only.answer(ACK).await;
            std::future::pending::<()>().await;
        });
        match client.update("value").await {
            Ok(ack) => assert_eq!((reason, ack.seq), (REFUSED_STREAM, 8)),
            Err(Error::OutcomeUnknown(_)) => assert_ne!(reason, REFUSED_STREAM),
            Err(other) => panic!("{other}"),
        }
    }
}

#[tokio::test]
async fn an_update_that_a_closing_connection_took_is_not_sent_again() {
    let (listener, client) = proxy().await;
    tokio::spawn(async move {
        let mut first = Connection::accept(&listener).await;
        first.answer(TICKET).await;
        first.go_away(true).await;
        let mut second = Connection::accept(&listener).await;
        second.answer(ACK).await;
        std::future::pending::<()>().await;
    });
    assert!(matches!(client.update("value").await, Err(Error::OutcomeUnknown(_))));
}

#[tokio::test]
async fn a_salvage_may_outlast_the_timeout_while_it_keeps_coming() {
    let (listener, client) = proxy().await;
    let serve = async {
        let mut connection = Connection::accept(&listener).await;
        let stream = connection.request().await.0;
        connection.write(HEADERS, END_HEADERS, stream, &[0x88]).await;
        for left in (0..55).rev() {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            connection.write(DATA, if left == 0 { END_STREAM } else { 0 }, stream, b"x").await;
        }
        connection
    };
    let client = client.with_timeout(std::time::Duration::from_secs(5));
    assert_eq!(tokio::join!(client.salvage(), serve).0.unwrap().len(), 55);
}
