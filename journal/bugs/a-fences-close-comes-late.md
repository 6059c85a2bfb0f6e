# A fence's close comes late

**How it showed.** In audits with faults and no flood, a few requests ended after over 50 ms. That had been put down to noisy machines.

**Who found it.** The audits showed it. We found the cause by sorting the waits of one by how they ended. It ran on four CPUs that nothing else used, beside a real-time thread on each that measured stalls.

**Cause.** Three of its four late requests had ended with a close. Replies at a timeout came after 38 to 41 ms, but closes after 43 to 49.
The close is the timeout of a fence that waits for `noreply` writes. The gateway looked at such a fence only every 2.5 ms, and then waited the 5 ms that [keep a last error apart from the close](a-failed-quiet-read-gives-other-keys-values.md), though a fence has no error. Each of the two timers also rounds up to a millisecond.

**Fix.** The gateway looks at the fence's deadline, and hangs up in the same step.

| closes after | 38 to 40 ms | 41 to 44 | 45 to 49 | over 50 |
|---|---|---|---|---|
| before | 27 | 215 | 438 | 4 |
| after | 453 | 25 | 3 | 0, and 3 as their gateway was killed |

**Test.** `a_fence_that_times_out_has_its_close_in_the_same_step`.

**Cost.** None. After a quiet read's error the close still comes 5 ms later.

**What is left.** The fourth late request was saved after 50.6 ms, so it must have been read late. A server had just started, and its gateway gave no reply for 24 ms. We did not find why, and it did not come again.
In the second audit 17 requests took up to 72 ms, all in one spell of 70 ms, for which the audit's control excused them. The one CPU of both gateways was then full, and the idle control was charged 17 ms on it in place of 2, as it would be if the hypervisor had slowed that CPU.
