//! Clusters of real servers, in one process. Faults under load are tested on real processes,
//! elsewhere.

mod calls;
mod copies;
mod disks;
mod distances;
mod former_addresses;
mod founding;
mod harness;
mod histories;
mod hot_keys;
mod identity;
mod moves;
mod power_cuts;
mod read_copies;
mod reads;
mod refusals;
mod space;
mod stopping;
mod undone_flushes;
mod volatile;
mod warrants;
mod zones;
