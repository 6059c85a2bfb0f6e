# A secret with a byte order mark is refused

**How it showed.** A secret that an editor had saved with the mark was refused, with the advice to make a new one. etcd's password file with one gave "authentication failed".

**Who found it.** An independent model's test.

**Cause.** `trim` leaves the mark, so it became part of the first line.

**Fix.** The readers of a secret, a credential and etcd's password strip it.

**Test.** `a_secret_may_begin_with_a_byte_order_mark` and `a_byte_order_mark_is_no_part_of_a_password`.

**Cost.** A password that really begins with U+FEFF needs a second one before it in its file.
