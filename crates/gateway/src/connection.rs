//! One client: start what it has sent, answer in order, read on.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use oncue::{Outcome, Time};
use oncue_cache::{Reply, Write};

use crate::Shared;
use crate::batch::Batch;
use crate::fan_out::ROUND_TIME_MIN;
use crate::memory::{Account, Charge};
use crate::parser::{Command, Parser, Request};
use crate::read::{KEY_COST_BYTES, Read};
use crate::reply::{self, Failure};
use crate::socket::{Socket, Stream};
use crate::stats::{Counter, unix_time};
use crate::store::{Call, Store};
use crate::window::{KEYS_MAX, Window};

/// A request that the store is working on.
enum Started {
    Read(Read),
    Write { call: Call<Outcome<Reply>>, noreply: bool },
}

/// A memcached client, which is one session of the store.
pub(crate) struct Connection<'a, Client, Session> {
    socket: Socket<Client>,
    session: Session,
    shared: &'a Shared,
    account: Arc<Account>,
    batch: Batch,
    window: Window,
    /// Oldest first, and bounded by the window.
    started: Vec<Started>,
}

impl<Client: Stream, Session: Store> Connection<'_, Client, Session> {
    /// Serves the client until it leaves.
    pub(crate) async fn serve(stream: Client, session: Session, shared: &Shared) -> io::Result<()> {
        let account = Account::new(Arc::clone(&shared.pool));
        let socket = Socket::new(stream, &account);
        shared.stats.add(Counter::OpenConnections, 1);
        shared.stats.add(Counter::TotalConnections, 1);
        let (batch, window, started) = Default::default();
        Connection { socket, session, shared, account, batch, window, started }.run().await
    }

    async fn run(&mut self) -> io::Result<()> {
        let mut parser = Parser::default();
        loop {
            self.batch = self.batch.next(oncue::now() + self.shared.timeout);
            // Boxed, so that an idle connection does not hold room for all that this can do.
            let leaving = Box::pin(self.serve_batch(&mut parser)).await?;
            if !leaving && !self.socket.trim_input() {
                self.shared.stats.add(Counter::OutOfMemory, 1);
                Box::pin(self.handle(parser.abandon(&self.socket.input))).await?;
            } else if leaving || !self.socket.peek().await? {
                return Ok(());
            }
        }
    }

    /// Answers as much of the input as makes one batch. Returns whether the client has quit.
    async fn serve_batch(&mut self, parser: &mut Parser) -> io::Result<bool> {
        let mut leaving = false;
        while !leaving && let Some(request) = self.next_request(parser).await? {
            leaving = request.command == Command::Quit;
            self.handle(request).await?;
        }
        self.finish_started().await?;
        self.socket.send().await?;
        self.socket.consume().await?;
        Ok(leaving)
    }

    /// The batch's next request, once those that it must not overlap have ended.
    async fn next_request(&mut self, parser: &mut Parser) -> io::Result<Option<Request>> {
        let (parser_before, bytes_before) = (parser.clone(), self.socket.input.len());
        let Some(request) = parser.next(&mut self.socket.input, unix_time()) else {
            return Ok(None);
        };
        self.socket.request_at = Instant::now();
        if !self.window.admits(&request.command) {
            self.finish_started().await?;
        }
        if self.batch.try_add(|most| parser.count_requests(&self.socket.input, most)) {
            return Ok(Some(request));
        }
        *parser = parser_before;
        self.socket.leave_unread(bytes_before);
        Ok(None)
    }

    /// The batch's deadline. A client that is slow to read its replies loses no time by that.
    fn deadline(&self) -> Time {
        self.batch.deadline + self.socket.blocked_for
    }

    async fn handle(&mut self, Request { command, noreply }: Request) -> io::Result<()> {
        let answer = match command {
            Command::Get { keys, with_cas } => return self.get(keys, with_cas).await,
            Command::Write(write) => {
                self.start_write(write, noreply);
                return Ok(());
            }
            Command::FlushAll(delay) => {
                self.shared.stats.add(Counter::Flushes, 1);
                let call = self.session.flush_all_by(self.deadline(), delay);
                self.wait_for_write(call).await?.map(|()| "OK".into())
            }
            Command::Stats => Ok(self.shared.stats.report(self.shared.pool.lent_bytes())),
            Command::Version => Ok(format!("VERSION {}", reply::VERSION)),
            Command::Verbosity => Ok("OK".into()),
            Command::Rejected(rejection) => Ok(reply::rejection(rejection).into()),
            Command::Quit => return Ok(()),
        };
        self.end_reply(answer, noreply).await
    }

    async fn get(&mut self, keys: Vec<Bytes>, with_cas: bool) -> io::Result<()> {
        self.shared.stats.add(Counter::KeysAsked, keys.len());
        let list = Charge::new(&self.account);
        let failure = match list.try_add(size_of_val(&keys[..])) {
            true => self.read_in_turns(&keys, with_cas).await?.err(),
            false => Some(Failure::OutOfMemory),
        };
        drop((keys, list));
        let Some(failure) = failure else { return Ok(()) };
        self.finish_started().await?;
        self.end_reply(Err(failure), false).await
    }

    /// Finishes all the fan-outs of a `get` but the last, and starts that.
    async fn read_in_turns(
        &mut self,
        keys: &[Bytes],
        with_cas: bool,
    ) -> io::Result<Result<(), Failure>> {
        let mut turns = keys.chunks(KEYS_MAX).peekable();
        while let Some(turn) = turns.next() {
            let read = match self.start_read(turn, with_cas).await? {
                Ok(read) => read,
                Err(failure) => return Ok(Err(failure)),
            };
            if turns.peek().is_none() {
                self.window.add_read(turn);
                self.started.push(Started::Read(read));
            } else if let Err(failure) = self.put_values(read).await? {
                return Ok(Err(failure));
            }
        }
        Ok(Ok(()))
    }

    /// If it cannot start at once, the connection's earlier requests may be what is in its way.
    async fn start_read(
        &mut self,
        keys: &[Bytes],
        with_cas: bool,
    ) -> io::Result<Result<Read, Failure>> {
        let (gate, charge) = (&self.shared.gate, Arc::new(Charge::new(&self.account)));
        let pay = || charge.try_add(keys.len() * KEY_COST_BYTES);
        let is_paid = pay();
        let mut pass = is_paid.then(|| gate.try_enter(keys.len())).flatten();
        if pass.is_none() {
            self.finish_started().await?;
            self.socket.send().await?;
        }
        if !is_paid && !pay() {
            return Ok(Err(Failure::OutOfMemory));
        }
        let time_left = self.deadline() - oncue::now();
        let deadline = Instant::now() + time_left;
        if time_left < ROUND_TIME_MIN {
            pass = None;
        } else if pass.is_none() {
            // With less than half of its time it would likely fail, and waste the servers' too.
            pass = gate.enter_by(keys.len(), deadline - time_left / 2).await;
        }
        let Some(pass) = pass else {
            self.shared.stats.add(Counter::MissedTurns, 1);
            return Ok(Err(Failure::Busy));
        };
        Ok(Ok(Read::start(self.session.clone(), keys, with_cas, pass, charge, deadline)))
    }

    fn start_write(&mut self, write: Write, noreply: bool) {
        self.shared.stats.add(Counter::Writes, 1);
        self.window.add_write(write.value_bytes());
        let call = self.session.write_by(self.deadline(), write);
        self.started.push(Started::Write { call, noreply });
    }

    async fn finish_started(&mut self) -> io::Result<()> {
        self.window = Window::default();
        for started in std::mem::take(&mut self.started) {
            let (answer, noreply) = match started {
                Started::Read(read) => (self.put_values(read).await?.map(|()| "END".into()), false),
                Started::Write { call, noreply } => {
                    (self.wait_for_write(call).await?.map(reply::written), noreply)
                }
            };
            self.end_reply(answer, noreply).await?;
        }
        Ok(())
    }

    /// All of a fan-out's values or none: the protocol can show one key's failure only as a miss.
    async fn put_values(&mut self, read: Read) -> io::Result<Result<(), Failure>> {
        let outcomes = self.wait_for(read.call).await?;
        outcomes.iter().for_each(|outcome| self.batch.note(outcome));
        let items: Vec<_> = match outcomes.into_iter().map(reply::answer).collect() {
            Ok(items) => items,
            Err(_) if read.charge.was_refused() => return Ok(Err(Failure::OutOfMemory)),
            Err(failure) => return Ok(Err(failure)),
        };
        let mut hits = 0;
        for key in &read.keys {
            let index = read.distinct_keys.get_index_of(key).expect("every key was read");
            if let Some(item) = &items[index] {
                hits += 1;
                reply::put_value(&mut self.socket.output, key, item, read.with_cas);
                self.socket.send_if_full().await?;
            }
        }
        self.shared.stats.add(Counter::Hits, hits);
        self.shared.stats.add(Counter::Misses, read.keys.len() - hits);
        Ok(Ok(()))
    }

    async fn end_reply(
        &mut self,
        answer: Result<String, Failure>,
        noreply: bool,
    ) -> io::Result<()> {
        let (stats, output) = (&self.shared.stats, &mut self.socket.output);
        match answer {
            Err(Failure::Busy) => stats.add(Counter::Busy, 1),
            Err(Failure::Timeout) => stats.add(Counter::Timeouts, 1),
            Err(Failure::OutOfMemory) => stats.add(Counter::OutOfMemory, 1),
            _ => {}
        }
        match answer {
            Ok(_) if noreply => {}
            Err(_) if noreply => stats.add(Counter::UnreportedFailures, 1),
            Ok(line) => reply::put_line(output, line),
            Err(failure) => reply::put_line(output, reply::failure(&failure)),
        }
        self.socket.send_if_full().await
    }

    async fn wait_for_write<T>(
        &mut self,
        call: Call<Outcome<T>>,
    ) -> io::Result<Result<T, Failure>> {
        let outcome = self.wait_for(call).await?;
        self.batch.note(&outcome);
        Ok(reply::answer(outcome))
    }

    /// Replies that are ready go out first, so that none waits for a later request.
    async fn wait_for<T>(&mut self, mut call: Call<T>) -> io::Result<T> {
        if let Some(outcome) = futures_lite::future::poll_once(&mut call).await {
            return Ok(outcome);
        }
        self.socket.send().await?;
        Ok(call.await)
    }
}

impl<Client, Session> Drop for Connection<'_, Client, Session> {
    fn drop(&mut self) {
        self.shared.stats.connection_closed();
    }
}
