# A large request was dropped again and again

**How it showed.** Of 20 requests of 4 MiB and 1,000 bytes, 7 failed, and they were dropped 575 times. Those just under 4 MiB were never
dropped.

**Who found it.** The review of `98c567c`.

**Cause.** The buffer doubled as the grants passed a power of two. That copy took over the 1 ms for which the last bytes may wait in the
socket, so the whole request was deferred, sent again, and met the same copy.

**Fix.** A message's whole size is reserved once more than a window of it has come.

**Test.** `a_request_just_over_a_power_of_two_is_sent_no_more_often_than_one_just_under`.

**Cost.** None is known. The server had charged for the whole size already.
