//! One client: start what it has sent, answer in order, read on.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use indexmap::IndexSet;
use oncue::Outcome;
use oncue_cache::{Item, Reply, Session, Write};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fan_out;
use crate::parser::{Command, Parser, Request};
use crate::reply::{self, Failure};
use crate::stats::{Counter, Stats, unix_time};
use crate::window::{KEYS_MAX, Window};

/// How much is read at once, and how much output gathers before it is sent.
const BUFFER_BYTES: usize = 32 * 1024;

type Call<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// A request that the store is working on.
enum Started {
    Read(Read),
    Write { call: Call<Outcome<Reply>>, noreply: bool },
}

/// One fan-out. A key that is named twice is read once, so that it cannot go backwards.
struct Read {
    keys: Vec<Bytes>,
    distinct_keys: IndexSet<Bytes>,
    with_cas: bool,
    call: Call<Vec<Outcome<Option<Item>>>>,
}

pub(crate) struct Connection {
    stream: TcpStream,
    session: Session,
    stats: Arc<Stats>,
    window: Window,
    /// Oldest first, and bounded by the window.
    started: Vec<Started>,
    output: Vec<u8>,
}

pub(crate) async fn turn_away(mut stream: TcpStream) -> io::Result<()> {
    stream.write_all(b"SERVER_ERROR too many connections; raise --connections-max\r\n").await
}

impl Connection {
    pub(crate) fn new(stream: TcpStream, session: Session, stats: Arc<Stats>) -> Connection {
        stats.add(Counter::OpenConnections, 1);
        stats.add(Counter::TotalConnections, 1);
        let (window, started, output) = Default::default();
        Connection { stream, session, stats, window, started, output }
    }

    /// Serves the client until it leaves.
    pub(crate) async fn run(mut self) -> io::Result<()> {
        self.stream.set_nodelay(true)?;
        let (mut parser, mut input) = (Parser::default(), BytesMut::new());
        loop {
            let mut leaving = false;
            while !leaving && let Some(request) = parser.next(&mut input, unix_time()) {
                leaving = request.command == Command::Quit;
                self.handle(request).await?;
            }
            self.finish_started().await?;
            self.send_output().await?;
            input.reserve(BUFFER_BYTES);
            if leaving || self.stream.read_buf(&mut input).await? == 0 {
                return Ok(());
            }
        }
    }

    async fn handle(&mut self, Request { command, noreply }: Request) -> io::Result<()> {
        let command = match command {
            Command::Get { keys, with_cas } => return self.get(&keys, with_cas).await,
            Command::Write(write) => return self.write(write, noreply).await,
            other => other,
        };
        self.finish_started().await?;
        let answer = match command {
            Command::FlushAll(delay) => {
                self.stats.add(Counter::Flushes, 1);
                let call = Box::pin(self.session.flush_all(delay));
                reply::answer(self.wait_for(call).await?).map(|()| "OK".into())
            }
            Command::Stats => Ok(self.stats.report()),
            Command::Version => Ok(format!("VERSION {}", reply::VERSION)),
            Command::Verbosity => Ok("OK".into()),
            Command::Rejected(rejection) => Ok(reply::rejection(rejection).into()),
            Command::Quit | Command::Get { .. } | Command::Write(_) => return Ok(()),
        };
        self.end_reply(answer, noreply).await
    }

    async fn get(&mut self, mut keys: &[Bytes], with_cas: bool) -> io::Result<()> {
        self.stats.add(Counter::KeysAsked, keys.len());
        if !self.window.admits_read(keys) {
            self.finish_started().await?;
        }
        // More than one fan-out holds are read in turns, so that memory stays bounded.
        while keys.len() > KEYS_MAX {
            let (turn, rest) = keys.split_at(KEYS_MAX);
            let read = self.start_read(turn, with_cas);
            if let Err(failure) = self.put_values(read).await? {
                return self.end_reply(Err(failure), false).await;
            }
            keys = rest;
        }
        self.window.add_read(keys);
        self.started.push(Started::Read(self.start_read(keys, with_cas)));
        Ok(())
    }

    fn start_read(&self, keys: &[Bytes], with_cas: bool) -> Read {
        let distinct_keys: IndexSet<Bytes> = keys.iter().cloned().collect();
        let session = self.session.clone();
        let call = Box::pin(fan_out::read_until(
            Instant::now() + fan_out::PATIENCE,
            distinct_keys.iter().cloned().collect(),
            move |keys| session.get_many(keys),
        ));
        Read { keys: keys.to_vec(), distinct_keys, with_cas, call }
    }

    async fn write(&mut self, write: Write, noreply: bool) -> io::Result<()> {
        self.stats.add(Counter::Writes, 1);
        let bytes = write.value_bytes();
        if !self.window.admits_write(bytes) {
            self.finish_started().await?;
        }
        self.window.add_write(bytes);
        self.started.push(Started::Write { call: Box::pin(self.session.write(write)), noreply });
        Ok(())
    }

    async fn finish_started(&mut self) -> io::Result<()> {
        self.window = Window::default();
        for started in std::mem::take(&mut self.started) {
            let (answer, noreply) = match started {
                Started::Read(read) => (self.put_values(read).await?.map(|()| "END".into()), false),
                Started::Write { call, noreply } => {
                    (reply::answer(self.wait_for(call).await?).map(reply::written), noreply)
                }
            };
            self.end_reply(answer, noreply).await?;
        }
        Ok(())
    }

    /// All of a fan-out's values or none: the protocol can show one key's failure only as a miss.
    async fn put_values(&mut self, read: Read) -> io::Result<Result<(), Failure>> {
        let outcomes = self.wait_for(read.call).await?;
        let items: Vec<_> = match outcomes.into_iter().map(reply::answer).collect() {
            Ok(items) => items,
            Err(failure) => return Ok(Err(failure)),
        };
        let mut hits = 0;
        for key in &read.keys {
            let index = read.distinct_keys.get_index_of(key).expect("every key was read");
            if let Some(item) = &items[index] {
                hits += 1;
                reply::put_value(&mut self.output, key, item, read.with_cas);
                self.send_output_if_full().await?;
            }
        }
        self.stats.add(Counter::Hits, hits);
        self.stats.add(Counter::Misses, read.keys.len() - hits);
        Ok(Ok(()))
    }

    async fn end_reply(
        &mut self,
        answer: Result<String, Failure>,
        noreply: bool,
    ) -> io::Result<()> {
        match answer {
            Err(Failure::Busy) => self.stats.add(Counter::Busy, 1),
            Err(Failure::Timeout) => self.stats.add(Counter::Timeouts, 1),
            _ => {}
        }
        match answer {
            Ok(_) if noreply => {}
            Err(_) if noreply => self.stats.add(Counter::UnreportedFailures, 1),
            Ok(line) => reply::put_line(&mut self.output, line),
            Err(failure) => reply::put_line(&mut self.output, reply::failure(&failure)),
        }
        self.send_output_if_full().await
    }

    /// Replies that are ready go out first, so that none waits for a later request.
    async fn wait_for<T>(&mut self, mut call: Call<T>) -> io::Result<T> {
        if let Some(outcome) = futures_lite::future::poll_once(&mut call).await {
            return Ok(outcome);
        }
        self.send_output().await?;
        Ok(call.await)
    }

    async fn send_output_if_full(&mut self) -> io::Result<()> {
        if self.output.len() >= BUFFER_BYTES { self.send_output().await } else { Ok(()) }
    }

    /// A client that does not read stops here, and so stops being read.
    async fn send_output(&mut self) -> io::Result<()> {
        self.stream.write_all(&self.output).await?;
        self.output.clear();
        self.output.shrink_to(2 * BUFFER_BYTES);
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.stats.connection_closed();
    }
}
