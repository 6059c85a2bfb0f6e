//! Whether a command's credential will do, asked before anything is changed.

use std::time::Duration;

use anyhow::{Result, bail};
use oncue::{Client, ErrorKind, Outcome};
use oncue_cache::{ServerEntry, admin};
use pollster::block_on;

const ANSWER_TIME: Duration = Duration::from_secs(2);

/// Takes the word of the first of these servers that answers.
pub(crate) fn check_admin<'a>(
    client: &Client,
    servers: impl IntoIterator<Item = &'a ServerEntry>,
    service: &str,
) -> Result<()> {
    let client = client.with_timeout(ANSWER_TIME);
    for server in servers {
        match block_on(admin::check_admin(&client, server.address, service)) {
            Outcome::Response(Ok(())) => break,
            Outcome::Response(Err(error)) if error.kind == ErrorKind::Denied => bail!("{error}"),
            _ => {}
        }
    }
    Ok(())
}
