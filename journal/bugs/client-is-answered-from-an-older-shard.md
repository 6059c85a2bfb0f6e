# A client that knew of a later roster or epoch was answered from an older one

**How it showed.** Three former servers started from old images while a shard's new members were down, and a gateway with the latest
map read every key wrongly. So did one whose map had epoch 2, from a pair that another copy of the map had also given an epoch 2.

**Who found it.** The review of `98c567c`.

**Cause.** A request named only the number of its client's epoch, and neither the nonce nor the roster.

**Fix.** Every read, write and barrier carries `Known`: the roster's version, and the epoch's number, nonce and founding. A replica that
knows less, or otherwise, sends the caller elsewhere. A published view has its own epoch and roster, so a read checks the very data that it answers from.

**Test.** `a_client_with_a_later_roster_is_refused`, `a_client_with_another_epoch_of_the_same_number_is_refused` and
`a_client_of_another_founding_is_refused`.

**Cost.** A read is 14 bytes longer, and a write 12. The time was not measured. A gateway that runs on while its cluster is wiped and
founded again must be restarted.
