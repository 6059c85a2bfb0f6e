# A process with two attached services declined calls to the unannounced one

**How it showed.** One service was announced, and the other was listed in a file under its own name. All 20 reads of the second were declined.

**Who found it.** A model that tested the connectors of `0be6ce6b`.

**Cause.** An announcement under a name that no service has is taken for an alias, which replaces a service's own name. Each attached service knew only its own, so the other's passed for one.

**Fix.** The process keeps the name and the host of each service that it has attached. It keeps them after the service has stopped, since the last announcement stays too.

**Test.** `a_service_keeps_its_own_name_beside_an_announced_one_of_its_process`.

**Cost.** Calls are still declined between the announcement and the moment at which its service attaches, since until then it may be an alias.
