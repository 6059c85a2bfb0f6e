# No alert fires for a server whose pod is gone

**This is open.**

**How it shows.** With the shipped rules, no alert was firing 15 minutes after the series of one of three servers had ended.

**Who found it.** A model that wrote none of the code, with `promtool`.

**Cause.** Service discovery drops the target of a deleted pod, so `up` for it is absent, and is never 0.

**What is left to try.** Alert when fewer servers report than the map has, or when a shard has fewer replicas that report than it should. That has not been tried.

**Test.** `an_alert_fires_for_a_server_whose_target_is_gone` is expected to fail.
