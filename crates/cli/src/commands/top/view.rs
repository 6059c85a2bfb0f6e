//! The screen: the services and methods of the selected server, above the list of servers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::iter::once;

use oncue::Times;
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::prelude::*;
use ratatui::widgets::{Block, Borders, Cell, Row, Table, TableState};

use super::rates::{HostRates, Rates};
use super::watch::Server;

const HISTORY_MAX: usize = 20;
/// Only the busiest are shown, to leave room for the servers.
const METHOD_ROWS_MAX: usize = 12;
const TEXT_COLUMNS: u16 = 130;
/// That of the longest IPv6 address, with its port.
const NAME_WIDTH_MAX: usize = 47;

/// Each column's heading and width. A narrow terminal loses the last ones.
const SERVICE_COLUMNS: [(&str, u16); 12] = [
    ("service", 12),
    ("calls/s", 7),
    ("refused/s", 9),
    ("queue", 6),
    ("cores held", 14),
    ("grants/s", 8),
    ("wait p99", 8),
    ("total p99", 9),
    ("start", 7),
    ("prefix", 6),
    ("moved/s", 7),
    ("refusals", 20),
];
const METHOD_COLUMNS: [(&str, u16); 7] = [
    ("method", 36),
    ("calls/s", 7),
    ("failed/s", 8),
    ("refused/s", 9),
    ("cost", 7),
    ("total p99", 9),
    ("moved/s", 7),
];
const SERVER_COLUMNS: [(&str, u16); 11] = [
    ("server", 12),
    ("calls/s", 7),
    ("refused/s", 9),
    ("queue", 6),
    ("cores held", 14),
    ("stalled", 8),
    ("drops/s", 8),
    ("resends/s", 9),
    ("leads", 7),
    ("lag", 6),
    ("state", 0),
];

#[derive(Default)]
pub(super) struct View {
    /// The first stands for all the others.
    servers: Vec<Server>,
    selection: TableState,
    /// The share of each service's requests that was refused, over all servers. The newest is last.
    refusals: BTreeMap<String, VecDeque<f64>>,
}

impl View {
    pub(super) fn update(&mut self, servers: Vec<Server>) {
        let mut sum = HostRates::default();
        servers.iter().filter_map(|server| server.rates.as_ref()).for_each(|it| sum.add(it));
        for (name, rates) in &sum.services {
            let history = self.refusals.entry(name.clone()).or_default();
            history.push_back(rates.refused / (rates.answered + rates.refused).max(1.0));
            history.drain(..history.len().saturating_sub(HISTORY_MAX));
        }
        let well = servers.iter().filter(|server| server.is_well).count();
        let (state, is_well) =
            (format!("{well} of {} ready", servers.len()), well == servers.len());
        let all = Server { name: "all".into(), state, is_well, rates: Some(sum) };
        self.servers = once(all).chain(servers).collect();
        self.move_selection(0);
    }

    pub(super) fn move_selection(&mut self, rows: isize) {
        let row = self.selection.selected().unwrap_or(0).saturating_add_signed(rows);
        self.selection.select(Some(row.min(self.servers.len() - 1)));
    }

    pub(super) fn draw(&mut self, area: Rect, buffer: &mut Buffer) {
        let selected = &self.servers[self.selection.selected().unwrap_or(0)];
        let host = selected.rates.clone().unwrap_or_default();
        let heights = [self.refusals.len(), self.method_rows()].map(|it| Length(it as u16 + 3));
        let [top, middle, bottom] = Layout::vertical([heights[0], heights[1], Fill(1)]).areas(area);
        let rows = host.services.iter().map(|(name, it)| self.service_row(name, it, host.cores));
        let title = format!("Services on {}: {} ", selected.name, selected.state);
        Widget::render(table(title, &SERVICE_COLUMNS, rows, area), top, buffer);

        let mut methods = Vec::from_iter(&host.methods);
        methods.sort_by_key(|(_, rates)| Reverse((rates.answered + rates.refused) as u64));
        let rows = methods.into_iter().take(METHOD_ROWS_MAX).map(|(name, it)| method_row(name, it));
        Widget::render(table("Methods ".into(), &METHOD_COLUMNS, rows, area), middle, buffer);

        let title = "Servers (↑↓ select, q quit) ".into();
        let mut columns = SERVER_COLUMNS;
        columns[0].1 += self.extra_name_width();
        let servers = table(title, &columns, self.servers.iter().map(server_row), area);
        let servers = servers.row_highlight_style(Style::new().reversed());
        StatefulWidget::render(servers, bottom, buffer, &mut self.selection);
    }

    pub(super) fn into_text(mut self) -> String {
        let rows = self.refusals.len() + self.method_rows() + self.servers.len();
        let area = Rect::new(0, 0, TEXT_COLUMNS + self.extra_name_width(), rows as u16 + 8);
        let mut buffer = Buffer::empty(area);
        self.draw(area, &mut buffer);
        let lines = buffer.content.chunks(area.width.into());
        let text = lines.map(|cells| cells.iter().map(|cell| cell.symbol()).collect::<String>());
        text.map(|line| line.trim_end().to_owned() + "\n").collect()
    }

    /// What the first column lacks for the longest name, and the mark of a server that is unwell.
    fn extra_name_width(&self) -> u16 {
        let longest = self.servers.iter().map(|it| it.name.len()).max().unwrap_or(0);
        (longest.min(NAME_WIDTH_MAX) as u16 + 2).saturating_sub(SERVER_COLUMNS[0].1)
    }

    /// It is that of all servers, so that the list below stays put as the selection moves.
    fn method_rows(&self) -> usize {
        self.servers[0].rates.as_ref().map_or(0, |all| all.methods.len().min(METHOD_ROWS_MAX))
    }

    fn service_row(&self, name: &str, rates: &Rates, cores: usize) -> Row<'static> {
        let history: String = self.refusals[name].iter().map(|&share| spark(share)).collect();
        let rest = [
            number(count(rates.grants)),
            number(p99(&rates.core_wait)),
            number(p99(&rates.latency)),
            number(time(rates.predicted_start_ns)),
            number(format!("{} B", rates.prefix_bytes.unwrap_or(0))),
            number(count(rates.redirected)),
            Cell::new(history).red(),
        ];
        Row::new(load_cells(name, rates, cores).into_iter().chain(rest))
    }
}

fn method_row(name: &str, rates: &Rates) -> Row<'static> {
    Row::new([
        name.to_owned().into(),
        number(count(rates.answered)),
        alarming(rates.failed),
        alarming(rates.refused),
        number(time(rates.cost_ns)),
        number(p99(&rates.latency)),
        number(count(rates.redirected)),
    ])
}

fn server_row(server: &Server) -> Row<'static> {
    let state =
        Cell::new(server.state.clone()).fg(if server.is_well { Color::Green } else { Color::Red });
    // A narrow terminal has no room for the state.
    let name = if server.is_well { server.name.clone() } else { format!("! {}", server.name) };
    let Some(host) = &server.rates else {
        let blanks = vec![Cell::new(""); SERVER_COLUMNS.len() - 2];
        return Row::new(once(name.red().into()).chain(blanks).chain([state]));
    };
    let rest = [
        number(format!("{:.1}%", 100.0 * host.cores_stalled / host.cores.max(1) as f64)),
        alarming(host.drops),
        number(count(host.resends)),
        number(host.leads.to_string()),
        number(host.lag_max.to_string()),
        state,
    ];
    Row::new(load_cells(&name, &host.of_all_services(), host.cores).into_iter().chain(rest))
}

fn load_cells(name: &str, rates: &Rates, cores: usize) -> [Cell<'static>; 5] {
    let eighths = ((8.0 * rates.cores_held / cores.max(1) as f64).round() as usize).min(8);
    let bar = ["■".repeat(eighths).cyan(), "·".repeat(8 - eighths).dark_gray()];
    [
        name.to_owned().into(),
        number(count(rates.answered)),
        alarming(rates.refused),
        number(format!("{:.1}", rates.queued)),
        Line::from_iter(once(format!("{:5.2} ", rates.cores_held).into()).chain(bar)).into(),
    ]
}

fn table<'a>(
    title: String,
    columns: &[(&'a str, u16)],
    rows: impl Iterator<Item = Row<'a>>,
    area: Rect,
) -> Table<'a> {
    let ends = columns
        .iter()
        .scan(0, |end, (_, width)| Some(std::mem::replace(end, *end + width + 1) + width));
    let columns = &columns[..ends.filter(|&end| end <= area.width).count()];
    let heading = |&(name, width): &(&'a str, u16)| match width {
        1..10 => Line::from(name).right_aligned(),
        _ => Line::from(name),
    };
    let widths = columns.iter().map(|&(_, width)| if width == 0 { Fill(1) } else { Length(width) });
    Table::new(rows, widths)
        .header(Row::new(columns.iter().map(heading)).bold())
        .block(Block::new().borders(Borders::TOP).title(title.bold()))
}

fn number(text: String) -> Cell<'static> {
    Line::from(text).right_aligned().into()
}

fn alarming(rate: f64) -> Cell<'static> {
    if rate > 0.0 { number(count(rate)).red().bold() } else { number(count(rate)) }
}

fn count(rate: f64) -> String {
    match rate {
        ..10_000.0 => format!("{rate:.0}"),
        ..1e6 => format!("{:.1}k", rate / 1e3),
        _ => format!("{:.2}M", rate / 1e6),
    }
}

fn time(nanoseconds: u64) -> String {
    match nanoseconds {
        ..1_000_000 => format!("{} µs", nanoseconds.div_ceil(1000)),
        _ => format!("{:.0} ms", nanoseconds as f64 / 1e6),
    }
}

/// The bound of the bucket that holds the 99th percentile.
fn p99(times: &Times) -> String {
    let total: u64 = times.counts.iter().sum();
    let covers = |bucket: usize| 100 * times.counts[..=bucket].iter().sum::<u64>() >= 99 * total;
    match Times::bounds().enumerate().find(|&(bucket, _)| covers(bucket)) {
        _ if total == 0 => "-".into(),
        Some((_, bound)) => format!("≤{}", time(bound.as_nanos() as u64)),
        None => "longer".into(),
    }
}

/// Any refusal at all shows, and half of the requests fill the line.
fn spark(share: f64) -> char {
    let level = (8.0 * (2.0 * share).sqrt()).ceil() as usize;
    " ▁▂▃▄▅▆▇█".chars().nth(level).unwrap_or('█')
}
