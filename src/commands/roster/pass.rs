//! Reaches a node with the operator's key, in place of that node's token.

use anyhow::Result;
use stillframe_cli::Connection;
use stillframe_client::wire::PASS_PREFIX;
use stillframe_client::{Client, Error};
use stillframe_config::keys;
use stillframe_core::Roster;

use super::Operator;

impl Operator {
    /// If the node wants a token that `connection` lacks, the client shows a signature that is good for
    /// five minutes. A key that comes through a pipe can be read only once, and so is not used.
    pub(super) async fn client(&self, connection: &Connection, roster: &Roster) -> Result<Client> {
        let (client, key_path) = (connection.client()?, self.key_path());
        if !key_path.is_file()
            || !matches!(client.status().await, Err(Error::Refused { status: 401, .. }))
        {
            return Ok(client);
        }
        let signature =
            roster.sign_pass(&client.challenge().await?, &keys::read_secret(&key_path)?);
        Ok(client.with_token(&format!("{PASS_PREFIX}{}", hex::encode(signature)))?)
    }
}
