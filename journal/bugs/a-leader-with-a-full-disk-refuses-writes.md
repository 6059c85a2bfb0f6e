# A leader with a full disk refuses writes

**How it showed.** One disk of three reached its reserve, and 16 writes were `Busy` before its replica had handed over the lead.

**Who found it.** The review of `98c567c`.

**Cause.** A leader without room refused for good, whatever room the other two had.

**Fix.** A write needs any two disks with room. A leader without any goes on out of its reserve until it has handed over, and for 600 ms even if its disk filled all at once. A new leader does not take a peer that it has not yet heard for one that is away.

**Test.** `a_leader_whose_disk_reaches_its_reserve_refuses_no_write`.

**Cost.** Up to half a second of writes go into the reserve. Not measured.
