//! Lets the audit call one node through the Rust client. Each line of input is a call, and calls overlap.

use std::collections::HashMap;
use std::io::Write;
use std::time::Duration;

use base64_simd::STANDARD as BASE64;
use serde_json::{Value, json};
use stillframe_client::{Client, Error, Scanner};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let tasks = runtime.handle().clone();
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    let _context = tasks.enter();

    let whole = Client::new("http://127.0.0.1:7400")?;
    let (mut choosers, mut scanners) = (HashMap::new(), HashMap::new());
    for line in std::io::stdin().lines() {
        let call: Value = serde_json::from_str(&line?)?;
        let (slots, ms) = (call["slots"].as_str().map(str::to_owned), call["ms"].as_u64());
        let choice = slots.as_deref().map(str::parse).transpose()?;
        let choose = || choice.map_or(whole.clone(), |it| whole.clone().with_slots(it));
        let limit = Duration::from_millis(ms.unwrap_or_default());
        let client = choosers.entry(slots.clone()).or_insert_with(choose).clone();
        let client = client.with_timeout(limit);
        let scanner = scanners.entry((slots, ms)).or_insert_with(|| client.scanner()).clone();
        tasks.spawn(async move {
            let (status, body) = match carry_out(&call, &client, &scanner, limit).await {
                Ok(body) => (200, body),
                Err(Error::OutcomeUnknown(why)) => (0, json!(why)),
                Err(Error::Refused { status, message, .. }) => (i32::from(status), json!(message)),
                Err(other) => (-1, json!(other.to_string())),
            };
            reply(&call, status, body);
        });
    }
    Ok(())
}

fn reply(call: &Value, status: i32, body: Value) {
    // The audit may have ended in the middle of a watch.
    writeln!(std::io::stdout(), "{}", json!([call["number"], status, body])).ok();
}

async fn carry_out(
    call: &Value,
    client: &Client,
    scanner: &Scanner,
    limit: Duration,
) -> Result<Value, Error> {
    let value = BASE64.decode_to_vec(call["value"].as_str().unwrap_or_default()).expect("base64");
    match call["call"].as_str().unwrap_or_default() {
        "update" => Ok(json!(client.update(value).await?)),
        "scan" => Ok(json!(scanner.scan().await?)),
        "update-then-scan" => {
            let (ack, view) = scanner.update_then_scan(value).await?;
            let mut answer = json!(view);
            answer["update"] = json!(ack);
            Ok(answer)
        }
        _ => {
            let mut watch = client.watch(Duration::from_millis(200)).await?;
            let end = tokio::time::Instant::now() + limit;
            while let Ok(view) = tokio::time::timeout_at(end, watch.next()).await {
                reply(call, 200, json!(view?));
            }
            Err(Error::TimedOut("the watch is over".into()))
        }
    }
}
