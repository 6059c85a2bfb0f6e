//! The two ways into the store: the Rust client, and a memcached connection to a gateway.

use std::io::{BufRead, BufReader, Read, Write as _};
use std::net::TcpStream;

use futures_lite::future::block_on;
use oncue::Outcome;
use oncue_cache::{Change, Item, Reply, Session, Write};

use crate::harness::now_ns;

/// What a client asks.
pub enum Call {
    /// Any change.
    Write(Write),
    /// These keys, from any safe replicas.
    Read(Vec<String>),
    /// Only a session has this.
    LinearizableRead(String),
}

/// What a call got back.
#[derive(Debug)]
pub enum Said {
    /// A gateway tells no version, so that is 0.
    Written(Outcome<Reply>),
    /// One for each key.
    Read(Vec<Outcome<Option<Item>>>),
}

/// A call that is over.
pub struct Ended {
    /// Taken before it was sent. No two of a door are equal.
    pub start_ns: u64,
    /// Taken after its outcome came.
    pub end_ns: u64,
    /// That outcome.
    pub said: Said,
}

/// One client's way in.
pub enum Door {
    /// The Rust client.
    Session(Session),
    /// A memcached connection.
    Gateway(BufReader<TcpStream>),
    /// A connection that has ended. The calls that it left open count as timeouts.
    Closed,
}

impl Door {
    /// The Rust client, if it is one.
    pub fn session(&self) -> Option<&Session> {
        if let Self::Session(session) = self { Some(session) } else { None }
    }

    /// Makes the calls, pipelined as far as the door allows. They must act as if made in turn.
    pub fn exchange(&mut self, calls: &[Call]) -> Vec<Ended> {
        match self {
            Self::Session(session) => {
                let are_writes = |one: &Call, next: &Call| {
                    matches!([one, next], [Call::Write(_), Call::Write(_)])
                };
                let overlap = |calls: &[Call]| {
                    calls.iter().map(|call| start(session, call)).collect::<Vec<_>>()
                };
                calls.chunk_by(are_writes).flat_map(overlap).map(block_on).collect()
            }
            Self::Gateway(_) | Self::Closed => {
                let starts_ns = self.send(calls, "", "");
                let end = |(call, start_ns)| {
                    let said = self.on_stream(|stream| receive(stream, call));
                    Ended { start_ns, end_ns: now_ns(), said: said.unwrap_or(unanswered(call)) }
                };
                calls.iter().zip(starts_ns).map(end).collect()
            }
        }
    }

    /// Sends writes to a gateway with `noreply`, and a fence. All count as stored if that is
    /// answered, so use only those that cannot be declined.
    pub fn write_quietly(&mut self, writes: &[Call]) -> Vec<Ended> {
        let starts_ns = self.send(writes, " noreply", "mn\r\n");
        let fence = self.on_stream(read_line).inspect(|line| assert_eq!(line, "MN"));
        let stored = |_| Said::Written(Outcome::Response(Ok(Reply::Stored { cas: 0 })));
        let end = |(call, start_ns)| {
            let said = fence.as_ref().map_or(unanswered(call), stored);
            Ended { start_ns, end_ns: now_ns(), said }
        };
        writes.iter().zip(starts_ns).map(end).collect()
    }

    /// Returns when each call began.
    fn send(&mut self, calls: &[Call], option: &str, fence: &str) -> Vec<u64> {
        let bytes = calls.iter().flat_map(|call| encode(call, option)).chain(fence.bytes());
        let bytes = Vec::from_iter(bytes);
        let starts_ns = calls.iter().map(|_| distinct_now_ns()).collect();
        self.on_stream(|stream| stream.get_mut().write_all(&bytes).ok());
        starts_ns
    }

    /// `work` gives `None` if the connection has ended.
    fn on_stream<T>(
        &mut self,
        work: impl FnOnce(&mut BufReader<TcpStream>) -> Option<T>,
    ) -> Option<T> {
        let result = match self {
            Self::Gateway(stream) => work(stream),
            Self::Closed => None,
            Self::Session(_) => unreachable!("a session has no connection"),
        };
        if result.is_none() {
            *self = Self::Closed;
        }
        result
    }
}

fn unanswered(call: &Call) -> Said {
    match call {
        Call::Write(_) => Said::Written(Outcome::Timeout),
        Call::Read(keys) => Said::Read(vec![Outcome::Timeout; keys.len()]),
        Call::LinearizableRead(_) => Said::Read(vec![Outcome::Timeout]),
    }
}

/// A client's order is told by these, so no two may be equal.
fn distinct_now_ns() -> u64 {
    let before_ns = now_ns();
    std::iter::repeat_with(now_ns).find(|&ns| ns > before_ns).unwrap()
}

fn start(session: &Session, call: &Call) -> impl Future<Output = Ended> + use<> {
    let start_ns = distinct_now_ns();
    let said: std::pin::Pin<Box<dyn Future<Output = Said>>> = match call {
        Call::Write(write) => {
            let outcome = session.write(write.clone());
            Box::pin(async { Said::Written(outcome.await) })
        }
        Call::Read(keys) => {
            let outcomes = session.get_many(keys.clone());
            Box::pin(async { Said::Read(outcomes.await) })
        }
        Call::LinearizableRead(key) => {
            let outcome = session.get_linearizable(key.as_bytes());
            Box::pin(async { Said::Read(vec![outcome.await]) })
        }
    };
    async move {
        let said = said.await;
        Ended { start_ns, end_ns: now_ns(), said }
    }
}

fn encode(call: &Call, option: &str) -> Vec<u8> {
    let Write { key, change } = match call {
        Call::Write(write) => write,
        Call::Read(keys) => return format!("gets {}\r\n", keys.join(" ")).into(),
        Call::LinearizableRead(_) => unreachable!("the protocol has no such command"),
    };
    let key = str::from_utf8(key).unwrap();
    let (verb, bytes, cas) = match change {
        Change::Set(value) => ("set", &value.bytes, String::new()),
        Change::Add(value) => ("add", &value.bytes, String::new()),
        Change::Replace(value) => ("replace", &value.bytes, String::new()),
        Change::Cas(value, cas) => ("cas", &value.bytes, format!(" {cas}")),
        Change::Append(bytes) => ("append", bytes, String::new()),
        Change::Increment(step) => return format!("incr {key} {step}{option}\r\n").into(),
        Change::Delete => return format!("delete {key}{option}\r\n").into(),
        Change::FlushAll(delay) => {
            return format!("flush_all {}{option}\r\n", delay.as_secs()).into();
        }
        _ => unreachable!("the load has no {change:?}"),
    };
    [format!("{verb} {key} 0 0 {}{cas}{option}\r\n", bytes.len()).as_bytes(), bytes, b"\r\n"]
        .concat()
}

fn receive(stream: &mut BufReader<TcpStream>, call: &Call) -> Option<Said> {
    let mut line = read_line(stream)?;
    let Call::Read(keys) = call else {
        return Some(Said::Written(
            failure(&line).unwrap_or_else(|| Outcome::Response(Ok(reply(&line)))),
        ));
    };
    let mut items = vec![Outcome::Response(Ok(None)); keys.len()];
    while let ["VALUE", key, flags, bytes, cas] = line.split(' ').collect::<Vec<_>>()[..] {
        let mut value = vec![0; bytes.parse().unwrap()];
        stream.read_exact(&mut value).ok()?;
        assert_eq!(read_line(stream)?, "");
        let item = Item { value, flags: flags.parse().unwrap(), cas: cas.parse().unwrap() };
        items[keys.iter().position(|asked| asked == key).unwrap()] =
            Outcome::Response(Ok(Some(item)));
        line = read_line(stream)?;
    }
    match failure(&line) {
        Some(failure) => items.fill(failure),
        None => assert_eq!(line, "END"),
    }
    Some(Said::Read(items))
}

fn read_line(stream: &mut impl BufRead) -> Option<String> {
    let mut line = String::new();
    stream.read_line(&mut line).ok()?;
    line.strip_suffix("\r\n").map(String::from)
}

fn failure<T>(line: &str) -> Option<Outcome<T>> {
    match line {
        "SERVER_ERROR busy" => Some(Outcome::Busy(oncue::Refusal::Declined)),
        "SERVER_ERROR out of memory storing object" => Some(Outcome::Busy(oncue::Refusal::Full)),
        "SERVER_ERROR timeout" => Some(Outcome::Timeout),
        _ => None,
    }
}

fn reply(line: &str) -> Reply {
    match line {
        "STORED" | "OK" => Reply::Stored { cas: 0 },
        "NOT_STORED" => Reply::NotStored,
        "EXISTS" => Reply::Exists,
        "NOT_FOUND" => Reply::NotFound,
        "DELETED" => Reply::Deleted,
        _ => Reply::Number(line.parse().unwrap_or_else(|_| panic!("the gateway said {line:?}"))),
    }
}
