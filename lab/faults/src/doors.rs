//! The two ways into the store: the Rust client, and a memcached connection to a gateway.

use std::io::{BufRead, BufReader, Read, Write as _};
use std::net::TcpStream;

use futures_lite::future::block_on;
use oncue::Outcome;
use oncue_cache::{Change, Item, Reply, Session, Write};
use oncue_faults::now_ns;

pub(crate) enum Call {
    Write(Write),
    Read(Vec<String>),
    LinearizableRead(String),
}

#[derive(Debug)]
pub(crate) enum Said {
    Written(Outcome<Reply>),
    /// One for each key.
    Read(Vec<Outcome<Option<Item>>>),
}

pub(crate) struct Ended {
    pub(crate) start_ns: u64,
    pub(crate) end_ns: u64,
    pub(crate) said: Said,
}

pub(crate) enum Door {
    Session(Session),
    Gateway(BufReader<TcpStream>),
}

impl Door {
    pub(crate) fn session(&self) -> Option<&Session> {
        if let Self::Session(session) = self { Some(session) } else { None }
    }

    /// Makes the calls, pipelined as far as the door allows. They must act as if made in turn.
    pub(crate) fn exchange(&mut self, calls: &[Call]) -> Vec<Ended> {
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
            Self::Gateway(stream) => {
                let requests: Vec<_> =
                    calls.iter().map(|call| (distinct_now_ns(), encode(call))).collect();
                let bytes: Vec<_> = requests.iter().flat_map(|(_, bytes)| bytes).copied().collect();
                stream.get_mut().write_all(&bytes).unwrap();
                let end = |(call, (start_ns, _))| {
                    let said = receive(stream, call);
                    Ended { start_ns, end_ns: now_ns(), said }
                };
                calls.iter().zip(requests).map(end).collect()
            }
        }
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

fn encode(call: &Call) -> Vec<u8> {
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
        Change::Increment(step) => return format!("incr {key} {step}\r\n").into(),
        Change::Delete => return format!("delete {key}\r\n").into(),
        _ => unreachable!("the load has no {change:?}"),
    };
    [format!("{verb} {key} 0 0 {}{cas}\r\n", bytes.len()).as_bytes(), bytes, b"\r\n"].concat()
}

fn receive(stream: &mut BufReader<TcpStream>, call: &Call) -> Said {
    let mut line = read_line(stream);
    let Call::Read(keys) = call else {
        return Said::Written(
            failure(&line).unwrap_or_else(|| Outcome::Response(Ok(reply(&line)))),
        );
    };
    let mut items = vec![Outcome::Response(Ok(None)); keys.len()];
    while let ["VALUE", key, flags, bytes, cas] = line.split(' ').collect::<Vec<_>>()[..] {
        let mut value = vec![0; bytes.parse().unwrap()];
        stream.read_exact(&mut value).unwrap();
        assert_eq!(read_line(stream), "");
        let item = Item { value, flags: flags.parse().unwrap(), cas: cas.parse().unwrap() };
        items[keys.iter().position(|asked| asked == key).unwrap()] =
            Outcome::Response(Ok(Some(item)));
        line = read_line(stream);
    }
    match failure(&line) {
        Some(failure) => items.fill(failure),
        None => assert_eq!(line, "END"),
    }
    Said::Read(items)
}

fn read_line(stream: &mut impl BufRead) -> String {
    stream.lines().next().expect("the gateway stays connected").unwrap()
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
        "STORED" => Reply::Stored { cas: 0 },
        "NOT_STORED" => Reply::NotStored,
        "EXISTS" => Reply::Exists,
        "NOT_FOUND" => Reply::NotFound,
        "DELETED" => Reply::Deleted,
        _ => Reply::Number(line.parse().unwrap_or_else(|_| panic!("the gateway said {line:?}"))),
    }
}
