# An expired cutoff came back every 72 minutes

**How it showed.** A caller that had not heard an overload end shed a third of an idle server's calls for a moment, every 71.6 minutes.

**Who found it.** The review of `98c567c`.

**Cause.** A cutoff was dated by 32 bits of microseconds, and a healthy server sends none to overwrite it.

**Fix.** Every dated number keeps a whole time. The short stamp is gone.

**Test.** `a_cutoff_that_has_expired_never_comes_back`.

**Cost.** Eight bytes more for each such number, which is 128 for a route.
