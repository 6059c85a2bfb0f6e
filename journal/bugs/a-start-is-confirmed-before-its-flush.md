# A start said that it was confirmed before it had flushed what it had learned

**How it showed.** In the simulation, a restored image heard from one peer of a term that it had forgotten. Its disk hung, and it was restarted. It then helped to lead that term a second time.

**Who found it.** The author of [the earlier fix](a-restored-image-leads-one-term-twice.md) suspected it, and a model that reviewed the design listed it as a lead.

**Cause.** Its votes waited for the flush of `missed_term` and `log_end_min`, but its greetings did not. The peer that knew no better heard that the start was confirmed, and so vouched for the next one alone. That one's disk had neither value.

**Fix.** A replica says that it is confirmed only once its promises are flushed. [Any change to them is now saved](../rules-at-every-step.md) without being asked for.

**What failed.** Hanging the disk at each of a hundred milliseconds did not show it. The test must hang it in the very step of the confirmation, and its image must name no only peer.

**Test.** `a_restored_image_shuns_that_term_even_if_its_disk_hung_as_it_heard_of_it`.

**Cost.** Peers hear of a confirmation one flush later.
