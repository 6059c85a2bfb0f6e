# Probation failed the calls of a caller on a bad path

**How it showed.** A path had just shrunk, lost 20% of its datagrams and delayed a tenth. Of 100 writes of 30 KB that each had a minute, up to 98 ended as `Busy`, and some did in 38 seeds of 40.

**Who found it.** It was noted with [the search for a path's MTU](../path-mtu.md), and a model reproduced it.

**Cause.** Grants whose bytes are lost put their sender on probation. It then has one grant at a time, and its other requests were declined, which used up their six attempts at once.

**Fix.** They wait at their sender, as those do that have no room, and are granted one at a time until a delivery ends the probation. A batch's followers are still declined.

At first they kept the round trip that they had claimed before the probation, which let a broken peer hold long leases, and cost a sound caller two calls. It is now judged again when they are recalled.
To forgive a sender that probes its path was not built, since it would waste the link for as long as it searched.

**Test.** `a_caller_is_not_declined_for_the_grants_that_a_small_path_has_wasted`.

**Cost.** A write of such a sender waits where it could have tried another replica, and is refused as *full* if its turn never comes.
