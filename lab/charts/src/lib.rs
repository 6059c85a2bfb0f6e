//! Pictures, tables and HTML pages of benchmark reports.
//!
//! All are made from a report's JSON, so a run can be drawn long after it was made. A page needs no
//! network and no script: its pictures are inline SVG.

mod axis;
mod chart;
mod over_load;
mod over_time;
mod page;
mod run;
mod table;

pub use over_load::latency_against_load;
pub use page::{comparison_page, report_page};
pub use run::Run;
pub use table::terminal_table;
