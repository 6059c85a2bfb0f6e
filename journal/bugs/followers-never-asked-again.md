# Followers never asked again

**How it showed.** Through a gateway with `--timeout-ms 5000`, a fifth to a half of some pipelines of reads timed out on an idle cluster. Their server had answered every call.

**Who found it.** A measurement of a volatile cache's memory.

**Cause.** A recalled follower, its leader and the rest of its batch wait twice their host's `core_wait_max` before they probe. That gateway's was 5 s, so the first probe was due after the deadline, and any loss was final.
The losses were the ends of responses of 64 KB, which one core sent while another was still sealing their starts.

**Fix.** That wait is at most a third of the call's remaining time, as every other is.

**Test.** `a_page_repairs_a_loss_although_its_host_lets_requests_wait_for_longer_than_its_timeout`.

**Cost.** With the defaults, nothing changes until a call has under 6 ms left.
