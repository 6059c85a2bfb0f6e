# A denied status was reported as a wrong secret

**How it showed.** With a credential that may not read the service `store`, `cluster status` said that no server answered, and `shard trust` that a healthy server had no replica.

**Who found it.** An independent model's test.

**Cause.** A survey dropped every error.

**Fix.** It keeps denials, and each command that takes one reports them.

**What was rejected.** Failing the survey itself. The status is still of use while one server has a later policy than the others.

**Test.** `a_cluster_runs_on_credentials_and_each_workload_does_only_what_it_is_listed_for`.

**Cost.** `Survey` has one more field.
