#!/usr/bin/env python3
"""Times single keys through a gateway, and through twemproxy in front of three memcached.

Each ONCUE gets a volatile cluster of three servers, and the systems take turns. It needs go,
memcached and nutcracker. Run it under `taskset` to see them on busy CPUs.
"""

import argparse
import json
import os
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

KEYS = "20000"
SOURCE = Path(__file__).resolve().with_name("client.go")


@dataclass
class System:
    name: str
    address: str
    front: list[int]
    back: list[int]


def start(cleanup: ExitStack, *words: object) -> "subprocess.Popen[bytes]":
    command = [str(word) for word in words]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    cleanup.enter_context(process)
    cleanup.callback(process.terminate)
    return process


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


def start_gateway(cleanup: ExitStack, program: str, folder: Path) -> System:
    up = start(cleanup, program, "up", "--dir", folder, "--volatile")
    assert up.stdout and b"ready\n" in up.stdout
    nodes = json.loads((folder / "cluster.json").read_text())
    gateway, servers = nodes["gateways"][0], [it["pid"] for it in nodes["servers"]]
    return System(Path(program).name, gateway["memcached"], [gateway["pid"]], servers)


def start_proxy(cleanup: ExitStack, folder: Path) -> System:
    listen, stats, *ports = (free_port() for _ in range(5))
    memcached = "memcached", "-u", "root", "-l", "127.0.0.1", "-p"
    back = [start(cleanup, *memcached, port).pid for port in ports]
    servers = "".join(f"   - 127.0.0.1:{port}:1\n" for port in ports)
    config = folder / "proxy.yml"
    config.write_text(f"pool:\n  listen: 127.0.0.1:{listen}\n  servers:\n{servers}")
    files = "-c", config, "-o", folder / "proxy.log", "-p", folder / "proxy.pid"
    proxy = start(cleanup, "nutcracker", *files, "-a", "127.0.0.1", "-s", stats)
    time.sleep(1)
    return System("twemproxy", f"127.0.0.1:{listen}", [proxy.pid], back)


def usage(pids: list[int]) -> tuple[int, int]:
    """Their nanoseconds of CPU, and the times that their threads have slept."""
    spent = sleeps = 0
    for thread in (it for pid in pids for it in Path(f"/proc/{pid}/task").iterdir()):
        spent += int((thread / "schedstat").read_text().split()[0])
        status = (thread / "status").read_text().split()
        sleeps += int(status[status.index("voluntary_ctxt_switches:") + 1])
    return spent, sleeps


def press(client: Path, system: System, load: str, seconds: int) -> str:
    ends = system.front, system.back
    before = [usage(pids) for pids in ends]
    command = [str(client), system.address, "text", KEYS, "press", *load.split(":"), str(seconds)]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode:
        return done.stderr.partition("\n")[0]
    served, median, p99, *failures = done.stdout.split()
    count, costs = int(served), []
    for (spent, sleeps), pids in zip(before, ends, strict=True):
        spent_after, sleeps_after = usage(pids)
        cpu_us = (spent_after - spent) / count / 1e3
        costs.append(f"{cpu_us:.1f}/{(sleeps_after - sleeps) / count:.2f}")
    return " ".join([str(count // seconds), median, p99, *costs, *failures])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", metavar="ONCUE")
    parser.add_argument("--loads", default="1:0,8:0,64:0,64:10", help="CONNECTIONS:PERCENT_OF_SETS")
    parser.add_argument("--seconds", type=int, default=2)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        client, settings = folder / "client", {"GOCACHE": str(folder / "go"), **os.environ}
        subprocess.run(["go", "build", "-o", str(client), str(SOURCE)], env=settings, check=True)
        systems = [start_proxy(cleanup, folder)]
        for number, program in enumerate(arguments.programs):
            systems.append(start_gateway(cleanup, program, folder / str(number)))
        for system in systems:
            command = [str(client), system.address, "text", KEYS, "load"]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        print("load system: a second, p50 us, p99 us, CPU us/sleeps a request in front and behind")
        for load in arguments.loads.split(","):
            for system in systems * arguments.rounds:
                print(f"{load} {system.name}:", press(client, system, load, arguments.seconds))


if __name__ == "__main__":
    main()
