//! A run's progress, on standard error: live on a terminal, and a line a second otherwise.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use console::style;
use indicatif::{ProgressBar, ProgressStyle};
use oncue_bench::measure::Slo;
use oncue_bench::plan::Plan;
use oncue_bench::run::{Progress, Pulse};

/// The live figures are of the last second.
const WINDOW: Duration = Duration::from_secs(1);
const BAR: &str = "{prefix:>10.bold} {bar:40.cyan/blue} {wide_msg}";

pub(super) struct Screen {
    slo: Slo,
    bar: ProgressBar,
    figures: ProgressBar,
    recent: VecDeque<(Duration, Pulse)>,
    /// A search makes many runs, with the same notes.
    notes: HashSet<String>,
}

impl Screen {
    pub(super) fn new(slo: Slo) -> Self {
        let lines = indicatif::MultiProgress::new();
        let [bar, figures] = [BAR, "           {wide_msg}"].map(|template| {
            let look = ProgressStyle::with_template(template).expect("the templates are valid");
            lines.add(ProgressBar::new(1).with_style(look.progress_chars("━╸─")))
        });
        Self { slo, bar, figures, recent: VecDeque::new(), notes: HashSet::new() }
    }

    pub(super) fn show(&mut self, progress: Progress) {
        match progress {
            Progress::Note(note) => {
                if self.notes.insert(note.into()) {
                    self.say(format!("{} {note}", style("note:").yellow().for_stderr()));
                }
            }
            Progress::Starting { ready, processes } => {
                self.recent.clear();
                self.figures.set_message("");
                self.set(
                    "Starting",
                    ready as u64,
                    processes as u64,
                    format!("{ready} of {processes} processes"),
                );
            }
            Progress::Loading { saved, keys } => {
                self.set("Loading", saved as u64, keys as u64, format!("{saved} of {keys} keys"))
            }
            Progress::Running { elapsed, plan, pulse } => self.show_load(elapsed, plan, pulse),
            Progress::Checking => self.set("Checking", 1, 1, String::new()),
            Progress::Tried(report) => {
                let missed = report.slo_checks.iter().find(|check| !check.held);
                let verdict = missed.map_or("held".into(), |check| {
                    format!("missed; {}: {}", check.what.trim(), check.measured)
                });
                self.say(format!(
                    "{:>8.0} pages a second: {verdict}",
                    report.pages_per_server_per_second
                ));
            }
        }
    }

    fn show_load(&mut self, elapsed: Duration, plan: &Plan, pulse: Pulse) {
        let (now_ns, warmup_ns) = (elapsed.as_nanos() as u64, plan.measure_from_ns());
        let (stage, done_ns, total_ns) = match now_ns.checked_sub(warmup_ns) {
            None => ("Warming up", now_ns, warmup_ns),
            Some(done_ns) => ("Measuring", done_ns, plan.end_ns() - warmup_ns),
        };
        let times = format!("{:.1} of {:.1} s", done_ns as f64 / 1e9, total_ns as f64 / 1e9);
        self.set(stage, done_ns, total_ns, times);

        let is_new_second =
            self.recent.back().is_some_and(|(at, _)| at.as_secs() < elapsed.as_secs());
        self.recent.retain(|(at, _)| *at + WINDOW >= elapsed);
        self.recent.push_back((elapsed, pulse));
        let (since, earlier) = self.recent[0];
        if pulse.calls > earlier.calls {
            let figures = self.describe(earlier, pulse, elapsed - since);
            if self.bar.is_hidden() && is_new_second {
                oncue_log::say!("{stage:>10} {figures}");
            }
            self.figures.set_message(figures);
        }
    }

    fn describe(&self, earlier: Pulse, later: Pulse, time: Duration) -> String {
        let grown = |total: fn(Pulse) -> u64| (total(later) - total(earlier)) as f64;
        let (calls, pages) = (grown(|pulse| pulse.calls), grown(|pulse| pulse.pages_whole));
        let mut line = format!(
            "{:.0} calls/s, {:.2}% within {} ms",
            calls / time.as_secs_f64(),
            (grown(|pulse| pulse.calls_within_slo) / calls * 1e4).floor() / 100.0,
            self.slo.call_us as f64 / 1e3,
        );
        if pages > 0.0 {
            let mean_ms = grown(|pulse| pulse.page_latencies_ns) / pages / 1e6;
            line += &format!("; {:.0} pages/s, mean {mean_ms:.2} ms", pages / time.as_secs_f64());
        }
        line
    }

    fn set(&self, stage: &'static str, done: u64, total: u64, message: String) {
        self.bar.update(|state| {
            state.set_len(total);
            state.set_pos(done);
        });
        self.bar.set_prefix(stage);
        self.bar.set_message(message);
    }

    fn say(&self, line: String) {
        self.bar.suspend(|| oncue_log::say!("{line}"));
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        self.figures.finish_and_clear();
        self.bar.finish_and_clear();
    }
}
