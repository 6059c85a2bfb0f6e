# An emptied etcd passes for a new one

**Mended for a sharded newcomer.** Now [an operator sets the shard count](../shard-count.md), so a host that starts at an emptied etcd claims nothing: `a_new_caller_never_follows_a_sharded_newcomer_to_an_emptied_etcd`. A newcomer of one shard needs no command, so it still cannot be told from a new service. That is a stated limit, and `a_newcomer_of_one_shard_has_new_callers_only_until_a_host_that_knows_the_count_is_back` tests its bounds. The rest of this page is of `0d5881fc`, whose mechanism has gone with its tests.

**How it showed.** Two hosts served 2 shards, and never stopped. etcd came back empty, and a host of 4 shards reached it first. Within 3 s a running caller used 4 shards, for good, and missed its saved writes. 3 runs of 3.

**Who found it.** A model that tested the connectors, and had not written them.

**Cause.** The newcomer made the key `shards` anew, and a returning host [gave way to it if its division was whole](one-new-host-takes-every-caller.md). New callers believed it at once.

**Fix.** A key that is made anew is on trial, and any host that remembers another overrules it. The trial ends once its division has been whole for 20 s, which is what vanished hosts get anyway. Running callers wait for that, or for 40 s if no host ends it.
New callers wait for 5 s from the key's making, which a lease in etcd times, since hosts announce again within 3 s.

**Options that were turned down.** If the remembered division always won, one host that returned after an hour would take all callers back. For the same reason the count of changes goes on from the date after a trial: from one, it would lose to any division that had changed twice.
To have new callers wait for the whole trial would make every sharded service's first start take 20 s, and would still not cover a longer cut.

**What is still open.** Take a service that has never run, and one whose hosts and callers are cut off from an etcd that has lost its keys. A new host and a new caller hear exactly the same in both. They must serve in the first, so after any bounded wait they serve in the second.
A newcomer of one shard gets no wait at all. That is a choice: the wait would cost every stateless service 5 s and a lease at its first start. Hosts and callers of `0be6ce6b` follow their old rules.

**Test.** `an_emptied_etcd_takes_no_caller_off_a_whole_division`, `a_new_caller_gives_old_hosts_time_to_return_to_an_emptied_etcd`, `a_host_that_returns_too_late_to_an_emptied_etcd_takes_no_caller_back`, `a_running_caller_waits_out_the_trial_of_a_whole_division`. `a_new_caller_never_follows_a_newcomer_to_an_emptied_etcd` is expected to fail.

**Cost.** A sharded service is first called 5 s after its first host ever has announced it, unless its caller has been waiting for 10 s. Each service's key is written once more.

**The newcomer of one shard, since 0.2.0.** It needs no command, so it [passed for a new service](../shard-count.md#what-is-left) even in the 3 s that sound hosts take to return. Now it lists itself only after 3.9 s on one lease, unless etcd has a shard count or another host of one shard. Waiting at the host protects callers of earlier releases too, and a caller cannot tell a key's age. A host that restarts finds its own key for 20 s, and does not wait.

`a_newcomer_of_one_shard_gets_no_caller_while_sound_hosts_are_on_their_way_back` was marked, and expected `find` itself to wait. It now checks that the newcomer gets no caller for 3 s, even after another has come and gone. The first host of each such service is listed 4 to 6 s later than before. Hosts that all stay cut off for longer are the case that no rule can tell from a new service.

## What no rule can mend

`a_newcomer_of_one_shard_gets_no_caller_however_long_sound_hosts_are_away` is expected to fail. A host announces one shard at an etcd that has no key at all, and a caller starts.

1. The etcd is new, and so is the service. The caller must be served, with no command and within a bounded time.
2. The etcd has lost its keys, and all the hosts of a sharded service of that name are cut off from it for longer than that time. The caller must not be served.

Both processes are new, and etcd is empty, so nothing that they can read differs. A longer wait only moves the bound. These would narrow it, and were not built:

| option | why not |
|---|---|
| Running callers write the count back, as hosts do. | It does nothing if they are cut off too. An operator who retires a sharded service deletes its key, and one forgotten caller would bring that back, and stop the service that takes its name. |
| Each etcd is marked once by an operator, and an unmarked one lists no newcomer. | It gives up the first history. Every deployment would need the command, and after a loss no service of one shard could start until somebody ran it again. |
