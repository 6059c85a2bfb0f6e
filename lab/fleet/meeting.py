"""A barrier for machines that each run the same script."""

import json
import socket
import sys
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


class Meeting:
    """The first machine has a connection from each other. If any ends, all the scripts do."""

    def __init__(self, me, machines):
        self.leads, streams = me == machines[0], []
        if not self.leads:
            streams = [insist(lambda: socket.create_connection((machines[0], PORT)))]
        elif machines[1:]:
            with socket.create_server((me, PORT), backlog=len(machines)) as door:
                door.settimeout(PATIENCE_SECONDS)
                streams = [door.accept()[0] for _ in machines[1:]]
        self.others = [stream.makefile("rw") for stream in streams]

    def meet(self, news=None, conclude=lambda heard: heard[0]):
        """Waits for all, and returns what the first concludes from their news: by default, its own."""
        if self.leads:
            return self.say(conclude([news, *self.hear()]))
        self.say(news)
        return self.hear()[0]

    def say(self, news):
        for other in self.others:
            print(json.dumps(news), file=other, flush=True)
        return news

    def hear(self):
        return [json.loads(other.readline() or sys.exit("another machine has stopped")) for other in self.others]


def replace(path, text):
    fresh = path.with_suffix(".new")
    fresh.write_text(text)
    fresh.rename(path)
