//! One key in etcd, through the JSON gateway that every etcd since 3.4 has.

use std::io::{BufRead, BufReader};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use base64::prelude::*;
use oncue_cache::EtcdEntry;
use serde_json::{Value, json};

use crate::Error;

const CONNECT_TIME: Duration = Duration::from_secs(1);
const CALL_TIME: Duration = Duration::from_secs(3);
/// A connection that has died silently is noticed when the watch is renewed.
const WATCH_TIME: Duration = Duration::from_secs(30);

/// A client that tries each endpoint in turn.
pub(super) struct Etcd {
    pub(super) entry: EtcdEntry,
    agent: ureq::Agent,
    /// The endpoint that answered last.
    favourite: AtomicUsize,
}

/// The key at one moment.
#[derive(Default)]
pub(super) struct Stored {
    /// `None` if the key does not exist.
    pub(super) text: Option<String>,
    /// The revision at which it was last written, or zero.
    written_at: i64,
    /// A revision at which it was still so.
    pub(super) seen_at: i64,
}

/// The gateway writes 64-bit numbers as strings, and leaves out zeros.
fn revision(value: &Value) -> i64 {
    value.as_str().and_then(|text| text.parse().ok()).unwrap_or(0)
}

impl Stored {
    fn new(pair: &Value, seen_at: &Value) -> Self {
        let bytes = pair["value"].as_str().and_then(|text| BASE64_STANDARD.decode(text).ok());
        let text = bytes.map(|bytes| String::from_utf8_lossy(&bytes).into());
        Self { text, written_at: revision(&pair["mod_revision"]), seen_at: revision(seen_at) }
    }
}

impl Etcd {
    pub(super) fn new(entry: EtcdEntry) -> Self {
        let config = ureq::Agent::config_builder().proxy(None).timeout_connect(Some(CONNECT_TIME));
        let agent = config.http_status_as_error(false).build().into();
        // At random, so that a fleet's watches spread over the members.
        Self { entry, agent, favourite: usize::from(rand::random::<u16>()).into() }
    }

    fn key(&self) -> String {
        BASE64_STANDARD.encode(&self.entry.key)
    }

    /// Tries each endpoint once. The response is a series of JSON values, one to a line.
    fn post(&self, path: &str, body: &Value, time: Duration) -> Result<impl BufRead, Error> {
        let (endpoints, mut problem) = (&self.entry.endpoints, "there is no endpoint".to_string());
        for _ in endpoints {
            let number = self.favourite.load(Relaxed);
            let endpoint = endpoints[number % endpoints.len()].trim_end_matches('/');
            let request = self.agent.post(format!("{endpoint}/v3/{path}")).config();
            let request = request.timeout_recv_response(Some(CALL_TIME)).timeout_global(Some(time));
            // A member that is cut off from the others must fail, and not keep a watch waiting.
            let request = request.build().header("Grpc-Metadata-Hasleader", "true");
            problem = match request.send(body.to_string()).map(|it| (it.status(), it.into_body())) {
                Ok((status, body)) if status.is_success() => {
                    return Ok(BufReader::new(body.into_reader()));
                }
                Ok((status, mut body)) => {
                    format!("{endpoint}: {status} {}", body.read_to_string().unwrap_or_default())
                }
                Err(error) => format!("{endpoint}: {error}"),
            };
            self.favourite.store(number + 1, Relaxed);
        }
        Err(Error::Etcd(problem.trim().into()))
    }

    fn call(&self, path: &str, body: &Value) -> Result<Value, Error> {
        let response = self.post(path, body, CALL_TIME)?;
        serde_json::from_reader(response).map_err(|error| Error::Etcd(error.to_string()))
    }

    pub(super) fn get(&self) -> Result<Stored, Error> {
        let response = self.call("kv/range", &json!({ "key": self.key() }))?;
        Ok(Stored::new(&response["kvs"][0], &response["header"]["revision"]))
    }

    /// Writes unless the key has changed since `before`, and says whether it did.
    pub(super) fn swap(&self, before: &Stored, text: &str) -> Result<bool, Error> {
        let (key, value) = (self.key(), BASE64_STANDARD.encode(text));
        let transaction = json!({
            "compare": [{ "key": key, "target": "MOD", "mod_revision": before.written_at }],
            "success": [{ "request_put": { "key": key, "value": value } }],
        });
        Ok(self.call("kv/txn", &transaction)?["succeeded"] == true)
    }

    /// Hands over changes after the revision `since`, while `take` returns true and for at most
    /// half a minute. After an error the revision means nothing: etcd may have been compacted or
    /// restored.
    pub(super) fn watch(
        &self,
        since: i64,
        mut take: impl FnMut(Stored) -> bool,
    ) -> Result<(), Error> {
        let request =
            json!({ "create_request": { "key": self.key(), "start_revision": since + 1 } });
        let started = std::time::Instant::now();
        for line in self.post("watch", &request, WATCH_TIME)?.lines() {
            let Ok(line) = line else { break };
            let result = &serde_json::from_str::<Value>(&line).unwrap_or_default()["result"];
            if result.is_null() || result["canceled"] == true {
                break;
            }
            let last = result["events"].as_array().and_then(|events| events.last());
            if last.is_some_and(|it| !take(Stored::new(&it["kv"], &it["kv"]["mod_revision"]))) {
                return Ok(());
            }
        }
        (started.elapsed() >= WATCH_TIME).then_some(()).ok_or(Error::Etcd("a watch broke".into()))
    }
}
