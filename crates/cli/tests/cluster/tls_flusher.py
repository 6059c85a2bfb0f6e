"""Sends a flush behind many reads, and then a fence, each when it is given a line."""
import socket
import ssl
import sys

context = ssl.create_default_context(cafile=sys.argv[1])
plain = socket.create_connection((sys.argv[2], int(sys.argv[3])))
plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
stream = context.wrap_socket(plain, server_hostname="gateway")
stream.sendall(b"mn\r\n")
stream.recv(4)
for requests in b"get z\r\n" * 100 + b"flush_all noreply\r\n", b"mn\r\n":
    print(flush=True)
    input()
    stream.sendall(requests)
print(flush=True)
try:
    b"MN\r\n" in stream.makefile("rb")
except OSError:
    pass
