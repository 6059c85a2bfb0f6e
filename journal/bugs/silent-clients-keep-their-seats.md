# Clients that were silent or gone kept their seats at the memcached gateway

**How it showed.** After 50 clients vanished without closing, a gateway with 50 seats turned everyone away until it was restarted. Clients that only stayed silent could do the same.

**Who found it.** The review of `98c567c`.

**Cause.** There was no keep-alive, and nothing ever closed a connection that held no memory.

**Fix.** Connections have keep-alive, which notices a machine that has gone within a minute. When every seat is taken, a newcomer gets that of the connection which has taken on
no request for longest, if that is over 30 s. A plain idle timeout would have closed the pooled connections that memcached's clients keep for hours, when nobody needed their seats.

**Test.** `a_silent_client_is_watched_and_loses_its_seat_only_to_a_newcomer`, and `a_newcomer_gets_the_seat_of_whoever_has_been_still_for_too_long`.

**Cost.** At a full gateway an idle client can lose its connection. An idle connection exchanges two packets every 30 s.
