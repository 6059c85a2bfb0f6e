"""The meta commands, through meta-memcache. Arguments: -h HOST -p PORT."""
import socket
import sys

from meta_memcache import CacheClient, Key, LeasePolicy, RecachePolicy, ServerAddress, SetMode, StalePolicy
from meta_memcache import connection_pool_factory_builder

socket.setdefaulttimeout(120)
pools = connection_pool_factory_builder(connection_timeout=120, recv_timeout=120)
server = ServerAddress(host=sys.argv[2], port=int(sys.argv[4]))
client = CacheClient.cache_client_from_servers(servers=[server], connection_pool_factory_fn=pools)

# The library keeps a value's type and compression in its flags.
for value in b"\r\n\x00\xff", "text", 42, {"a": [1, 2]}, "long" * 100_000:
    assert client.set("a", value, ttl=3600) and client.get("a") == value
assert client.set("größe ohne Ende" * 30, "binary key", ttl=0)
assert client.get("größe ohne Ende" * 30) == "binary key"

assert client.get("b") is None and not client.set("b", b"0", ttl=0, set_mode=SetMode.REPLACE)
assert client.refill("b", b"2", ttl=0) and not client.refill("b", b"9", ttl=0)
assert client.set("b", b"3", ttl=0, set_mode=SetMode.APPEND) and client.set("b", b"1", ttl=0, set_mode=SetMode.PREPEND)
value, version = client.get_cas("b")
assert value == b"123"
assert client.set("b", b"4", ttl=0, cas_token=version) and not client.set("b", b"5", ttl=0, cas_token=version)
assert not client.delete("b", cas_token=version) and client.delete("b") and not client.delete("b")

assert not client.delta("n", 1)
assert client.delta_initialize_and_get("n", 1, initial_value=10, initial_ttl=3600) == 10
assert client.delta_and_get("n", 5) == 15 and client.delta_and_get("n", -100) == 0

page = {Key(f"key{index}"): index for index in range(300)}
for key, value in page.items():
    client.set(key, value, ttl=3600, no_reply=True)
assert client.multi_get([*page, Key("missing")]) == {**page, Key("missing"): None}

# Only the first to find a value stale, or about to expire, is told to compute it again.
assert client.invalidate("key1", stale_policy=StalePolicy(mark_stale_on_deletion_ttl=3600))
assert [client.get("key1") for _ in range(2)] == [None, 1]
assert [client.get("key2", recache_policy=RecachePolicy(ttl=7200)) for _ in range(2)] == [None, 2]
assert client.touch("key3", ttl=10_000) and not client.touch("missing", ttl=1)
assert client.get("key3", recache_policy=RecachePolicy(ttl=7200)) == 3

# The second to miss waits for the first.
lease, waits = LeasePolicy(ttl=3600, miss_retries=2), []
value, version = client.get_or_lease_cas("leased", lease)
assert value is None
fill = lambda _: waits.append(client.set("leased", "filled", ttl=0, cas_token=version))
assert client.get_or_lease("leased", lease, lease_wait_fn=fill) == "filled" and waits == [True]
