//! The replicated store, through the Rust client and through gateways.
//!
//! Every test runs the same load and ends with the same verdict, in [`trial::Trial::finish`]. They
//! differ in what they break.

mod clients;
mod cluster;
mod fleet;
mod journal;
mod trial;

mod faults {
    mod catch_up;
    mod disks;
    mod etcd;
    mod floods;
    mod ghosts;
    mod limits;
    mod moves;
    mod networks;
    mod processes;
    mod repairs;
    mod times;
}
