# Crashes and gaps in security that the journal had admitted

A model read the journal and the manual of 0.2.0 for faults that the known issues lacked. This is what became of those that crash, hang or concern security. A fault that lets a stranger read or change data under the default settings must be fixed, and none of these does.

## Crashes and hangs

| fault | state |
|---|---|
| 400 unread uploads took the gRPC gateway to 482 MiB, with 64 MiB of buffers. | They now take it to 165 MiB. See [streams under load](streams-under-load.md). |
| `can-stop` passed for two neighbours if the asker was cut off from one. | [Fixed](bugs/a-cut-off-caller-takes-a-server-for-dead.md): the server's peers are asked. |
| A reboot beside a dead server stops a shard. | It [waits on purpose](dead-machines.md), since the rebooted disk could be old. Keeping the proof on a Kubernetes node is untried. |
| [Clients that are cut off from a leader which others reach](bugs/a-leader-that-clients-cannot-reach.md) cannot write. | Open. Followers could forward writes, which is untried. |
| An attached service hangs if [a worker is paused inside a lock](bugs/a-paused-worker-holds-the-loaders-lock.md). | Open, and seen only twice, in tests. |
| A volatile shard stays down if one stayer of a move dies and the other restarts. | Open. A steward could cancel the move, which is untried. |
| Servers refuse the latest map after a restored etcd has stayed behind for 30 s, or [cannot start on a full disk beside a dead etcd](bugs/a-start-needs-room-for-its-copy-of-the-map.md). | Open, and stated in the manual. |
| [Stuck handlers](bugs/waiting-handlers-take-unbounded-memory.md) keep their places for good. | Open. A limit on their age is untried. |
| [A library's panic shows](bugs/a-failed-flush-showed-a-panic.md) before the exit, if the flush of the log's folder fails. | Open. The exit itself is right. |

## Security

| gap | why it stays |
|---|---|
| Whoever captures a client has the shared secret. | It takes the secret. Credentials narrow it, but need a policy that only the operator can write. |
| A stranger with a recording can replay reads, or divert responses. | The stranger can read none of them, and no write runs again. Dating first contacts would make calls depend on clocks. |
| Anyone who reaches a gateway with no client certificates can use it. Forwarded calls are plain text. | Gateways listen on loopback unless they are told otherwise. To refuse another address would stop every deployment that guards it by its network, as memcached's users do. |
| Clients can shut others out of a gateway or a service's streams. | It takes access, and reads or changes nothing. |
| Pages get round a proxy's rules for methods, and a page's call can replace metadata that a proxy has set. | `--pages` is off by default. To refuse a field that the stream has too would not cover one that the proxy removes. The manual says not to put pages behind such a proxy. |
| Only 64 bits keep nonces apart beside a broken server. A denied read may have run. | The first takes a server that has the key, and the second a caller that was allowed when the read ran. |
| A credential with no right to `store` could change the map. | The map is guarded by its file's mode, or by etcd's users. Commands that judge an edit now need the right to read the servers' status, but that guards against slips, and not against the map's writers. |
