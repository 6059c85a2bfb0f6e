# A status follows half a message

**How it showed.** When their host died, Go's clients that were behind got `INTERNAL` and "unexpected EOF" for a watch, and not `UNAVAILABLE`.

**Who found it.** A model that wrote none of the code found it.

**Cause.** The gateway passed bytes on as they came, and Go reports a cut message whatever status follows it.

**Fix.** The gateway holds a message's start until the message is whole, and drops that start if the stream ends.

**Test.** `a_lost_streams_status_follows_a_whole_message`, `only_whole_messages_pass_however_the_bytes_are_cut`.

**Cost.** A long message leaves the gateway only when all of it has come. One of over 4 MiB is not held, nor is one of over 8 KiB while downloads have used up their memory, so Go can still report `INTERNAL` for those. So it can when the gateway cuts off a client that reads nothing.
