# `ms` with `I` and `C0` replaced a value, where memcached says `EX`

**How it showed.** `ms KEY 1 I C0` for a key that had a value gave `HD`, and stored the new one as stale. memcached 1.6.18 gives `EX`, and keeps the old.

**Found by** a tester of stock clients, at `652b176`.

**Cause.** With `I`, a version below the value's own stores a stale value. Zero is below every version, but to memcached it is no version at all.

**Fix.** The gateway takes that request as one without `I`, whose version matches no value.

**Test.** `a_version_of_zero_is_no_older_version`, which asks a real memcached too.

**Cost.** None.
