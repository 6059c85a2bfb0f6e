//! Linux. All of this crate's `unsafe` is in this folder.
#![allow(unsafe_code)]

mod files;
mod memory;
mod parts;
mod process;
mod signal;
mod sockets;
mod threads;

pub(crate) use self::files::{receive_files, send_files};
pub(crate) use self::memory::Memory;
pub(crate) use self::parts::{Part, Parts, View};
pub(crate) use self::process::Process;
pub(crate) use self::signal::signal_this_thread_on_input;
pub(crate) use self::sockets::{discard, refuse_files};
pub(crate) use self::threads::{ask_for_short_slices, drain, give_way, wait_while, wake};
