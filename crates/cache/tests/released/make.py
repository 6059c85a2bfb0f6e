#!/usr/bin/env python3
"""make.py ONCUE FOLDER: has a released `oncue` write small clusters, and packs each into FOLDER.

Run it once for each released disk format, and never make its archives again: they stand for the
disks that users have. Each is the `--dir` of an `oncue up` with four servers and two shards, with

    reads, replies    requests for every key, and what the release answered
    exports/PATH.txt  what the release exported from each data folder and each kept copy
    whole             the paths whose export succeeded (the archives of format 11 lack this)
    proofs/SERVER     the server's flush counter, from its tmpfs
    backup            what `oncue backup` wrote after those replies, if the release has that
"""
import contextlib, json, os, pathlib, shutil, signal, socket, subprocess, sys, tempfile, time

ONCUE, OUTPUT = sys.argv[1], pathlib.Path(sys.argv[2]).resolve()
SERVERS = "s0", "s1", "s2", "s3"
# Unix times in 2096 and 2099.
FAR_EXPIRY, FAR_FLUSH = 4_000_000_000, 4_100_000_000
# Every kind of write that a log can hold. `@` stands for the start of the key.
WRITES = [
    "set @set 7 0 3\r\none", "add @add 0 0 3\r\ntwo", "add @add 0 0 4\r\nlate",
    "set @replace 0 0 1\r\na", "replace @replace 4294967295 0 1\r\nb", "cas @replace 0 0 1 1\r\nc",
    "set @join 0 0 1\r\nm", "append @join 0 0 1\r\nz", "prepend @join 0 0 1\r\na",
    "ms @join 1 MA C1\r\n!", "ms @join 1 MP C1\r\n!", "md @join C1",
    "set @count 0 0 2\r\n40", "incr @count 5", "decr @count 3", "ma @fresh N0 J9", "ma @fresh D2",
    "set @gone 0 0 1\r\nx", "delete @gone", f"set @far 1 {FAR_EXPIRY} 3\r\nfar",
    "set @touched 0 0 1\r\nt", f"touch @touched {FAR_EXPIRY}",
    "set @visited 0 0 1\r\nv", f"mg @visited T{FAR_EXPIRY}", f"mg @lease N{FAR_EXPIRY}",
    "set @stale 0 0 1\r\ns", "md @stale I", "set @refilled 0 0 1\r\nr", "ms @refilled 1 I C1\r\nR",
    "set @recounted 0 0 1\r\n1", "md @recounted I", "incr @recounted 1",
    "set @recounted2 0 0 1\r\n1", "md @recounted2 I", "ma @recounted2",
    "set @expired 0 1 1\r\ne",
]


def wait_until(condition, pause=0.05):
    give_up = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < give_up, "it waited in vain"
        time.sleep(pause)


class Cluster:
    def __init__(self, folder):
        self.folder, self.keys, self.children = folder, [], []
        flags = "up --servers 4 --shards 2 --timeout-ms 5000 --dir".split()
        self.children.append(subprocess.Popen([ONCUE, *flags, folder], stdout=subprocess.PIPE))
        assert b"ready\n" in self.children[0].stdout
        nodes = json.loads((folder / "cluster.json").read_text())
        self.servers = {server["name"]: server for server in nodes["servers"]}
        self.proofs = {name: self.find_proof(name) for name in SERVERS}
        host, port = nodes["gateways"][0]["memcached"].split(":")
        self.stream = socket.create_connection((host, int(port))).makefile("rwb")

    def close(self):
        for child in self.children:
            child.terminate()
            child.wait()
        for proof in self.proofs.values():
            proof.unlink(missing_ok=True)

    def find_proof(self, name):
        files = [it.resolve() for it in pathlib.Path(f"/proc/{self.servers[name]['pid']}/fd").iterdir()]
        return next(file for file in files if file.is_relative_to("/dev/shm"))

    def oncue(self, words):
        command = [ONCUE, *words.split(), "--map", self.folder / "map.toml"]
        return subprocess.run(command, capture_output=True).returncode == 0

    def settle(self):
        wait_until(lambda: self.oncue("shard status"))
        time.sleep(2)

    def stop(self, how, *names):
        for name in names:
            os.kill(self.servers[name]["pid"], how)
        for name in names:
            def is_gone():
                for child in self.children:
                    child.poll()
                return not os.path.exists(f"/proc/{self.servers[name]['pid']}")
            wait_until(is_gone)

    def start(self, *names):
        for name in names:
            self.children.append(subprocess.Popen(self.servers[name]["command"]))
            self.servers[name]["pid"] = self.children[-1].pid

    def ask(self, request):
        self.stream.write(f"{request}\r\nmn\r\n".encode())
        self.stream.flush()
        reply = b"".join(iter(self.stream.readline, b"MN\r\n"))
        assert b"ERROR" not in reply, (request[:80], reply)
        return reply

    def write(self, stage):
        """Four times over, so that each shard gets most kinds."""
        for request in (it.replace("@", f"{stage}{turn}-") for turn in range(4) for it in WRITES):
            self.ask(request)
            self.keys.append(request.split()[1])

    def force_snapshots(self):
        """Writes enough for snapshots and a purge of the log. The bytes compress to almost nothing."""
        keys = [f"ballast{number}" for number in range(8)]
        while len(list(self.folder.glob("s?/snapshots/" + "?" * 16))) < 6:
            for key in keys:
                self.ask(f"set {key} 0 0 100000\r\n{'.' * 100000}")
        for key in keys:
            self.ask(f"delete {key}")

    def record_replies(self):
        reads = [f"mg {key} k f c v" for key in dict.fromkeys(self.keys)]
        # The first read of a stale value claims it, and later reads change nothing.
        for _ in range(2):
            (self.folder / "replies").write_bytes(b"".join(map(self.ask, reads)))
        (self.folder / "reads").write_bytes("".join(f"{it}\r\n" for it in reads).encode())

    def pack(self, name):
        folder, whole = self.folder, ""
        for path in [*folder.glob("s?"), *folder.glob("s?/set-aside/*"), *folder.glob("s?/damaged/*")]:
            record = folder / "exports" / f"{path.relative_to(folder)}.txt"
            record.parent.mkdir(parents=True, exist_ok=True)
            export = subprocess.run([ONCUE, "shard", "export", path], capture_output=True)
            record.write_bytes(export.stdout)
            whole += f"{path.relative_to(folder)}\n" * (export.returncode == 0)
        (folder / "whole").write_text(whole)
        (folder / "proofs").mkdir()
        for server, proof in self.proofs.items():
            shutil.copy(proof, folder / "proofs" / server)
        parts = [*SERVERS, "map.toml", "reads", "replies", "exports", "whole", "proofs"]
        parts += [path.name for path in folder.glob("backup")]
        flags = "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "-I", "xz -9e", "-cf"
        subprocess.run(["tar", *flags, OUTPUT / f"{name}.tar.xz", *parts], cwd=folder, check=True)


def flip_bit(path, word):
    content = bytearray(path.read_bytes())
    content[content.index(word)] ^= 1
    path.write_bytes(content)


def live_through(cluster, has_flush):
    """Leaves snapshots, a log after them, copies in damaged/, and a `trust` with its set-aside/."""
    cluster.write("early")
    if has_flush:
        cluster.ask(f"flush_all {FAR_FLUSH}")
    cluster.force_snapshots()
    cluster.write("middle")
    cluster.settle()

    cluster.stop(signal.SIGTERM, "s2")
    flip_bit(min(cluster.folder.glob("s2/snapshots/*")), b"early")
    flip_bit(max(cluster.folder.glob("s2/log/*.raftlog")), b"middle2")
    cluster.start("s2")
    cluster.settle()

    cluster.stop(signal.SIGKILL, "s2")
    cluster.stop(signal.SIGKILL, "s0", "s1")
    cluster.start("s0", "s1")
    wait_until(lambda: any(cluster.oncue(f"shard trust default/0 --force --server {it}") for it in ("s0", "s1")))
    cluster.start("s2")
    cluster.settle()

    cluster.write("late")
    cluster.ask("ms AAEgAg== 6 b F3\r\nbinary")
    cluster.keys.append("AAEgAg== b")
    cluster.settle()
    cluster.record_replies()
    cluster.oncue(f"backup {cluster.folder}/backup")
    cluster.settle()


def stopped(cluster):
    cluster.stop(signal.SIGTERM, *SERVERS)


def killed(cluster):
    """Its snapshots also hold a flush that is far off."""
    cluster.stop(signal.SIGKILL, *SERVERS)


def flushing(cluster):
    """It is killed just before a delayed flush is due."""
    cluster.ask("flush_all 4")
    time.sleep(1)
    cluster.stop(signal.SIGKILL, *SERVERS)


def moving(cluster):
    """It is killed while a shard moves from s0 to s3, which has just received its snapshot."""
    assert cluster.oncue("cluster drain s0 --no-wait")
    wait_until(lambda: len(list(cluster.folder.glob("s3/snapshots/" + "?" * 16))) == 2, pause=0)
    cluster.stop(signal.SIGKILL, *SERVERS)


OUTPUT.mkdir(exist_ok=True)
for ending in stopped, killed, flushing, moving:
    with tempfile.TemporaryDirectory() as scratch, contextlib.closing(Cluster(pathlib.Path(scratch))) as running:
        live_through(running, has_flush=ending is killed)
        ending(running)
        running.pack(ending.__name__)
