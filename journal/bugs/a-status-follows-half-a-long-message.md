# A status follows half a long message

**How it shows.** A stream is lost in the middle of a message that the gateway has no room to hold. Its status then follows half a message, which Go's clients report as `INTERNAL`, though a watch should end as `UNAVAILABLE`. No part passes for a whole.

**Who found it.** It is what [the fix for shorter messages](a-status-follows-half-a-message.md) leaves.

**Cause.** The gateway holds no message of over 4 MiB, and none of over 8 KiB while downloads have used up their eighth of its memory. To wait for room would let slow readers stop quick ones.

**Test.** `a_lost_streams_status_follows_a_whole_message_that_there_is_no_room_for`, which is marked.
