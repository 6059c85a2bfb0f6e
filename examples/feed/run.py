"""Starts the feed on oncue and on stock gRPC with memcached, and times its builders in turn.

Run it with Debian's /usr/bin/python3, after `cargo build --release -p oncue-cli -p feed`.
docs/page-method.md lists the packages that it needs.
"""

import argparse
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from pymemcache import Client, MemcacheServerError

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
SHARDS, USERS = 4, 5000


def generate(folder: Path) -> None:
    """Makes the stubs with the stock generators, and builds the Go builder."""
    go, protos = folder / "builder", ["feed.proto", "oncue_page.proto"]
    shutil.copytree(HERE / "go", go)
    command = ["protoc", f"-I{HERE}", f"-I{ROOT}/crates/grpc-gateway/proto", *protos]
    command += [f"--plugin=protoc-gen-grpc={shutil.which('grpc_python_plugin')}"]
    command += ["--python_out=.", "--grpc_out=.", "--descriptor_set_out=feed.bin"]
    for plugin in ["go", "go-grpc"]:
        command += [f"--{plugin}_out={go}", *(f"--{plugin}_opt=M{it}=./;main" for it in protos)]
    subprocess.run(command, cwd=folder, check=True)
    libraries = {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode", "CGO_ENABLED": "0"}
    subprocess.run(["go", "build"], cwd=go, env=os.environ | libraries, check=True)


def cpu_ms(pids: list[int]) -> float:
    stats = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in pids]
    return sum(int(it[11]) + int(it[12]) for it in stats) * 1000 / os.sysconf("SC_CLK_TCK")


def fill(address: tuple[str, int]) -> None:
    store = Client(address, default_noreply=False)
    users = [user for user in range(USERS) if user % 10]
    for first in range(0, len(users), 100):
        profiles = {f"user:{it}": b"%0200d" % it for it in users[first : first + 100]}
        for tries_left in reversed(range(50)):
            try:
                store.set_many(profiles)
                break
            except MemcacheServerError:  # Writes can be refused or late on a loaded machine.
                if not tries_left:
                    raise
    store.close()


class Fleet:
    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self.options, self.stack = options, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        # While it holds this port, no other run has this address.
        port = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        self.oncue_ip, self.grpc_ip = (f"127.{it}.{port >> 8}.{port & 255}" for it in (252, 253))
        self.pids: dict[str, dict[str, list[int]]] = defaultdict(lambda: defaultdict(list))
        generate(self.folder)

    def spawn(self, *words: object) -> subprocess.Popen[str]:
        process = subprocess.Popen(
            [str(word) for word in words],
            cwd=self.folder,
            env=os.environ | {"PYTHONPATH": str(self.folder)},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.stack.callback(process.wait)
        self.stack.callback(process.terminate)
        return process

    def start(self, way: str, part: str, program: object, flags: str) -> None:
        self.pids[way][part].append(self.spawn(program, *flags.split()).pid)

    def start_rankers(self, way: str, ip: str) -> list[str]:
        addresses = [f"{ip}:7300", f"{ip}:7301"]
        for address in addresses:
            words = [sys.executable, HERE / "python/ranker.py", address, self.options.rank_ms]
            self.pids[way]["rankers"].append(self.spawn(*words).pid)
        return addresses

    def start_oncue(self) -> None:
        ip, oncue, wait_ms = self.oncue_ip, self.options.bin / "oncue", self.options.core_wait_ms
        patience = ["--timeout-ms", wait_ms] if wait_ms > 1 else []
        up = self.spawn(oncue, "up", "--dir=store", "--volatile", "--shards=3", *patience)
        assert up.stdout and "ready\n" in up.stdout, "the store has not started"
        store = json.loads((self.folder / "store/cluster.json").read_text())
        self.pids["oncue"]["store"] = [it["pid"] for it in store["servers"]]
        host, port = store["gateways"][0]["memcached"].split(":")
        fill((host, int(port)))

        shards = [[f"{ip}:{7200 + shard}"] for shard in range(SHARDS)]
        (self.folder / "store/names.toml").write_text(f'[services."feed.Posts"]\n{shards = }\n')
        for shard, [address] in enumerate(shards):
            flags = f"{address} {shard} --oncue store --core-wait-max-ms {wait_ms}"
            self.start("oncue", "posts", self.options.bin / "feed-posts", flags)
        common = "--secret-file store/secret --descriptors feed.bin --threads 1 --log-level warn"
        flags = f"host {common} --listen {ip}:7310 --core-wait-max-ms {wait_ms}"
        flags += f" --forward feed.Rank={','.join(self.start_rankers('oncue', ip))}"
        self.start("oncue", "forwarder", oncue, f"{flags} --slots {self.options.slots}")
        flags = f"grpc-gateway {common} --listen {ip}:7100 --pages --map store/map.toml"
        flags += f" --names store/names.toml --service feed.Posts --service feed.Rank={ip}:7310"
        self.start("oncue", "gateway", oncue, flags)

    def start_grpc(self) -> None:
        ip = self.grpc_ip
        self.start("grpc", "store", "memcached", f"-l {ip} -p 7400 -t 1 -u nobody")
        for shard in range(SHARDS):
            flags = f"{ip}:{7200 + shard} {shard}"
            self.start("grpc", "posts", self.options.bin / "feed-posts", flags)
        self.start_rankers("grpc", ip)

    def measure(self, language: str, way: str) -> None:
        """The CPU is that of every process on the way, idle or not, for each feed that was due."""
        options, ip = self.options, self.oncue_ip if way == "oncue" else self.grpc_ip
        python = [sys.executable, HERE / "python/builder.py"]
        program = python if language == "python" else [self.folder / "builder/builder"]
        builder = self.spawn(*program, way, ip, options.rate, options.seconds, options.timeout_ms)
        assert builder.stdout and builder.stdout.readline() == "started\n", "the builder has failed"
        parts, due = {"builder": [builder.pid], **self.pids[way]}, options.rate * options.seconds
        before = {part: cpu_ms(pids) for part, pids in parts.items()}
        times = sorted(json.loads(builder.stdout.readline() or sys.exit("the builder has failed")))
        cpu = {part: (cpu_ms(pids) - before[part]) / due for part, pids in parts.items()}
        builder.communicate()
        p50, p99 = (times[len(times) * it // 100] if times else float("nan") for it in (50, 99))
        print(
            f"{language:6} {way:5} {len(times)} of {due} whole, p50 {p50:.1f} ms, p99 {p99:.1f} ms,"
            f" CPU {sum(cpu.values()):.1f} ms: {' '.join(f'{k} {v:.1f}' for k, v in cpu.items())}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    release = ROOT / "target/release"
    parser.add_argument("--bin", type=lambda it: Path(it).resolve(), default=release)
    parser.add_argument("--builders", nargs="+", default=["python", "go"], choices=["python", "go"])
    parser.add_argument("--rate", type=int, default=20, help="feeds a second")
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--timeout-ms", type=int, default=100, help="for both rounds of a feed")
    parser.add_argument("--rank-ms", type=float, default=0, help="added to each ranking")
    parser.add_argument("--slots", type=int, default=4, help="of each ranker")
    parser.add_argument("--core-wait-ms", type=int, default=1, help="raise it on a loaded machine")
    options = parser.parse_args()
    with ExitStack() as stack:
        fleet = Fleet(options, stack)
        fleet.start_grpc()
        fleet.start_oncue()
        fill((fleet.grpc_ip, 7400))
        for language in options.builders:
            for way in ["oncue", "grpc"] * options.turns:
                fleet.measure(language, way)


if __name__ == "__main__":
    main()
