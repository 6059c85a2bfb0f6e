//! What a host has done since it started.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use oncue_proto::Counters;
use serde::{Deserialize, Serialize};

use crate::{CallStats, ServiceStats};

/// A figure that one core writes and any thread reads.
#[derive(Default)]
pub(crate) struct Figure(AtomicU64);

impl Figure {
    pub(crate) fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(crate) fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    pub(crate) fn add(&self, amount: u64) {
        self.set(self.get() + amount);
    }
}

/// Declares each figure once: the cores' own, with how they combine, and the protocol's.
macro_rules! stats {
    (
        cores { $($(#[doc = $core_doc:literal])* $core:ident: $combine:expr,)* }
        protocol { $($(#[doc = $protocol_doc:literal])* $protocol:ident,)* }
    ) => {
        #[derive(Default)]
        pub(crate) struct CoreFigures {
            $(pub(crate) $core: Figure,)*
        }

        /// A host's totals since it started, and its services' state now.
        #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
        pub struct Stats {
            /// How many cores it has.
            pub cores: usize,
            $($(#[doc = $core_doc])* pub $core: u64,)*
            $($(#[doc = $protocol_doc])* pub $protocol: u64,)*
            /// Calls, answers and datagrams that found a lane's mail full or stuck.
            pub mail_turned_away: u64,
            /// The bytes that it has granted and not yet received.
            pub granted_bytes: u64,
            /// Each service, in the order added.
            pub services: Vec<ServiceStats>,
            /// Each method that it has called.
            #[serde(default)]
            pub calls: Vec<CallStats>,
        }

        impl Stats {
            /// Each total and maximum, with its field's name and what it means.
            pub fn figures(&self) -> impl Iterator<Item = (&'static str, &'static str, u64)> {
                [
                    $((stringify!($core), concat!($($core_doc),*), self.$core),)*
                    $((stringify!($protocol), concat!($($protocol_doc),*), self.$protocol),)*
                    ("mail_turned_away", "What found a lane's mail full or stuck.", self.mail_turned_away),
                ].into_iter()
            }

            pub(crate) fn gather<'a>(
                cores: impl Iterator<Item = &'a CoreFigures>,
                counters: Counters,
            ) -> Self {
                let mut stats = Self { $($protocol: counters.$protocol,)* ..Self::default() };
                for figures in cores {
                    stats.cores += 1;
                    $(stats.$core = $combine(stats.$core, figures.$core.get());)*
                }
                stats
            }
        }
    };
}

oncue_proto::with_counters! {
    stats cores {
        /// Core time inside handlers.
        handlers_ns: u64::wrapping_add,
        /// Core time on all other work for calls, the kernel's included.
        transport_ns: u64::wrapping_add,
        /// Core time spent looking for work and finding none.
        polling_ns: u64::wrapping_add,
        /// Time in which a core that was awake, and not in a handler, did not run for over 1 ms.
        stalled_ns: u64::wrapping_add,
        /// Requests that a handler answered.
        calls_answered: u64::wrapping_add,
        /// Reads that ran on the core that read them, with no queue between.
        brief_reads: u64::wrapping_add,
        /// Sends. One may carry several datagrams to one peer.
        sends: u64::wrapping_add,
        /// Those of them that went by the direct path.
        direct_sends: u64::wrapping_add,
        /// Reads of one or more datagrams from the direct path.
        direct_reads: u64::wrapping_add,
        /// Sends that the kernel would not take, or that the interface's queue dropped.
        send_errors: u64::wrapping_add,
        /// Sends that were over their route's MTU, probes for a larger one included.
        sends_over_mtu: u64::wrapping_add,
        /// Sends that found the kernel's queue backed up or full.
        send_backlogs: u64::wrapping_add,
        /// Times that a core went from one service's request to another's.
        core_moves: u64::wrapping_add,
        /// Times that a core found work on a lane that was not its own.
        takeovers: u64::wrapping_add,
        /// The longest from a request's last byte reaching the kernel to its handler starting.
        core_wait_max_ns: u64::max,
        /// Requests that were admitted, and then refused for having waited too long.
        refused_after_admission: u64::wrapping_add,
        /// Handlers that panicked.
        panics: u64::wrapping_add,
        /// Datagrams that the kernel dropped because a socket was full.
        socket_drops: u64::wrapping_add,
        /// Datagrams dropped because they were not sealed for this host with its secret.
        unauthentic: u64::wrapping_add,
        /// Datagrams dropped because they were of a wire version that this host does not speak.
        wrong_version: u64::wrapping_add,
    }
}
