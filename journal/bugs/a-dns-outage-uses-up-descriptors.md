# A DNS outage used up a caller's file descriptors

**How it showed.** A caller with 1,024 files followed two services of 260 or 300 names, and both nameservers went silent. It could then read neither its names file nor its secret, and 85 to 461 reads failed. 3 runs of 3. It was never released.

**Who found it.** A model that tried to break [the fix of silent names](a-silent-name-holds-up-others.md), which caused it.

**Cause.** Each service could have 256 lookups open, and each lookup holds a socket for each nameserver.

**Fix.** A service gets more than 16 threads only while the process has fewer than 64.

**An option that was turned down.** With only a bound for the process, one service's silent names would starve every other service.

**Test.** `silent_services_share_one_bound_on_their_further_lookups`.

**Cost.** A service's silent names hold up its others from 64 on, or from 16 if other services have taken the shared threads. Sockets still grow with the number of services, by up to 48 for each.
