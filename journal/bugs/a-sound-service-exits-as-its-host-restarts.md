# A sound service can exit as its host restarts

**This is open.**

**How it shows.** A busy attached service's host stops, on CPUs that other programs crowd. `serve` then fails with "a handler does not return", although none waits for anything.

**Who found it.** `a_busy_service_attaches_again_after_every_restart_of_its_host` failed beside six other clusters and a build. With 24 copies of it on 12 busy CPUs, at least 4 of 72 runs failed, each of up to 500 restarts.

**Cause.** It has not been traced. `await_workers` gives a worker the hang limit to end, by the clock, and takes its weight away after a quarter of that, so one that waits for a CPU may be starved. A lost wake-up has not been ruled out.

**What is left to try.** Count the worker's CPU time there, or its time asleep.

**Test.** `busy_services_attach_again_on_crowded_cpus` is expected to fail at times.
