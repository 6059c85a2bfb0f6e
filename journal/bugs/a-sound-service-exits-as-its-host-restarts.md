# A sound service exited as its host restarted

**How it showed.** A busy attached service's host stopped, on CPUs that other programs crowded. `serve` then failed with "a handler does not return", although none waited for anything.

**Who found it.** `a_busy_service_attaches_again_after_every_restart_of_its_host` failed beside six other clusters and a build. With 24 copies of it on 12 busy CPUs, at least 4 of 72 runs failed, each of up to 500 restarts.

**Wrong guesses.** A starved worker, since one loses its weight after a quarter of the hang limit, and a lost wake-up.

**Cause.** `await_workers` first asked whether any worker still ran, and then, with a fresh look, whether all that ran were overdue. If the last one ended between the two looks, all of none were overdue. Crowded CPUs only widened that gap.

**Fix.** The running workers are listed once for both questions.

**Test.** The one above. `busy_services_attach_again_on_crowded_cpus` runs many copies of it, and is run only when asked for.
