# An unread upload holds up those that share its connection

This is open. It is what is left of [a shared fate](forwarded-clients-shared-a-connections-fate.md).

**How it shows.** One client had 70 uploads open at a forwarded tonic server. Another made 10 that the server did not read. Ten of the first client's then hung until their deadlines. With 50 open, none did.

**Who found it.** A model that wrote none of the code.

**Cause.** Beyond 64 connections, streams share. tonic gives a connection no larger a window than a stream, and a stream cannot move once it has begun.

**What was tried.** A threshold of 256 let idle watches use up a server's files. Not tried: sharing early only among streams whose requests have ended, and keeping more connections for those that still send.

**Test.** `an_upload_that_is_not_read_holds_up_none_of_many_that_were_open`, which is marked.
