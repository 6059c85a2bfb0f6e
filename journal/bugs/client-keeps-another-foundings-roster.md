# A client that had heard from a leftover was refused for good by the new cluster

**How it showed.** A client with a map from before the founding reached a server that knew of moves. The cluster was then wiped and founded, and the client was given
the new map. All its calls stayed refused.

**Who found it.** Not recorded.

**Cause.** It named no founding, so it took the leftover's roster, and every request then asked for that version.

**Fix.** The first map that names the founding replaces the whereabouts that the client has heard.

**Test.** `a_client_that_first_learns_its_founding_forgets_where_another_one_had_moved`.

**Cost.** If that map is older than what the client had heard, it must hear of the moves again.
