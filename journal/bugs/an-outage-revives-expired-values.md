# A restart or an export brings an expired value back

**How it showed.** After 8 s with all three servers down, a value was read 10.2 s past its Unix time of expiry. An export of a stopped server likewise had a value that had since expired.

**Who found it.** It was a stated limit of `67ca83f`, and a review reproduced both.

**Cause.** Nothing on disk said when the last entry was written.

**Fix.** Each save and each snapshot [has a date](../log-time.md). A restarted replica and an export count from that.

**Test.** `values_expire_on_time_although_every_server_restarts`, `values_expire_on_time_although_every_machine_reboots` and `an_export_leaves_out_what_has_expired_since_its_server_stopped`, on real processes.
`store/tests/simulation/outages.rs` adds wall clocks that jump, an empty disk, and a shard that goes on with two replicas.

**Cost.** Some bytes in each save, entry and append. After a reboot of every machine, expiry rests on two wall clocks, where it rested on none.
