# A refill can tie with a later map

This is still open for a server that is down or cut off.

**How it showed.** The stewards missed a change of quota that a fourth server got. That server changed its address, and etcd came back empty. A steward then wrote another map with the same version. `cluster status` failed until the next change, though every replica stayed ready.

**Who found it.** An independent model's test.

**Cause.** A steward refilled etcd once most servers had answered, and nothing breaks a tie of versions.

**What is fixed.** A steward waits 5 s for any silent server, and asks those whose names have moved at their new addresses. It refills nothing if one has a later map. The tests are `etcd_is_not_refilled_at_once_beside_a_server_that_may_have_a_later_map` and `a_steward_that_finds_a_later_map_at_a_new_address_does_not_refill_etcd`. Beside a dead server, a refill comes 5 s later.

**What is left.** The only server with the last change may stay silent for longer, and cannot be told from a dead one. When it returns, a steward could raise the version. That was not built: the failing status is all that tells an operator of the lost change, and a server that is slow to save the map looks the same.

**Test.** `a_server_that_returns_with_a_rival_of_the_map_is_given_a_later_one` is expected to fail.
