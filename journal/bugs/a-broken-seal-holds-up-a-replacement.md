# A broken seal holds up a replacement

It is open, and came with [the seals](a-full-etcd-records-nothing.md).

**How it showed.** Three servers had sound disks. While etcd was full, s2 restarted and s0 died for good. etcd got room, but `cluster replace s0` had not ended after 90 s, and printed only that moves were under way. Then s1 rebooted, and 30 s later no server was ready.
With an etcd that was not full, or a build without seals, the replacement took 10 s, and the reboot did no harm.

**Who found it.** A model that tested the seals, on real processes.

**Cause.** Only s0 can mend its seal, and `sealing_servers` counts that while s0 has replicas. It keeps them until its heir takes the map, which `kept_entries` refuses because of that seal.

**Fix.** None has been built. The seals stay, since they prevent a loss, and this is a wait. An operator ends it by deleting them, as `cluster status` says.

| option, neither of them built | what it leaves |
|---|---|
| Pass over a seal once both others have mended theirs after it broke. | It needs an argument that their entries cover all of the dead server's writes. |
| Have `replace` name the seal. | It would still wait for an operator. |

**Test.** `a_dead_server_is_replaced_although_its_seal_is_broken` is expected to fail. It passes if the seals are deleted while the heir waits. It leaves out the reboot.
