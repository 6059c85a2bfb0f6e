"""A barrier for machines that each run the same script."""

import json
import socket
import time

PORT = 7390
PATIENCE_SECONDS = 120


def insist(attempt):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return attempt()
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def meet(me, machines, news=None):
    """Waits until all have come, and returns the news of each, the first machine's first."""
    if me != machines[0]:
        with insist(lambda: socket.create_connection((machines[0], PORT))) as stream:
            stream.settimeout(PATIENCE_SECONDS)
            stream.sendall(f"{json.dumps(news)}\n".encode())
            return json.load(stream.makefile())
    streams = []
    if machines[1:]:
        with socket.create_server((me, PORT), backlog=len(machines)) as door:
            door.settimeout(PATIENCE_SECONDS)
            streams = [door.accept()[0] for _ in machines[1:]]
    heard = [news, *(json.loads(stream.makefile().readline()) for stream in streams)]
    for stream in streams:
        with stream:
            stream.sendall(json.dumps(heard).encode())
    return heard


def share(me, machines, path):
    """Gives every machine the first one's file."""
    fresh = path.with_suffix(".new")
    fresh.write_text(meet(me, machines, me == machines[0] and path.read_text())[0])
    fresh.rename(path)
