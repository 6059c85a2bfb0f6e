# Commands tried their rights too late

**How it showed.** With a credential that may only read, `cache add` put a cache in the map, waited for a minute and left it unfounded. `trust --force` raised the map's epoch before it was denied. `restore --check` passed, and the real restore then advised `write`, where it needs `admin`. `can-stop` said that the server "answers only at times".

**Who found it.** A model that tested the operator's runbooks on real processes.

**Cause.** No credential guards the map, and these commands learned of their rights only from the call that does the work. `can-stop` took a denied reservation for silence.

**Fix.** A new method, `check-admin`, changes nothing and says whether its caller has `admin` on a cache or a service. The three commands ask it first. `can-stop` reports the denial.

**Options.** A restore's first flush tries its rights too, but cancels any delayed flush, so `--check` cannot use it.

**Cost.** One call. If every server that is asked is silent or runs an earlier release, the command goes on as before.

**Tests.** `a_reader_adds_no_cache_and_begins_no_epoch_in_the_map`, `the_check_of_a_restore_fails_for_a_reader`.
