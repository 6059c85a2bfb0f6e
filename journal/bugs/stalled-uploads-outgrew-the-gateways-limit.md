# Stalled uploads outgrew the gateway's limit

**How it showed.** Hundreds of uploads that their handlers did not read took the gRPC gateway up to 360 MiB beyond `--buffers-mib`, while what it charged for stayed under that limit.

**Who found it.** A model that tested streams on real processes, before they were released.

**Cause.** Streams' own buffers grew out of 256 MiB, whatever the gateway's limit was. A burst of uploads took most of that, and the frames that stayed kept the allocator from giving it back.

**Fix.** In a gateway, they grow out of a quarter of its limit.

| the gateway's resident MiB, from 23 | limit of 64, 400 uploads | limit of 256, 2,000 uploads |
|---|---|---|
| before | 228 to 415 | 614 |
| before, with an allocator that gives memory back at once | 249 | |
| no growth at all, at the gateway or the host | 100, 103 | |
| **a quarter** | 150 | 340 |

The allocator's waste was the first guess, and the second row ruled it out as the cause.

**Cost.** A download keeps the room that it has grown to, which is up to 2 MiB. By default 32 of them can now have that much at once, where 128 could. Further streams have 32 KiB for each round trip to their hosts. That was not timed.

**Test.** `stalled_uploads_take_a_gateway_to_little_more_than_twice_its_limit`. Without the fix the gateway grows by 244 to 303 MiB, and 160 are allowed.
