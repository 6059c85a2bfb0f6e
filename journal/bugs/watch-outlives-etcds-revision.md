# A server stopped following the map when etcd was silently replaced

**How it showed.** etcd's machine died without closing its connections, and an empty etcd took its address. A server that was no steward stayed on
its old map, with no error, and moves to it were called off again and again.

**Who found it.** The review of `98c567c`.

**Cause.** A silent watch was renewed from its old revision, which the new etcd would not reach for a long time.

**Fix.** Each watch starts from a new reading of the key.

**Test.** `a_follower_goes_on_with_an_etcd_that_has_silently_taken_the_place_of_another`.

**Cost.** Each follower reads the map from etcd twice a minute. Not measured.
