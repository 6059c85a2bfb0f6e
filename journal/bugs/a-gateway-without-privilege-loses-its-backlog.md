# A gateway without privilege loses its backlog

**How it showed.** A gateway without `CAP_NET_ADMIN` exited with 1 at every clean stop, even an idle one. Of 4,000 `noreply` writes on connections that waited to be accepted, 949 to 2,071 were saved.

**Who found it.** A model that tried oncue as a new operator would.

**Cause.** A stop [put a filter on the listener](a-stopping-gateway-drops-writes.md) before it emptied the backlog. Linux has come to ask that capability for a TCP socket's filter, and the failure skipped the backlog. Every test ran as root.

**Fix.** The listener is bound to a network interface that does not exist, which any user may do since Linux 5.7. The kernel then refuses new clients, and finishes the handshakes that have begun. If even that fails, the gateway warns and still empties the backlog.

| not built | why |
|---|---|
| Only ignore the filter's failure. | Every ordinary user would have the gap between the last accept and the close, in which an acknowledged write is lost. |
| `listen` with a backlog of 0. | Linux still lets one connection in. |
| `IP_MINTTL`. | Sockets whose handshake ends afterwards would inherit it, and drop their client's writes. |

**Tests.** `a_gateway_that_stops_saves_the_writes_of_clients_that_wait_to_be_accepted`. Under root, all the tests in its file now run their gateway as `nobody`, and seven of them failed without the fix.

**Cost.** None. A client that connects during a stop is now refused at once, where the filter made it wait a second.
