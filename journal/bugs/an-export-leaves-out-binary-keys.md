# An export leaves out binary keys

**How it showed.** A key with a space in it was stored in base 64, with `ms`. The export named it as left out and failed, so no export of that shard could succeed. That error also hid any report of damage.

**Who found it.** A trial of `67ca83f` in the role of a memcached operator.

**Cause.** The export printed only `set` commands, whose keys cannot have white space.

**Fix.** It prints such a key as `ms KEY … b`. The gateway, like memcached, applied the limit of 250 bytes to the encoded text, which would have refused the library's keys of 187 bytes or more. It now applies the limit to the key itself.

**Test.** `binary_keys_of_any_length_come_back_with_their_flags_and_expiry`.

**Cost.** The gateway takes some keys that memcached refuses.
