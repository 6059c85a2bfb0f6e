# A host that dies during `set-shard-count` stops its service

**This is open.**

**How it shows.** A spare host was killed 2 s into the command. The command then paused every host, and the service was down until the dead host's lease ended. Over half of 12,000 reads failed in 27 s. If the host died just before the command, none failed.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** The command probes the hosts, waits 4 s for any that etcd may have lost, and then begins the pause without probing again.

**What is left to try.** Probe again just before the write that begins the pause. That has not been tried.

**Test.** `no_pause_begins_beside_a_host_that_died_while_the_command_waited` is expected to fail. It shows the missing probe in the command's rules. A fix that adds a step to them must tell the test of it.
