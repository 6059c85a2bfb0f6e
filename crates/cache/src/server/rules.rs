//! The parts of roll calls and recorders that have no I/O. They may change in any release.

pub use super::panels::{Panels, PanelsSeen};
pub use super::records::{Recollection, Records};
pub use super::roll_call::roll::{CALLS_MAX, Roll};
pub use super::roll_call::{Cleared, Completeness, CopyStatus};
pub use super::tenure::{Handovers, Report, Tenure};
pub use crate::admin::{ShardRecord, agrees};
