# A restore that met an outage let keys outlive their expiry

**How it showed.** Two servers paused for 8 s, and 124 of 30,000 keys were read up to 7.7 s after their time.

**Who found it.** An independent model's test.

**Cause.** The clock was read once for each frame of the file, and the restore waited within the frame.

**Fix.** It is read for each key, as that is sent.

**What was rejected.** Waiting only between frames, which would loosen the bound on open writes.

**Test.** `a_wait_between_two_keys_does_not_lengthen_the_life_of_the_second`.

**Cost.** A reading of the clock for each key that expires. A pause of the command between that and the sending still lengthens that one key.
