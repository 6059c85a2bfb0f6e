# Withheld replies leave before a load is read

**How it showed.** In an outage of 3 s, 80 clients each sent 1,500 quiet sets of 200 bytes and closed. 3,532 to 20,576 were lost.

**Who found it.** A model that tested the gateway on real processes.

**Cause.** Under 32 KiB of unread input prolonged [the withholding](a-late-reply-resets-a-closed-client.md) only if memory was short. A connection that waited 250 ms for the bulk loads' window sent its replies, while those few bytes kept TCP's window shut on the rest.

**Fix.** In a long pipeline any unread byte counts. The case lost none in 3 runs.

**Tests.** `no_reply_leaves_while_a_little_of_a_long_quiet_pipeline_lies_unread`.

**Cost.** An unfenced load hears of its errors later, within the same minute.

**Since then.** [No reply is withheld](../quiet-writes.md), so the code and its test have gone.
