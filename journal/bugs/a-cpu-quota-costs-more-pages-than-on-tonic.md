# Under a CPU quota, a light load can lose more pages than on tonic

**This is open.**

**How it shows.** A server has half a CPU, and its handlers need a quarter. Of 900 pages it lost 139, 183, 494 and 568, where tonic lost 27, 35, 113 and 117. The test had eight virtual CPUs to itself, and builds ran on the others. With fewer builds it lost 34 and 10.

**Who found it.** [A test that was restored](../restored-tests.md).

**Cause.** Not proved. In the two better runs both servers took about 5 s of CPU, but oncue's threads were put on a CPU 4,400 and 6,400 times, against 3,100 to 3,300. A busy hypervisor makes each wake-up dearer, which would use up the quota sooner. The lost pages ended as `Busy` for their deadline, or timed out.

**Test.** `a_light_load_loses_no_more_pages_than_on_tonic`, which is expected to fail at times.
