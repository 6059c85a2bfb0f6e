# Copies of all folders stopped every shard, unless the machines had rebooted

**How it showed.** Each shard said that saved writes may be gone, and asked for `trust --force`.

**Who found it.** An independent model's test.

**Cause.** The proof in memory showed each folder to be old, which it was, and the steps for putting folders back did not mention the proof.

**Fix.** The steps include deleting it, and the status gives them when all the disks of a shard are old.

**What was rejected.** Going on when all three disks are equally old. Three wrong mounts look the same, and the shard would then lose saved writes in silence. Only an operator knows that it is meant.

**Test.** `folders_that_are_put_back_without_a_reboot_say_how_to_finish`.

**Cost.** It still takes a step on each machine that has not rebooted.
