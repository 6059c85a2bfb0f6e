# Nobody followed a server that restarted at a dead one's address

**How it showed.** Every shard that the two shared stopped: none of 12 writes was saved in 30 s.

**Who found it.** A tester of the fleet, on real processes.

**Cause.** Of two names with one address, the last in the map got it, and a name's last answer counted for ever.

**Fix.** A fresh answer beats a remembered one, and then the name that changed last wins. Servers also call the address, and give it to whoever answers. A steward takes an address from another server in etcd only on that proof.

**Other options.** Letting whoever differs from the map win would swap the two in every round.

**Test.** `a_dead_server_does_not_take_its_address_back_whether_its_name_stays_or_goes`.

**Cost.** Each server makes one more call a second while two names have one address. A client makes no such call, so one that starts then may choose the dead server, until its name changes.
