//! `oncue top`: each service's queue, cores, grants and refusals, live.

mod rates;
mod view;
mod watch;

use std::io::{IsTerminal, Write, stdout};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Result, bail};
use oncue_rig::ClusterFile;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};

use self::view::View;
use self::watch::Watch;
use crate::{flags, program};

const KEY_POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Each server's HTTP address.
    #[arg(value_name = "IP:PORT", default_value = "127.0.0.1:7480")]
    servers: Vec<SocketAddr>,
    /// Watches every server of this cluster.json instead.
    #[arg(long, value_name = "FILE", conflicts_with = "servers")]
    cluster: Option<PathBuf>,
    /// The time between two looks.
    #[arg(long, value_name = "MS", default_value_t = 1000, value_parser = flags::milliseconds())]
    interval_ms: u64,
    /// Prints one look and ends, as it does when its output is not a terminal.
    #[arg(long)]
    once: bool,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let addresses = match &arguments.cluster {
        Some(path) => {
            program::restart_in_namespace_of(path)?;
            ClusterFile::read(path)?.servers.iter().map(|server| server.http).collect()
        }
        None => arguments.servers,
    };
    let mut watch = Watch::new(addresses, Duration::from_millis(arguments.interval_ms));
    let first = watch.next_look();
    if let [server, ..] = &first[..]
        && first.iter().all(|server| server.rates.is_none())
    {
        bail!("{}: {}; give the address of a server's --http", server.name, server.state);
    }
    let mut view = View::default();
    view.update(first);
    if arguments.once || !stdout().is_terminal() {
        return Ok(stdout().write_all(view.into_text().as_bytes())?);
    }
    // On a thread of its own, so that a silent server does not hold up the keys.
    let (sender, looks) = mpsc::sync_channel(1);
    std::thread::spawn(move || while sender.send(watch.next_look()).is_ok() {});
    let result = interact(&mut ratatui::try_init()?, view, &looks);
    ratatui::restore();
    result
}

fn interact(
    terminal: &mut DefaultTerminal,
    mut view: View,
    looks: &mpsc::Receiver<Vec<watch::Server>>,
) -> Result<()> {
    loop {
        terminal.draw(|frame| view.draw(frame.area(), frame.buffer_mut()))?;
        while !event::poll(KEY_POLL)? {
            if let Ok(look) = looks.try_recv() {
                view.update(look);
                terminal.draw(|frame| view.draw(frame.area(), frame.buffer_mut()))?;
            }
        }
        let Event::Key(key) = event::read()? else { continue };
        match key.code {
            KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => return Ok(()),
            KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
            KeyCode::Up | KeyCode::Char('k') => view.move_selection(-1),
            KeyCode::Down | KeyCode::Char('j') => view.move_selection(1),
            _ => {}
        }
    }
}
