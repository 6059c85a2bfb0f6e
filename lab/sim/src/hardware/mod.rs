//! Everything that is modelled instead of run.

mod clock;
mod cpu;
mod disk;
mod fabric;
mod network;

pub(crate) use clock::Clock;
pub(crate) use cpu::{Cpu, STALL_MEAN_NS};
pub(crate) use disk::{Disk, Files};
pub(crate) use fabric::Fabric;
pub(crate) use network::{Packet, Port, Wires, address_of_host, flight_ns, host_of_address};

/// What things cost. `docs/simulator.md` says where each default comes from.
#[derive(Clone, Debug)]
pub struct Hardware {
    /// From one host's link to the switch port that faces another. Jitter adds up to a tenth.
    pub one_way_ns: u64,
    /// Core time for a send of one datagram.
    pub send_ns: u64,
    /// Core time to receive one.
    pub receive_ns: u64,
    /// Core time at each end for each further datagram of the same send.
    pub segment_ns: u64,
    /// Core time for one step of a lane's caller or server.
    pub step_ns: u64,
    /// Core time to make up one call of a page.
    pub generate_ns: u64,
    /// Core time to look up a key and copy its value, or to hand a request to the store's thread.
    pub look_up_ns: u64,
    /// Core time that any handler takes beyond its own work.
    pub dispatch_ns: u64,
    /// From waking the store's thread until it runs.
    pub wake_ns: u64,
    /// The median time to flush the log.
    pub flush_ns: u64,
    /// The same at the 99.9th percentile.
    pub slow_flush_ns: u64,
    /// How often each core stops for a millisecond or more.
    pub stalls_per_second: f64,
    /// The longest of those stops.
    pub stall_max_ns: u64,
    /// Each clock runs fast or slow by up to this many parts in a million.
    pub drift_max_ppm: i64,
}

impl Default for Hardware {
    fn default() -> Self {
        Self {
            one_way_ns: 25_000,
            send_ns: 9_350,
            receive_ns: 1_650,
            segment_ns: 270,
            step_ns: 400,
            generate_ns: 400,
            look_up_ns: 500,
            dispatch_ns: 0,
            wake_ns: 41_000,
            flush_ns: 370_000,
            slow_flush_ns: 1_200_000,
            stalls_per_second: 0.32,
            stall_max_ns: 27_000_000,
            drift_max_ppm: 100,
        }
    }
}
