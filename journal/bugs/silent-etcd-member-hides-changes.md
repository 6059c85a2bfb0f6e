# A frozen member of etcd hides changes from its watchers

**How it showed.** With one of three members stopped, a rollout failed every read for 25 s.

**Who found it.** The review of `98c567c`.

**Cause.** A watch took silence for an absence of changes, until it was renewed after 30 s.

**Fix.** A watch that has heard nothing for 2 s asks its member a question that needs no quorum. With no answer in 3 s it ends, and the next call starts at another member. At first the fleet's map had the same watch, and
`etcds_work_grows_with_time_and_not_with_calls` failed. Calls go on by an old map, so that watch again waits for its renewal.
HTTP/2's pings would have been slower, since etcd takes one every 5 s at most.

**Test.** `a_change_reaches_a_caller_whose_member_of_etcd_has_gone_silent`.

**Cost.** One local read of etcd every 2 s for each quiet watch of a name. Not measured.
