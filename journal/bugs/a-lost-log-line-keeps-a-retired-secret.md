# A lost log line keeps a retired secret

**How it showed.** The log's disk was full for a second during `secret add`. After the whole rotation the retired secret could write, and the new one could not.

**Who found it.** An independent model's test.

**Cause.** [The logger panicked](a-log-line-stops-or-ends-a-server.md) on the thread that follows the secret's file, and nothing noticed that the thread had ended.

**Fix.** Our logger no longer panics. A program's own still may, so `oncue_log::vital` ends the process when such a thread panics. It wraps those that follow the secret, the map, names, routes and restores, and the door and the warden of attached services. The store's threads and the steward had such a guard already. Failing `/healthz` would not do, since not every host has one, and it would take the old key until somebody looked.

**Test.** `a_full_disk_under_the_log_harms_no_host` and `a_process_ends_with_the_thread_that_follows_its_secret`.

**Cost.** Such a panic now ends a program that links oncue, as a core's does.
