# `use-etcd` took an edit of an old copy, and set addresses back

**How it showed.** Two servers' addresses were changed. Then a cache was added to a copy from before that, with a version above etcd's. `use-etcd` succeeded, etcd had the old addresses again, and those servers' shards stopped.

**Who found it.** A tester of the operator's tools.

**Cause.** Copies were compared by their servers' names and states. An old address looks just like a new edit.

**Fix.** Whoever writes another address or domain to etcd raises that server's `relocations`. A copy with a lower count than etcd's is refused, like one from before a move.

**Test.** `an_edit_of_a_copy_from_before_an_address_changed_does_not_set_that_back`.

**Cost.** The map has one more key for each such server, and `use-etcd` raises the version once more to write it.
