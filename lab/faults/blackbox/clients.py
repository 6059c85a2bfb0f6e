"""Memcached clients that record all that they send and get back.

A write appends its own ID to a list, so the final lists say what ran, how often and in what order.
A read is recorded as the length and checksum of what it saw.
"""

import collections, pickle, random, time, zlib

from cluster import connect

ID_BYTES = 10
KEYS_A_SECOND = 24
LARGE_KEYS = 60
LARGE_BYTES = 300_000

Call = collections.namedtuple("Call", "gateway connection key id sent ended outcome seen is_alone")
OUTCOMES = {b"STORED\r\n": "ok", b"SERVER_ERROR busy\r\n": "busy", b"SERVER_ERROR timeout\r\n": "timeout"}


def list_key(second, number):
    return f"list-{second}-{number}"


class Connection:
    def __init__(self, gateway):
        self.gateway = gateway
        self.open()

    def open(self) -> None:
        self.stream = connect(self.gateway.netns, self.gateway.memcached)
        self.reader = self.stream.makefile("rb")

    def send(self, requests):
        """Each is a verb, a key, and a value or None."""
        def encode(verb, key, value):
            if value is None:
                return f"{verb} {key}\r\n".encode()
            return f"{verb} {key} 0 0 {len(value)}\r\n".encode() + value + b"\r\n"

        self.stream.sendall(b"".join(encode(*request) for request in requests))

    def receive(self):
        line = self.reader.readline()
        if line.startswith(b"VALUE "):
            value = self.reader.read(int(line.split()[3]) + 2)[:-2]
            if self.reader.readline() == b"END\r\n":
                return "ok", value
        elif line.endswith(b"\n"):
            return OUTCOMES.get(line, "miss" if line == b"END\r\n" else line.decode()), None
        raise ConnectionError

    def ask(self, verb: str, key: str, value: bytes | None = None) -> tuple[str, bytes | None]:
        """A lone `get` that fails ends the connection, and is "closed". The next request has a new one."""
        self.send([(verb, key, value)])
        if verb == "get" and not self.reader.peek(1):
            self.open()
            return "closed", None
        return self.receive()

    def insist(self, verb, key, value=None):
        for _ in range(500):
            outcome, seen = self.ask(verb, key, value)
            if outcome not in ("busy", "timeout", "closed"):
                return seen
            time.sleep(0.01)
        raise TimeoutError(f"{verb} {key} fails on a whole cluster")


def large_value(key, number):
    unit = f"{key}:{number:08};".encode()
    return unit * (LARGE_BYTES // len(unit))


class Client:
    """`kind` is pipeline, single, watcher (only reads), large (forces snapshots) or hog (fills links)."""

    def __init__(self, number, kind, gateway, seed, began):
        self.number, self.kind, self.gateway, self.began = number, kind, gateway, began
        self.random, self.count, self.calls = random.Random(f"{seed}/{number}"), 0, []

    def plan(self):
        draw, second = self.random, int(time.monotonic() - self.began)
        if self.kind == "hog":
            return [("get", f"large-{draw.randrange(2)}", None) for _ in range(8)]
        if self.kind == "large":
            key, self.count = f"large-{draw.randrange(LARGE_KEYS)}", self.count + 1
            return [("set", key, large_value(key, self.count)), ("get", key, None)]
        keys = [list_key(second, draw.randrange(KEYS_A_SECOND)) for _ in range(3)]
        requests = []
        for _ in range(draw.randint(2, 24) if self.kind == "pipeline" else 1):
            key, self.count = draw.choice(keys), self.count + 1
            if self.kind != "watcher" and draw.random() < 0.5:
                requests.append(("append", key, f"{self.number:02}{self.count:07},".encode()))
            else:
                earlier = list_key(draw.randint(max(0, second - 4), second), draw.randrange(KEYS_A_SECOND))
                requests.append(("get", draw.choice([key, key, earlier]), None))
        return requests

    def digest(self, key, value):
        if value is None or key.startswith("list"):
            return value if value is None else (len(value), zlib.crc32(value))
        number = value[len(key) + 1 :][:8]
        return int(number) if number.isdigit() and value == large_value(key, int(number)) else "garbled"

    def converse(self, connection, name, stop):
        while not stop.is_set():
            requests, sent, is_broken = self.plan(), time.monotonic(), False
            try:
                connection.send(requests)
            except OSError:
                is_broken = True
            for _, key, value in requests:
                try:
                    outcome, seen = ("broken", None) if is_broken else connection.receive()
                except TimeoutError:
                    outcome, seen, is_broken = "no reply in 10 s", None, True
                except OSError:
                    outcome, seen, is_broken = "broken", None, True
                id = value if key.startswith("list") else self.digest(key, value)
                ending = (time.monotonic(), outcome, self.digest(key, seen), len(requests) == 1)
                self.calls.append(Call(self.gateway.name, name, key, id, sent, *ending))
            if is_broken:
                return
            time.sleep({"pipeline": 0.004, "large": 0.03}.get(self.kind, 0.001))

    def run(self, stop, path):
        generation = 0
        while not stop.is_set():
            try:
                self.converse(Connection(self.gateway), (self.number, generation), stop)
            except OSError:
                time.sleep(0.01)
            generation += 1
        with open(path, "wb") as file:
            pickle.dump(self.calls, file)
