# A host that had not announced a name answered to it

**How it showed.** Two deployments of one stateless program are listed in a file or in DNS, as `leaf` and `leaf-canary`. A host of one took the address of a dead host of the other, and answered its calls for as long as the list was stale.
It did so even if it had announced its own name.

**Who found it.** It was a stated limit. The review of `67ca83f` counted it as a wrong answer.

**Cause.** Each call [already carried the name](reused-address-answers-for-another-shard.md) that was looked up. But a stateless service in a file or DNS did not have to announce, so a host took every name of which it had said nothing for its own.

**Options.**

| | |
|---|---|
| Give each host an identity, and put it in the cipher's associated data or in a session's first datagram | It costs a call no bytes. But a file or DNS gives a caller only a service's name and addresses, so the caller has no identity to ask for. In the cipher, a wrong host would also look like a wrong secret. |
| Distrust an address once its host has restarted | A restart looks the same as a successor, and a new caller has seen neither. |
| Make every host announce | It is the least code. It breaks every host that followed the manual, and a service in C has no way to announce. |
| **Let a service go by its own name until its host announces another** | Chosen. It breaks only the hosts that cannot be told from a stranger: those that are listed under a name which they have never heard. |

**Fix.** A call that needs no announcement runs only if its name is that of the service which it has reached, and the host has announced no name but those of its services.
The store was not affected, since its calls carry a hash of the cluster, the cache and the shard.

**Test.** `a_stateless_host_answers_only_to_its_own_name`.

**Cost.** No bytes. A host that is listed under another name than its service's must announce that name. If it starts first and announces afterwards, it goes by its service's name in between.
