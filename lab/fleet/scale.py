#!/usr/bin/env python3
"""Measures how a fleet's control plane grows, with real processes.

    lab/fleet/scale.py 10 30 100

For each size it starts an etcd, that many servers and a gateway, each on a loopback address of its
own and with its own copy of the map, as on separate machines. (`oncue up` stops at 250 servers, and
they share one file.) The shards are all but empty, so the times are those of the control plane
alone. The steps are:

    (always)    start the servers, and found the cluster
    idle        CPU, threads, memory and sends of a server; what etcd sends
    change      one change of the map that moves nothing
    repair-one  kill one server; the time is from its being given up until its replicas are back
    rolling     restart five servers in turn, as docs/upgrades.md says
    power       kill all, lose their proofs, and start all
    absent      the same, but 1% stay off; the time is until 99% of the shards without those serve
    repair-10   kill a tenth, of which no two share a shard
    add-10      add a tenth more
    drain-10    drain a tenth, drawn at random

A step that passes --limit is shown with how far it came, and ends that size's run. Meanwhile a
client saves and reads back 20 keys a second. All the servers share this machine's cores, so a time
beside "cores busy" near 100% is the machine's: go by the CPU seconds, versions and bytes then.
Allow 5 MB of disk, 27 threads and up to 100 MB of memory for each server.

For more servers than a machine has the CPU for, see slow-clock.c. Or run the same command on several
machines, with --machines and --me. The first runs etcd, and the others share out the racks. They take
each step together, each has a gateway and a client, and the second's report has a steward's figures.
etcd has no login, so keep that to a test's own network.

The program is $ONCUE, or target/release/oncue. It needs Linux and `etcd`.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import functools
import json
import os
import random
import re
import resource
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from meeting import Meeting, replace

ONCUE = os.path.abspath(os.environ.get("ONCUE", "target/release/oncue"))
STEPS = "idle,change,repair-one,rolling,power,absent,repair-10,add-10,drain-10"
ETCD_PORT, PEER_PORT, MEMCACHED_PORT, CALL_PORTS, HTTP_PORTS = 9979, 9980, 9981, 10000, 13000
REPAIR_AFTER_SECONDS = 3


class TooSlow(Exception):
    """A step that did not end. Its text says how far it came."""


def http(ip, port, path):
    """The status and the body, or 0 if there is no answer."""
    try:
        with socket.create_connection((ip, port), timeout=5) as stream:
            stream.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
            head, _, body = stream.makefile("rb").read().decode().partition("\r\n\r\n")
        return int(head.split()[1]), body
    except (OSError, IndexError):
        return 0, "no answer"


def metric(text, name):
    return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.M)))


def cpu_seconds(process):
    try:
        return time.clock_gettime((~process.pid << 3) | 2)  # as clock_getcpuclockid(3) makes it
    except OSError:
        return 0.0


def status(process, field):
    found = re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())
    return int(found[1]) if found else 0


def machine_ticks():
    """Busy and all, on the CPUs that this process may use."""
    ours = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    rows = [list(map(int, row[1:9])) for row in rows if row[0] in ours]
    return sum(sum(row) - row[3] - row[4] for row in rows), sum(map(sum, rows))


def version_of(path):
    with contextlib.suppress(OSError), open(path) as file:
        return int(re.search(r"^version = (\d+)", file.read(200), re.M)[1])
    return 0


class Map:
    """Enough of a map's file. A TOML parser would be too slow to poll with."""

    def __init__(self, path):
        text = Path(path).read_text()
        self.bytes = len(text)
        lists = re.findall(r"^shards = (.*)$", text, re.M)
        self.shards = [shard for found in lists for shard in json.loads(found)]
        self.held = collections.Counter(server for shard in self.shards for server in shard)
        self.moves = len(re.findall(r"^\[caches\.moves\.", text, re.M))
        self.states = collections.Counter(re.findall(r'^state = "(\w+)"', text, re.M))

    def replicas_on(self, servers):
        return sum(self.held[server] for server in servers)


@functools.lru_cache(1)
def read_map(path, _version):
    return Map(path)


class Client(threading.Thread):
    """Saves a key through the gateway and reads it back, 20 times a second."""

    def __init__(self, address):
        super().__init__(daemon=True)
        self.address, self.calls, self.failures, self.stop = address, 0, 0, threading.Event()

    def run(self):
        while not self.stop.wait(0.05):
            key, answer = f"k{random.randrange(10**6)}", b""
            with contextlib.suppress(OSError), socket.create_connection(self.address, 2) as stream:
                stream.sendall(f"set {key} 0 0 1\r\nx\r\nget {key}\r\nquit\r\n".encode())
                answer = stream.makefile("rb").read()
            self.calls += 1
            self.failures += not answer.startswith(b"STORED\r\nVALUE")


class Fleet:
    def __init__(self, size, options, stack):
        self.size, self.options, self.figures = size, options, {}
        folder = lambda at: Path(stack.enter_context(tempfile.TemporaryDirectory("", "fleet-", at)))
        self.folder, self.proofs = folder(options.dir), folder("/dev/shm")
        self.net = random.randrange(100, 250)
        self.machines = list(map(socket.gethostbyname, options.machines or [f"127.{self.net}.0.1"]))
        self.me = socket.gethostbyname(options.me or self.machines[0])
        self.leads, self.meet = self.me == self.machines[0], Meeting(self.me, self.machines).meet
        self.hosts = self.machines[1:] or self.machines
        # All the servers that run, and this machine's processes among them.
        self.running, self.servers, self.others, self.ended_cpu = set(), {}, [], 0.0
        self.client = Client((self.me, MEMCACHED_PORT))
        self.pool = concurrent.futures.ThreadPoolExecutor(16)
        self.log = stack.enter_context(open(self.folder / "log", "ab"))
        (self.folder / "spare").touch()
        stack.callback(self.end)

    def end(self):
        self.client.stop.set()
        self.pool.shutdown(cancel_futures=True)
        processes = [*self.servers.values(), *self.others]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        if self.options.keep:
            os.makedirs(self.options.keep, exist_ok=True)
            for name in ["log", "gateway.toml"]:
                with contextlib.suppress(OSError):
                    shutil.copy(self.folder / name, f"{self.options.keep}/{self.size}-{name}")

    def share(self, name):
        replace(self.folder / name, self.meet(self.leads and (self.folder / name).read_text()))

    def rack(self, number):
        racks = max(5, round(self.size / self.options.rack))
        return number * racks // self.size if number < self.size else number % racks

    def machine(self, number):
        return self.hosts[self.rack(number) % len(self.hosts)]

    def ip(self, number):
        own = f"127.{self.net}.{number // 250 + 1}.{number % 250 + 1}"
        return self.machine(number) if self.options.machines else own

    def ask(self, number, path):
        return http(self.ip(number), HTTP_PORTS + number, path)

    def entry(self, number):
        return f"s{number}={self.ip(number)}:{CALL_PORTS + number}@rack{self.rack(number)}"

    def spawn(self, *words):
        words = list(map(str, words))
        return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=self.log, stderr=self.log)

    def oncue(self, *words, check=True):
        try:
            done = subprocess.run([ONCUE, *map(str, words)], capture_output=True, text=True,
                                  timeout=self.options.limit)
        except subprocess.TimeoutExpired:
            raise TooSlow(f"`oncue {words[0]} {words[1]}` took over {self.options.limit} s")
        if check and done.returncode:
            raise TooSlow(f"`oncue {words[0]} {words[1]}` failed: {done.stderr.strip()[-400:]}")
        return done.returncode == 0

    def cluster(self, *words, check=True):
        passed = self.leads and self.oncue("cluster", *words, "--map", self.folder / "map.toml", check=check)
        return self.meet(passed)

    def start(self, numbers):
        def start_one(number):
            home = self.folder / f"s{number}"
            if not home.exists():
                (home / "data").mkdir(parents=True)
                # Each would otherwise set 32 MiB aside.
                os.link(self.folder / "spare", home / "data/spare")
                shutil.copy(self.folder / "map.toml", home)
            cpus = sorted(os.sched_getaffinity(0))
            pin = ["taskset", "-c", cpus[number % len(cpus)]] * self.options.pack
            self.servers[number] = self.spawn(
                *pin, ONCUE, "serve", "--name", f"s{number}", "--map", home / "map.toml",
                "--secret-file", self.folder / "secret", "--data-dir", home / "data",
                "--memory-dir", self.proofs, "--http", f"{self.ip(number)}:{HTTP_PORTS + number}",
                "--threads", self.options.threads, "--core-wait-max-ms=10", "--log-level=warn",
                "--mtu", self.options.mtu)
        self.running.update(numbers)
        list(self.pool.map(start_one, [it for it in numbers if self.machine(it) == self.me]))

    def lower_savers(self):
        """All save a new map at once. On machines of their own that would delay no heartbeat."""
        for process in self.servers.values():
            for name in Path(f"/proc/{process.pid}/task").glob("*/comm"):
                with contextlib.suppress(OSError):
                    if name.read_text() in ("map-copier\n", "store-map\n"):
                        os.setpriority(os.PRIO_PROCESS, int(name.parent.name), 19)

    def kill(self, numbers, how=signal.SIGKILL):
        self.meet()
        self.running.difference_update(numbers)
        numbers = self.servers.keys() & numbers
        for number in numbers:
            self.ended_cpu += cpu_seconds(self.servers[number])
            self.servers[number].send_signal(how)
        for number in numbers:
            self.servers[number].wait()
            del self.servers[number]

    def wait(self, lack, pause=0.1, limit=None):
        """Until `lack` returns nothing."""
        limit = limit or self.options.limit
        started, said = time.monotonic(), None
        while what := lack():
            seconds = time.monotonic() - started
            if seconds > limit:
                raise TooSlow(f"after {limit} s, {what}")
            if what != said:
                print(f"{self.size:5}    after {seconds:.1f} s, {(said := what)}", file=sys.stderr)
            time.sleep(pause)

    def wait_for(self, path, numbers, limit=None):
        left = list(self.servers.keys() & numbers)

        def lack():
            answers = dict(zip(left, self.pool.map(lambda number: self.ask(number, path), left)))
            left[:] = [number for number in left if answers[number][0] != 200]
            return left and f"{len(left)} fail {path}; s{left[0]}: {answers[left[0]][1][:200]!r}"
        self.wait(lack, 0.02 + len(left) / 1000, limit)

    def map(self):
        path = self.folder / "gateway.toml"
        return read_map(path, version_of(path))

    def counters(self):
        etcd = http(self.machines[0], ETCD_PORT, "/metrics")[1]
        busy, ticks = machine_ticks()
        return dict(time=time.monotonic(), busy=busy, ticks=ticks,
                    cpu=self.ended_cpu + sum(map(cpu_seconds, self.servers.values())),
                    steward=cpu_seconds(self.servers[0]) if 0 in self.servers else 0.0,
                    sent=metric(etcd, "etcd_network_client_grpc_sent_bytes_total"),
                    version=version_of(self.folder / "gateway.toml"),
                    calls=self.client.calls, failures=self.client.failures)

    def since(self, before):
        return {name: value - before[name] for name, value in self.counters().items()}

    def note(self, name, value):
        self.figures[name] = value = float(f"{value:.3g}") if isinstance(value, float) else value
        print(f"{self.size:5}  {name}: {value}", file=sys.stderr, flush=True)

    @contextlib.contextmanager
    def costs(self, step):
        self.meet()
        before, has_ended = self.counters(), False
        try:
            yield
            self.meet()
            has_ended = True
        finally:
            used = self.since(before)
            self.note(f"{step}: seconds", used["time"] if has_ended else f">{used['time']:.0f}")
            self.note(f"{step}: cores busy, %", round(100 * used["busy"] / max(used["ticks"], 1)))
            self.note(f"{step}: CPU seconds a server", used["cpu"] * len(self.hosts) / self.size)
            self.note(f"{step}: CPU seconds of a steward", used["steward"])
            self.note(f"{step}: versions of the map", used["version"])
            self.note(f"{step}: MB from etcd", used["sent"] / 1e6)
            self.note(f"{step}: client's failures", f"{used['failures']}/{used['calls']}")

    def make_map(self):
        url, peer = (f"http://{self.machines[0]}:{port}" for port in (ETCD_PORT, PEER_PORT))
        self.others.append(self.spawn(
            "etcd", "--name=e", "--logger=zap", "--log-level=error",
            "--data-dir", self.folder / "etcd", f"--initial-cluster=e={peer}",
            "--listen-client-urls", url, "--advertise-client-urls", url,
            "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer))
        path = self.folder / "map.toml"
        self.oncue("secret", "new", self.folder / "secret")
        self.oncue("config", "map", path, "--shards", self.size * self.options.shards,
                   *map(self.entry, range(self.size)))
        text = path.read_text()
        cache = text[text.index("[[caches]]"):]
        more = (cache.replace('"default"', f'"cache{n}"') for n in range(1, self.options.caches))
        path.write_text("\n".join([text, *more]))
        self.wait(lambda: http(self.machines[0], ETCD_PORT, "/health")[0] != 200 and "etcd is not up")
        self.oncue("cluster", "use-etcd", url, "--insecure", "--map", path)

    def found(self):
        if self.leads:
            self.make_map()
        self.share("secret")
        self.share("map.toml")
        path = self.folder / "map.toml"
        shutil.copy(path, self.folder / "gateway.toml")
        self.others.append(self.spawn(
            ONCUE, "gateway", "--map", self.folder / "gateway.toml", "--log-level=warn",
            "--core-wait-max-ms=10", "--timeout-ms=500", f"--listen={self.me}:{MEMCACHED_PORT}"))
        with self.costs("found"):
            self.start(range(self.size))
            self.lower_savers()
            self.cluster("found", "--quiet", "--wait-seconds", self.options.limit)
            self.wait_for("/ready", self.servers)
        self.note("map: kB", self.map().bytes / 1e3)
        self.client.start()

    def idle(self):
        if not self.servers:
            return
        time.sleep(3)  # for the roll calls to end
        sample = random.sample(list(self.servers), min(len(self.servers), 15))
        scrape = lambda: [self.ask(number, "/metrics")[1] for number in sample]
        processes = list(self.servers.values())
        texts, before, cpu = scrape(), self.counters(), list(map(cpu_seconds, processes))
        time.sleep(self.options.idle)
        cpu = [cpu_seconds(process) - start for process, start in zip(processes, cpu)]
        used, texts = self.since(before), list(zip(texts, scrape()))
        rise = lambda name: [metric(after, name) - metric(first, name) for first, after in texts]
        median = lambda field: statistics.median(status(process, field) for process in processes)
        self.note("idle: % of a core, median", 100 * statistics.median(cpu) / used["time"])
        self.note("idle: % of a core, most", 100 * max(cpu) / used["time"])
        self.note("idle: threads", round(median("Threads")))
        self.note("idle: private MB, median", median("RssAnon") / 1024)
        self.note("idle: sends a second", statistics.median(rise("oncue_sends_total")) / used["time"])
        self.note("idle: new terms a server", statistics.mean(rise("oncue_replica_term")))
        self.note("idle: kB a second from etcd", used["sent"] / 1e3 / used["time"])
        self.note("idle: cores busy, %", round(100 * used["busy"] / used["ticks"]))
        self.note("idle: client's failures", f"{used['failures']}/{used['calls']}")

    def set_repair(self, seconds):
        self.cluster("repair", "--after-seconds", seconds)
        version = self.meet(version_of(self.folder / "map.toml"))
        left = [self.folder / f"s{number}/map.toml" for number in self.servers]

        def lack():
            left[:] = [path for path in left if version_of(path) < version]
            return left and f"{len(left)} servers lack the new map"
        self.wait(lack, 0.01 + self.size / 10000)

    def change(self):
        with self.costs("change"):
            self.set_repair(301)

    def repair(self, step, count):
        before, dead, near = self.map(), [], collections.defaultdict(set)
        for shard in before.shards:
            for server in shard:
                near[server].update(shard)
        # s0 is a steward, and is spared.
        for server in random.Random(1).sample(sorted(self.running), len(self.running)):
            if server and len(dead) < count and near[server].isdisjoint(dead):
                dead.append(server)
        self.set_repair(REPAIR_AFTER_SECONDS)
        self.kill(dead)
        self.wait(lambda: self.map().states["gone"] <= before.states["gone"] and "none is given up")

        def lack():
            left = self.map().replicas_on(dead)
            return left and f"{left} of {before.replicas_on(dead)} replicas are not repaired"
        self.note(f"{step}: replicas", before.replicas_on(dead))
        with self.costs(step):
            self.wait(lack)
        self.note_placement(step)
        self.set_repair(300)

    def note_placement(self, step):
        after = self.map()
        pairs = {(one, other) for shard in after.shards for one in shard for other in shard}
        peers = collections.Counter(one for one, other in pairs if one != other).values()
        held = after.held.values()
        self.note(f"{step}: then, peers a server", statistics.fmean(peers))
        self.note(f"{step}: then, most peers", max(peers))
        self.note(f"{step}: then, replicas a server", f"{min(held)}-{max(held)}")
        self.note(f"{step}: then, map's kB", after.bytes / 1e3)

    def repair_one(self):
        self.repair("repair-one", 1)

    def repair_10(self):
        self.repair("repair-10", max(1, len(self.running) // 10))

    def add_10(self):
        new = range(self.size, self.size + max(1, self.size // 10))

        def lack():
            now = self.map()
            is_busy = now.states["filling"] or now.moves or not now.replicas_on(new)
            return is_busy and f"the newcomers have {now.replicas_on(new)} replicas"
        with self.costs("add-10"):
            self.cluster("add", *map(self.entry, new), "--no-wait")
            self.share("map.toml")
            self.start(new)
            self.wait(lack)
        self.note("add-10: replicas", self.map().replicas_on(new))
        self.note_placement("add-10")

    def drain_10(self):
        # s0 is a steward, and is spared.
        some = random.Random(2).sample(sorted(self.running)[1:], max(1, self.size // 10))
        replicas = self.map().replicas_on(some)

        def lack():
            left = self.map().replicas_on(some)
            return left and f"{left} of {replicas} replicas have not left"
        self.note("drain-10: replicas", replicas)
        with self.costs("drain-10"):
            self.cluster("drain", *(f"s{number}" for number in some), "--no-wait")
            self.wait(lack)
        self.note_placement("drain-10")

    def rolling(self):
        some, started = sorted(self.running)[-5:], time.monotonic()
        with self.costs("rolling"):
            for number in some:
                self.wait(lambda: not self.cluster("can-stop", f"s{number}", check=False)
                          and f"s{number} cannot stop")
                self.kill([number], signal.SIGTERM)
                self.start([number])
                self.wait_for("/ready", [number])
        each = (time.monotonic() - started) / len(some)
        self.note("rolling: seconds for all, extrapolated", each * self.size)

    def cut_power(self):
        numbers = sorted(self.running)
        self.kill(numbers)
        for path in self.proofs.iterdir():
            shutil.rmtree(path)
        return numbers

    def power(self):
        numbers = self.cut_power()
        with self.costs("power"):
            self.start(numbers)
            self.wait_for("/ready", numbers)

    def absent(self):
        numbers, shards = self.cut_power(), self.map().shards
        off = set(random.Random(1).sample(numbers, max(1, len(numbers) // 100)))
        whole = sum(1 << index for index, servers in enumerate(shards) if off.isdisjoint(servers))
        each = len(shards) // self.options.caches
        first = {f"cache{n}" if n else "default": n * each for n in range(self.options.caches)}

        def ready_on(server):
            pattern = r'\noncue_replica_ready{cache="(\w+)",shard="(\d+)"} 1'
            ready = re.findall(pattern, self.ask(server, "/metrics")[1])
            return sum(1 << first[cache] + int(shard) for cache, shard in ready)

        def lack():
            own = functools.reduce(int.__or__, self.pool.map(ready_on, self.servers), 0)
            ready = lambda heard: functools.reduce(int.__or__, (int(it, 16) for it in heard))
            left = self.meet(hex(own), lambda heard: (whole & ~ready(heard)).bit_count())
            count = whole.bit_count()
            return left > count / 100 and f"{left} of {count} shards do not serve"
        with self.costs("absent"):
            self.start([number for number in numbers if number not in off])
            self.wait(lack, 0.5 + len(self.servers) / 500)
        self.start(off)
        self.wait_for("/ready", self.servers)


def measure(size, options):
    with contextlib.ExitStack() as stack:
        fleet = Fleet(size, options, stack)
        try:
            for step in ["found", *options.steps]:
                getattr(fleet, step.replace("-", "_"))()
                if step in ("found", "power", "absent"):
                    fleet.lower_savers()
        except TooSlow as error:
            fleet.note("stopped", f"in {step}: {error}")
        return fleet.figures


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("sizes", metavar="N", type=int, nargs="+", help="how many servers; at least 6")
    add("--steps", default=STEPS, type=lambda text: text.split(","), help="which, in order")
    add("--shards", type=int, default=10, help="of each cache, for each server (10)")
    add("--caches", type=int, default=1, help="(1)")
    add("--rack", type=int, default=40, help="servers in a rack; there are at least 5 racks (40)")
    add("--threads", type=int, default=2, help="that carry a server's calls (2)")
    add("--pack", action="store_true", help="keeps each server on one CPU, which makes idling cheaper")
    add("--idle", type=int, default=30, help="seconds; a server renews its watch once in 30 (30)")
    add("--limit", type=int, default=300, help="seconds for each wait (300)")
    add("--dir", help="where the data goes, such as a tmpfs (the system's temporary folder)")
    add("--keep", metavar="DIR", help="keeps each size's log and last map there")
    add("--mtu", type=int, default=1500, help="the servers' (1500)")
    add("--machines", nargs="+", metavar="HOST", help="all that run this; the first runs only etcd")
    add("--me", metavar="HOST", help="this one, as it is listed")
    options = parser.parse_args()
    if options.me not in (options.machines or [None]):
        parser.error("--me must be one of --machines")
    if min(options.sizes) < 6 or not set(options.steps) <= set(STEPS.split(",")):
        parser.error(f"give sizes of 6 or more, and steps from {STEPS}")
    if not shutil.which(ONCUE) or not shutil.which("etcd"):
        parser.error(f"it needs {ONCUE}, or $ONCUE, and etcd on the PATH")
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: sys.exit(1))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    os.umask(0o077)
    results = [measure(size, options) for size in options.sizes]
    print(f"{'servers':42}" + "".join(f"{size:>11}" for size in options.sizes))
    for name in dict.fromkeys(name for it in results for name in it if name != "stopped"):
        print(f"{name:42}" + "".join(f"{it.get(name, '-'):>11}" for it in results))
    stops = [(size, it["stopped"]) for size, it in zip(options.sizes, results) if "stopped" in it]
    for size, why in stops:
        print(f"{size} servers stopped {why}")
    return bool(stops)


if __name__ == "__main__":
    sys.exit(main())
