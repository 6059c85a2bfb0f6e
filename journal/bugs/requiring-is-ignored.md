# `requiring` was ignored beside `checking_its_own_access`

**How it showed.** By the code, any workload that could call the host could run such a method. No service of the project uses both.

**Who found it.** An independent model that read the code.

**Cause.** One flag turned off the check for every method.

**Fix.** It turns off only the checks that a method has by default.

**What was rejected.** Refusing the pair, which is a sensible thing to want.

**Test.** `a_service_that_checks_its_own_access_still_has_what_it_requires`.

**Cost.** None.
