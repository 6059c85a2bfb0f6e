# A silent new etcd delays records in the old one

**How it showed.** A move was interrupted, and the new etcd, with three endpoints, went silent. Records in the old one then came 10 s apart. With one of three servers down, two old disks lost writes that were 5 s old, in 3 runs of 3. It was never released.

**Who found it.** A model that tested the fixes of [moves of the map](../one-home.md), on real processes.

**Cause.** [Each round looked for the home](records-go-to-a-closed-etcd.md) before it recorded, and so waited 3 s for each endpoint.

**Fix.** Another thread looks. A round that starts a search waits at most 150 ms for it, and then records in the home that it has. Without that wait, the first record after each move would go to the closed etcd.

**Test.** `a_silent_new_home_holds_up_no_record_in_the_old_one`.

**Cost.** One more thread in each server. If a search takes longer and finds a new home, the record gets there in the next round.
