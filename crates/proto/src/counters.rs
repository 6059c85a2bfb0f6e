//! Counts of protocol events.

use std::iter::Sum;

macro_rules! counters {
    (protocol { $($(#[$doc:meta])* $name:ident,)* }) => {
        /// How often each protocol event has happened.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Counters {
            $($(#[$doc])* pub $name: u64,)*
        }

        impl Counters {
            /// Each count, with its field's name.
            pub fn named(self) -> impl Iterator<Item = (&'static str, u64)> {
                [$((stringify!($name), self.$name),)*].into_iter()
            }
        }

        impl Sum for Counters {
            fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
                all.fold(Self::default(), |a, b| Self { $($name: a.$name + b.$name,)* })
            }
        }
    };
}

/// Calls the macro `$declare` with `$before` and then the list of counters, so that a host can
/// report each under the same name and words.
#[macro_export]
macro_rules! with_counters {
    ($declare:ident $($before:tt)*) => {
        $declare! { $($before)* protocol {
            /// Grants given, for requests and responses.
            grants,
            /// Grants whose credit was taken back because no data followed.
            leases_expired,
            /// Requests whose bytes were dropped, to wait at their sender for a core.
            deferred,
            /// Reads sent on to another replica because they would have waited long.
            deflected,
            /// Requests refused: their deadline could not be met, or the overload was lasting.
            refused,
            /// Requests dropped because their deadline had passed when they were read.
            expired,
            /// Hedges that were not run, because their service had no capacity to spare.
            hedges_ignored,
            /// Requests, calls and sessions turned away or made to wait because a table, or their
            /// share of it, was full.
            turned_away,
            /// Requests refused because their peer keeps sending nothing for its grants.
            refused_on_probation,
            /// Announcements and replies of more than the largest message.
            oversized,
            /// Pieces of data dropped for lying beyond their grant, or for leaving too many gaps.
            stray_pieces,
            /// Datagrams dropped because they had been here before, or were too late to tell.
            replayed,
            /// Datagrams dropped because their lane was busy and had no room for more mail.
            mail_dropped,
            /// Resets and refusals left unsent because too many were waiting.
            unanswered,
            /// Calls refused by their own caller, without being sent.
            shed,
            /// Attempts that waited at their caller until its server had answered earlier ones.
            throttled,
            /// Calls that waited at their caller until its port had room for their responses.
            held,
            /// Probes sent for attempts that made no progress.
            probes,
            /// Probes sent to find out how large a datagram a path carries.
            mtu_probes,
            /// Times that a path was found to drop large datagrams, and was given smaller ones.
            mtu_reductions,
            /// Ranges of bytes asked for again.
            resends,
            /// Extra attempts started while an earlier one was still open.
            hedges,
            /// Long reads announced at a further replica, in case that had a core free first.
            standbys,
            /// Those of them that did, and took the call over.
            standbys_granted,
            /// Attempts started after an earlier one was refused.
            retries,
            /// Sessions given up because the server had restarted.
            resets,
            /// Datagrams that could not be decoded or belonged to no session.
            ignored,
        } }
    };
}

with_counters!(counters);
