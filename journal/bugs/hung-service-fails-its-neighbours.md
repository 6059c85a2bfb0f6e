# A hung service failed its neighbours' calls

**How it showed.** With 16 calls of 4 MiB, 1,342 of 50 KB or 16,384 small ones hung in one service, every call of the same machine to an
idle neighbour was `Busy`.

**Who found it.** The review of `98c567c`.

**Cause.** A peer's bytes and a session's records were shared by all services.

**Fix.** One peer's calls to one service are an account, which may hold only as much as is still free of the lane, of its peer's half and of
its service's three quarters.

**Test.** The three tests `a_hung_service_with_*`.

**Cost.** One machine's calls to one service have 32 MiB and 16,384 records of a lane, where they had 64 MiB, and 32,768 records if they
came from several processes.
