"""Every command of the gateway, through pymemcache. Arguments: -h HOST -p PORT."""
import sys
import time

from pymemcache.client.base import Client
from pymemcache.exceptions import MemcacheClientError

client = Client((sys.argv[2], int(sys.argv[4])), default_noreply=False, timeout=120)


def wait_until_gone(key):
    give_up = time.monotonic() + 120
    while client.get(key) is not None:
        assert time.monotonic() < give_up, f"{key} never expired"
        time.sleep(0.05)


assert client.get("a") is None
assert not client.replace("a", "0") and not client.append("a", "0")
assert client.add("a", "2") and not client.add("a", "9")
assert client.append("a", "3") and client.prepend("a", "1")
assert client.incr("a", 7) == 130 and client.decr("a", 200) == 0
assert client.incr("missing", 1) is None

value, version = client.gets("a")
assert client.cas("a", b"\r\n\x00\xff", version) is True
assert client.cas("a", "stale", version) is False
assert client.cas("missing", "x", version) is None
assert client.get("a") == b"\r\n\x00\xff"
try:
    client.incr("a", 1)
    sys.exit("incr took a value that is no number")
except MemcacheClientError:
    pass
assert client.delete("a") and not client.delete("a")

page = {f"key{index}": b"%d" % index for index in range(300)}
client.set_many(page, noreply=True)
assert client.get_many([*page, "missing"]) == page

assert client.set("past", "x", expire=-1) and client.get("past") is None
assert client.set("kept", "x", expire=int(time.time()) + 3600)
assert client.set("brief", "x", expire=1)
assert client.touch("key0", expire=1) and not client.touch("missing", expire=1)
wait_until_gone("brief")
wait_until_gone("key0")
assert client.get("kept") == b"x"

# Debian's release has no method for these two, so they go the way of its gets.
assert client._fetch_cmd(b"gat 1", ["key1", "missing"], False) == {"key1": b"1"}
versioned = client.gets("key2")
assert client._fetch_cmd(b"gats 1", ["key2"], True) == {"key2": versioned}
wait_until_gone("key1")
wait_until_gone("key2")

assert client.flush_all(delay=1)
wait_until_gone("kept")
assert client.set_many(page) == [] and client.flush_all()
assert client.get_many(page) == {}

assert b"oncue" in client.version()
assert client.stats()[b"get_hits"] >= 300
client.quit()
