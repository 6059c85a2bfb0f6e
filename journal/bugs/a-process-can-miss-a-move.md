# A process can miss a move

**How it showed.** The new etcd needed another CA and login, and servers got their file 8 s after `use-etcd`. One of the three was down. Two old disks then gave old values for all ten keys that were written meanwhile.

**Who found it.** A model that tested the change which [gave each process one home](../one-home.md), on real processes.

**Cause.** The servers could record only in the closed etcd, which nobody reads after the move. To them it is an outage of etcd, and they now log it as one. [The design](../one-home.md#what-is-left) lists the other ways to miss a move, which have no tests.
Giving a move up loses records likewise: the new etcd is stopped first, so what servers had recorded there is not carried back. That is from reading the code.

**Options.** It is open, and none of these was built. Refusing writes that cannot be recorded would make three servers depend on etcd. A server that starts could read the old etcd too, but its new file lacks that login. `use-etcd` cannot wait for the servers, since they need the file that it writes.

**Test.** `what_a_server_records_while_it_cannot_follow_a_move_is_not_lost` is expected to fail.
