"""Stock pymemcache over TLS. It is given the port, and finds the certificates in its folder."""
import socket
import ssl
import sys
import time

from pymemcache.client.base import Client
from pymemcache.exceptions import MemcacheError

ADDRESS = "127.0.0.1", int(sys.argv[1])


def connect(holder):
    context = ssl.create_default_context(cafile="ca")
    if holder:
        context.load_cert_chain(holder)
    return Client(ADDRESS, tls_context=context, default_noreply=False, timeout=60)


client = connect("client")
values = {f"k{number}": bytes([number]) * 100_000 for number in range(100)}
assert client.set_many(values) == []
# Far more than a socket holds, so the end of the last record has to wait for room.
assert client.get_many(values) == values
# It never reads, and closes while most of what it wrote is still in its own kernel.
writer = connect("client")
unanswered = {f"w{number}": bytes([number]) * 20_000 for number in range(100)}
writer.set_many(unanswered, noreply=True)
writer.close()
give_up_at = time.monotonic() + 60
while client.get_many(unanswered) != unanswered:
    assert time.monotonic() < give_up_at, "writes before a close were lost"
    time.sleep(0.1)
for outsider in connect(None), connect("stranger"), Client(ADDRESS, timeout=60):
    try:
        outsider.flush_all(noreply=False)
    except (OSError, MemcacheError):
        continue
    sys.exit("an outsider got in")
# A resumed session would outlive its certificate.
context = ssl.create_default_context(cafile="ca")
context.load_cert_chain("client")
context.maximum_version = ssl.TLSVersion.TLSv1_2
session = None
for _ in range(2):
    with context.wrap_socket(socket.create_connection(ADDRESS), server_hostname=ADDRESS[0], session=session) as peer:
        assert not peer.session_reused
        session = peer.session
assert client.get("k1") == values["k1"]
assert client.stats()[b"ssl_handshake_errors"] >= 3
