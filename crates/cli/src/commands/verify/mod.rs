//! `oncue verify`: records what clients send to a running cluster and get back, while someone
//! breaks it, and then holds the record against the promises.
//!
//! Every key is a list that writes append their IDs to. So a value is evidence of which writes ran,
//! how often and in which order, whatever the store's own versions say. A volatile cache may lose
//! a list, so there each write replaces the value with its ID, or deletes it.

mod client;
mod journal;
mod lists;

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use oncue_history::Record;

use self::client::{Client, Commons};
use self::lists::Lists;
use crate::flags::{self, CacheFlags, HostFlags};
use crate::output::print_line;

/// Every call ends within this, or within a quarter more than a longer timeout.
const OUTCOME_LIMIT: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    cache: CacheFlags,
    /// How long to keep calling. The cluster must be well again soon after.
    #[arg(long, value_name = "S", default_value_t = 30)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1800))]
    seconds: u64,
    /// How many sessions call at once. Each makes up to about 1,000 calls a second.
    #[arg(long, value_name = "N", default_value_t = 8)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=64))]
    clients: u32,
    /// How long a call may take [default: 20 for reads, 22 for writes].
    #[arg(long, value_name = "MS", value_parser = flags::milliseconds())]
    timeout_ms: Option<u64>,
    /// Also saves the record, as a line of JSON for each call.
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    #[command(flatten)]
    host: HostFlags,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let (host, mut cache) = arguments.cache.open(|listen| arguments.host.config(listen))?;
    let lists = Lists::create(&cache, &host.client())?;
    if let Some(timeout) = arguments.timeout_ms.map(Duration::from_millis) {
        cache = cache.with_timeouts(timeout, timeout);
    }
    let commons = Commons::new(&lists);
    let clients = (1..=arguments.clients)
        .map(|id| Client::new(id, cache.session(host.client()), &commons))
        .collect::<Result<Vec<_>>>()?;
    let started = Instant::now();
    let end = started + Duration::from_secs(arguments.seconds);
    std::thread::scope(|scope| {
        for client in clients {
            scope.spawn(move || client.run_until(end));
        }
        // The run goes on without its progress, and the verdict reports an output that fails.
        _ = print_line(format_args!("{}", journal::Tally::HEADING));
        for second in 1..=arguments.seconds {
            let due_at = started + Duration::from_secs(second);
            std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
            _ = print_line(format_args!("{second:6} {}", commons.journal.lock().take_lap()));
        }
    });

    let mut journal = commons.journal.into_inner();
    _ = print_line(format_args!("{}", journal.summary()));
    let timeout = Duration::from_millis(arguments.timeout_ms.unwrap_or_default());
    let served = journal.check_service(OUTCOME_LIMIT.max(timeout * 5 / 4));
    let read_back = lists.read_back(&mut journal);
    arguments.record.iter().try_for_each(|path| save(path, journal.records()))?;
    read_back?;
    let findings = journal.verdict();
    ensure!(findings.is_clean(), "{findings}");
    lists.delete();
    served?;
    print_line(format_args!("{findings}"))
}

fn save(path: &Path, records: &[Record]) -> Result<()> {
    let write = || {
        let mut file = BufWriter::new(oncue_files::create(path)?);
        for record in records {
            writeln!(file, "{}", serde_json::to_string(record)?)?;
        }
        file.flush()
    };
    write().with_context(|| format!("cannot write {}; change --record", path.display()))
}
