#!/usr/bin/env python3
"""Measures how goodput scales on separate machines, beside bare UDP on the same network.

Run the same command on every machine at once, as root, with its own name for --me:

    machines="lab/fleet/machines.py --me $(hostname) --servers $(echo s{0..63}) --builders $(echo b{0..15})"
    $machines --sizes 4 64 --results out up         # founds sixteen clusters of 4, and one of 64
    $machines --sizes 4 64 --results out copies 16  # of each shard, or one on each server
    $machines --sizes 4 64 --results out load --seeds 1 2 3
    lab/fleet/machines.py report FOLDER             # once every machine's results are under it

Every size uses all the machines at the same load, so only the fan-out differs. List the servers
rack by rack. `up` leaves them running, and `start` starts one machine's again after a fault. During
a load every machine also pings the servers, and counts its CPU time and packets.

The programs `oncue` and `oncue-bare-udp` are in --programs. It takes ports from 7390 up, with no
authentication on two of them, so keep it to a test's own network.
"""

import argparse
import collections
import contextlib
import functools
import json
import os
import socket
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from meeting import Meeting, insist, replace

BARE_PORT, CALL_PORTS, HTTP_PORTS = 7391, 7400, 9400
# At 64 servers, `split` makes about as many sends as oncue does, for the bytes of `bare`.
CONTROLS = {"bare": [], "split": ["--batch=3"]}


def own_seconds():
    """The CPU time of each of our processes. The rest of a machine's is the network's."""
    seconds = collections.Counter()
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            process, name, *fields = path.read_text().split()
            if name.startswith("(oncue"):
                seconds[process] = (int(fields[11]) + int(fields[12])) / 100
    return seconds


def kernel_counters(interface):
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    names = "rx_packets", "tx_packets", "rx_bytes", "tx_bytes", "tx_dropped"
    folder = Path("/sys/class/net", interface, "statistics")
    return dict({name: int((folder / name).read_text()) for name in names}, seconds=time.monotonic(),
                busy=(sum(ticks[:7]) - ticks[3] - ticks[4]) / 100, stolen=ticks[7] / 100, own=own_seconds())


class Machine:
    def __init__(self, options):
        self.options, self.me = options, options.me
        each = len(options.servers) // options.racks
        self.racks = {name: index // each for index, name in enumerate(options.servers)}
        # Neighbours hold a shard together, so they are from different racks.
        self.servers = [name for index in range(each) for name in options.servers[index::each]]
        self.oncue, self.bare = options.programs / "oncue", options.programs / "oncue-bare-udp"
        self.ip = socket.gethostbyname(self.me)

    def cluster(self, size):
        """The servers and the builders of this machine's cluster of that size."""
        count = len(self.servers) // size
        clusters = ((self.servers[index * size:][:size], self.options.builders[index::count])
                    for index in range(count))
        return next(it for it in clusters if self.me in it[0] + it[1])

    @functools.cached_property
    def meet(self):
        return Meeting(self.me, self.servers + self.options.builders).meet

    def share(self, owner, path):
        """Every cluster's machines take the file of their own `owner`."""
        news = {owner: path.read_text()} if self.me == owner else {}
        replace(path, self.meet(news, lambda heard: dict(collections.ChainMap(*heard)))[owner])

    def spawn(self, name, *words):
        with open(self.options.results / name, "ab") as output:
            return subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL, stdout=output,
                                    stderr=output)

    def run(self, *words):
        subprocess.run([self.oncue, *map(str, words)], check=True, stdout=subprocess.DEVNULL)

    def home(self, size):
        return self.options.dir / str(size)

    def serve(self, size):
        self.spawn(f"serve-{size}.log", self.oncue, "serve", "--benchmarks",
                   f"--core-wait-max-ms={self.options.core_wait_max_ms}",
                   f"--name=s{self.cluster(size)[0].index(self.me)}", f"--http={self.ip}:{HTTP_PORTS + size}",
                   "--map", self.home(size) / "map.toml", "--data-dir", self.home(size) / "data")

    def serve_bare(self):
        self.spawn("bare.log", self.bare, "serve", f"{self.ip}:{BARE_PORT}")

    def wait_until_ready(self):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for size in self.options.sizes:
            insist(lambda: direct.open(f"http://{self.ip}:{HTTP_PORTS + size}/ready"))

    def up(self):
        for size in self.options.sizes:
            servers, home = self.cluster(size)[0], self.home(size)
            home.mkdir(parents=True)
            if self.me == servers[0]:
                self.run("secret", "new", home / "secret")
                self.run("config", "map", home / "map.toml", *(
                    f"s{index}={socket.gethostbyname(name)}:{CALL_PORTS + size}@rack{self.racks[name]}"
                    for index, name in enumerate(servers)))
            self.share(servers[0], home / "secret")
            self.share(servers[0], home / "map.toml")
            if self.me in servers:
                self.serve(size)
            if self.me == servers[0]:
                self.run("cluster", "found", "--quiet", "--map", home / "map.toml")
            self.share(servers[0], home / "map.toml")
        os.sync()
        if self.me in self.servers:
            self.serve_bare()
            self.wait_until_ready()

    def copies(self):
        for size in self.options.sizes:
            first, path = self.cluster(size)[0][0], self.home(size) / "map.toml"
            if self.me == first:
                self.run("cluster", "copies", self.options.count, "--map", path)
            self.share(first, path)
        os.sync()

    def start(self):
        started = time.monotonic()
        for size in self.options.sizes:
            self.serve(size)
        self.serve_bare()
        self.wait_until_ready()
        print(f"ready after {time.monotonic() - started:.1f} s")

    def load(self):
        options = self.options
        for seed in options.seeds:
            for scale in options.scales:
                for size in options.sizes:
                    for system in options.systems:
                        self.meet()
                        name = f"{system}_{size}_{len(options.builders)}_{scale}_{seed}"
                        offer = self.me in options.builders and self.offer(name, system, size, scale, seed)
                        self.meet()
                        self.watch(name, size)
                        if offer and offer.wait():
                            print(f"{name} failed; see its log")

    def offer(self, name, system, size, scale, seed):
        """Returns once the keys are loaded, and pages are being made."""
        options, (servers, builders) = self.options, self.cluster(size)
        flags = [options.workload, f"--builder={builders.index(self.me)}/{len(builders)}",
                 # A builder adds its index to the seed, so each has the same arrivals at every size.
                 f"--seed={seed * 1000 + options.builders.index(self.me) - builders.index(self.me)}",
                 f"--scale={scale}", "--scale-keys=0.04", f"--seconds={options.seconds}",
                 f"--slo-us={options.slo_us}"]
        if system in CONTROLS:
            return self.spawn(f"{name}.pages", self.bare, "pages", *flags, *CONTROLS[system],
                              "--map", self.home(size) / "map.toml", *bare_addresses(servers))
        bench = self.spawn(f"{name}.log", self.oncue, "bench", *flags, "--on=cluster",
                           "--cluster", self.home(size) / "map.toml", f"--timeout-ms={options.timeout_ms}",
                           "--json", options.results / f"{name}.pages")
        while bench.poll() is None and "calls/s" not in (options.results / f"{name}.log").read_text():
            time.sleep(0.1)
        return bench

    def watch(self, name, size):
        others = bare_addresses(name for name in self.cluster(size)[0] if name != self.me)
        interface = self.options.interface
        time.sleep(1)
        before = kernel_counters(interface)
        pings = subprocess.check_output([self.bare, "ping", f"--seconds={0.4 * self.options.seconds}",
                                         f"--slo-us={self.options.slo_us}", *others])
        grown = {name: value - before[name] for name, value in kernel_counters(interface).items()}
        grown["own"] = grown["own"].total()
        figures = {name: value / grown["seconds"] for name, value in grown.items()}
        role = "builder" if self.me in self.options.builders else "server"
        figures.update(json.loads(pings), seconds=self.options.seconds)
        (self.options.results / f"{name}.{role}").write_text(json.dumps(figures))


def bare_addresses(names):
    return [f"{socket.gethostbyname(name)}:{BARE_PORT}" for name in names]


def report(folder):
    runs = collections.defaultdict(lambda: collections.defaultdict(list))
    for kind in "pages", "builder", "server":
        # A builder that failed leaves an empty report.
        for path in filter(os.path.getsize, folder.rglob(f"*.{kind}")):
            system, size, builders, scale, seed = path.stem.split("_")
            runs[scale, int(builders), system, int(size), seed][kind].append(json.loads(path.read_text()))
    print("Goodput is calls in time, a second and a server. Latencies are the median machine's, in ms.\n"
          "For each role: ping's p50, p99 and % lost; cores busy, ours and stolen; 1,000 packets and Mbit a second out.\n"
          "scale builders system servers seed goodput in-time answered  whole wrong   p50   p99")
    for (scale, builders, system, size, seed), run in sorted(runs.items()):
        pages = run["pages"]
        if len(pages) < builders:
            print(f"{scale:>5} {builders:8} {system:>6} {size:7} {seed:>4} has only {len(pages)} reports")
            continue
        in_time = sum(it["within_slo"] * it["offered"] for it in pages)
        whole = sum(it["pages_whole_5ms"] * it["offered"] for it in pages) / total(pages, "offered")
        goodput = in_time / run["builder"][0]["seconds"] / len(run["server"])
        print(f"{scale:>5} {builders:8} {system:>6} {size:7} {seed:>4} {goodput:7.0f}"
              f" {in_time / total(pages, 'offered'):7.2%} {answered(pages):8.3%} {whole:6.1%}"
              f" {total(pages, 'wrong'):5} {quantiles(pages)}", end="")
        for role in "builder", "server":
            mean = lambda name: total(run[role], name) / len(run[role])
            print(f" | {role} {quantiles(run[role])} {1 - answered(run[role]):.2%} {mean('busy'):.2f}"
                  f" {mean('own'):.2f} {mean('stolen'):.2f} {mean('tx_packets') / 1e3:4.1f} {mean('tx_bytes') / 125e3:3.0f}", end="")
        print()


def total(reports, name):
    return sum(it.get(name, 0) for it in reports)


def answered(reports):
    return total(reports, "responses") / total(reports, "offered")


def quantiles(reports):
    median = lambda name: statistics.median(it["latency_us"][name] or float("inf") for it in reports)
    return f"{median('p50') / 1e3:5.1f} {median('p99') / 1e3:5.1f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--me", help="this machine, as it is listed")
    add("--servers", nargs="+", metavar="HOST", default=[])
    add("--builders", nargs="+", metavar="HOST", default=[])
    add("--racks", type=int, default=4, help="(4)")
    add("--sizes", type=int, nargs="+", default=[4], help="how many servers make one cluster (4)")
    add("--core-wait-max-ms", type=int, default=1, help="of the servers (1)")
    add("--interface", default="eth0", help="by which the machines reach each other (eth0)")
    add("--programs", type=Path, default="target/release", help="(target/release)")
    add("--dir", type=Path, default="/var/tmp/oncue-machines", help="for maps and data")
    add("--results", type=Path, default=".", help="for logs and figures")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("up")
    commands.add_parser("copies").add_argument("count", type=int)
    commands.add_parser("start")
    commands.add_parser("report").add_argument("folder", type=Path)
    add = commands.add_parser("load").add_argument
    add("--workload", default="workloads/peak.toml")
    add("--systems", nargs="+", choices=["oncue", *CONTROLS], default=["oncue", "bare"])
    add("--scales", type=float, nargs="+", default=[0.1], help="0.1 is 7,500 calls a second a server")
    add("--seeds", type=int, nargs="+", default=[1])
    add("--seconds", type=float, default=10)
    add("--slo-us", type=int, default=25000)
    add("--timeout-ms", type=int, default=45)
    options = parser.parse_args()
    if options.command == "report":
        return report(options.folder)
    servers, builders = len(options.servers), len(options.builders)
    if options.me not in options.servers + options.builders:
        parser.error("--me must be one of --servers or --builders")
    if any(size % options.racks or servers % size or builders * size % servers for size in options.sizes):
        parser.error("each size must divide the servers, the builders and the racks evenly")
    os.umask(0o077)
    options.results.mkdir(parents=True, exist_ok=True)
    getattr(Machine(options), options.command)()


if __name__ == "__main__":
    sys.exit(main())
