# A failed quiet read gives other keys' values

**How it showed.** After one `get_multi` beside a dead shard, Dalli gave another key's value in 274 of its next 300 reads. python-binary-memcached did the same.

**Who found it.** An independent model's test.

**Cause.** The error of a quiet request has no key. Those clients stop reading the batch there, and take the rest for the replies to later requests.

**Fix.** That error is the connection's last reply. The same holds for a quiet binary write, and for `mg` with `q`, whose bare error no client can tie to a key.

A close with no error came first, but Dalli repeats a `get_multi` without end after a close. It also does if the close comes in one read with the error, which hung 8 calls of 24. So the close comes 5 ms later. A key in the error would read as a miss or a value.

**Test.** `a_bad_binary_request_is_skipped_whole_and_a_dead_shard_is_never_a_quiet_miss` and `the_error_of_a_quiet_read_is_its_connections_last_reply`.

**Cost.** The requests behind a failed quiet read fail too, and its client must connect again. [One kind of batch](some-clients-hide-failures.md) has since been spared that.
