//! Reaches a node with the operator's key, in place of that node's token.

use anyhow::{Result, ensure};
use stillframe_cli::Connection;
use stillframe_client::wire::{PASS_PREFIX, Pass};
use stillframe_client::{Client, Error};
use stillframe_config::keys;
use stillframe_core::Roster;

use super::Operator;

impl Operator {
    /// If the node wants a token, the client signs a pass for each request of the next five minutes. That goes
    /// before the token in `connection`, which may only be able to read. A key that comes through a pipe
    /// can be read only once, and so is not used.
    pub(super) async fn client(&self, connection: &Connection, roster: &Roster) -> Result<Client> {
        let (client, key_path) = (connection.client()?, self.key_path());
        let is_refused = is_shut_out(&client).await;
        if !key_path.is_file() || !(is_refused || connection.has_token()) {
            return Ok(client);
        }
        let (challenge, key) = (client.challenge().await?, keys::read_secret(&key_path)?);
        // Otherwise it could be the whole text of a pass for another host.
        ensure!(hex::decode(&challenge).is_ok(), "the node's challenge is not in hex");
        // Until a fleet's upgrade has ended, the node may be of 0.4.0, which takes only this.
        let lasting = format!("{PASS_PREFIX}{}", hex::encode(roster.sign_pass(&challenge, &key)));
        let roster = roster.earlier(0).expect("a pass names only the cluster, which the first has");
        let passing = client.clone().with_passes(move |host, method, path| {
            let pass = Pass { serial: u64::from_le_bytes(keys::random()), host };
            pass.token(&hex::encode(roster.sign_pass(&pass.text(&challenge, method, path), &key)))
        })?;
        for signed in [passing, client.clone().with_token(&lasting)?] {
            if !is_shut_out(&signed).await {
                return Ok(signed);
            }
        }
        ensure!(
            !is_refused && !can_only_read(&client).await,
            "{} is not the operator's key at that node, and no token that can write was given. If \
             `roster operator` has replaced it, that change is in force: use the new key, as with --operator-key. \
             Behind a proxy, a node with TLS needs the proxy's host in its own certificate too",
            key_path.display()
        );
        Ok(client)
    }
}

async fn is_shut_out(client: &Client) -> bool {
    matches!(client.status().await, Err(Error::Refused { status: 401, .. }))
}

/// An empty change has no effect, but the node looks at the token first.
async fn can_only_read(client: &Client) -> bool {
    let answer = client.submit_roster(Vec::new()).await;
    matches!(answer, Err(Error::Refused { code, .. }) if code == "read_only")
}
