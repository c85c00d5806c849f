//! Reaches a node with the operator's key, in place of that node's token.

use anyhow::{Result, ensure};
use stillframe_cli::Connection;
use stillframe_client::wire::PASS_PREFIX;
use stillframe_client::{Client, Error};
use stillframe_config::keys;
use stillframe_core::Roster;

use super::Operator;

impl Operator {
    /// If the node wants a token, the client shows a signature that is good for five minutes. That goes
    /// before the token in `connection`, which may only be able to read. A key that comes through a pipe
    /// can be read only once, and so is not used.
    pub(super) async fn client(&self, connection: &Connection, roster: &Roster) -> Result<Client> {
        let (client, key_path) = (connection.client()?, self.key_path());
        let is_refused = is_shut_out(&client).await;
        if !key_path.is_file() || !(is_refused || connection.has_token()) {
            return Ok(client);
        }
        let signature =
            roster.sign_pass(&client.challenge().await?, &keys::read_secret(&key_path)?);
        let signed =
            client.clone().with_token(&format!("{PASS_PREFIX}{}", hex::encode(signature)))?;
        if !is_shut_out(&signed).await {
            return Ok(signed);
        }
        ensure!(
            !is_refused,
            "{} is not the operator's key at that node, which also takes no token that was given. If \
             `roster operator` has replaced it, that change is in force: use the new key, as with --operator-key",
            key_path.display()
        );
        Ok(client)
    }
}

async fn is_shut_out(client: &Client) -> bool {
    matches!(client.status().await, Err(Error::Refused { status: 401, .. }))
}
