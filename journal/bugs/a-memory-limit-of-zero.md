# A memory limit of zero is accepted

**How it showed.** With `memory_limit_mib = 0` on one server, every check passed and no write was saved.

**Who found it.** A model that wrote none of the code.

**Cause and fix.** The flag had no range. It now takes 1 or more.

**Test.** `a_memory_limit_of_zero_is_refused`.

**Cost.** A server that has that setting no longer starts. Remove the setting for the default.
