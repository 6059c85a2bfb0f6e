# Slow downloads shut out a gateway's calls

**How it showed.** With 2,500 slow watches, or 350 and `--buffers-mib 32`, every call of another client was refused.

**Who found it.** A model that wrote none of the code found it.

**Cause.** A download's pieces were charged as responses, which may reach twice the limit, and each download took whole segments however full the gateway was.

**Fix.** Pieces count among what streams hold. Once they have an eighth of the limit, each download takes 8 KiB at a time, and the rest stays in its stream's own buffer. [The design](../streams-under-load.md) has the options.

**Test.** `downloads_that_are_not_read_leave_room_for_calls_and_for_another_download`.

**Cost.** While slow readers hold that eighth, quick ones move in pieces of 8 KiB too.
