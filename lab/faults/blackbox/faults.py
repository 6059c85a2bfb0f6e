"""The faults. Each leaves at most one bad disk in a shard, and a move counts as one."""

import json, random, re, signal, subprocess, time

from clients import KEYS_A_SECOND, Connection, list_key
from cluster import Node, is_gone, wait_for


class Faults:
    def __init__(self, cluster, seed, began):
        self.cluster, self.random, self.began = cluster, random.Random(seed), began
        self.marks, self.findings, self.gateway_starts = [], [], {}

    def mark(self, text):
        self.marks.append((time.monotonic(), text))
        print(f"{time.monotonic() - self.began:6.1f} s  {text}", flush=True)

    def victim(self):
        return self.random.choice(self.cluster.servers)

    def linger(self, low=0.1, high=1.3):
        time.sleep(self.random.uniform(low, high))

    def kill(self, node=None, disk=None):
        node, disk = node or self.victim(), disk or self.random.choice(["own", "old", "empty"])
        self.mark(f"{node.name} is killed")
        node.restart(disk, self.random.uniform(0, 0.8))
        self.mark(f"{node.name} starts with its {disk} disk")

    def pause(self, node=None):
        node = node or self.victim()
        self.mark(f"{node.name} is paused")
        node.send(signal.SIGSTOP)
        self.linger()
        node.send(signal.SIGCONT)
        self.mark(f"{node.name} wakes")

    def cut(self, node=None, seconds=(0.1, 2.0), ends=None):
        node, ends = node or self.victim(), ends or self.random.choice([["saddr", "daddr"], ["saddr"], ["daddr"]])
        self.cluster.cut(node, ends)
        self.mark(f"{node.name} is cut off ({' and '.join(ends)})")
        self.linger(*seconds)
        self.cluster.filter()
        self.mark(f"{node.name} is healed")

    def deafen(self):
        self.cut(seconds=(1.0, 1.5), ends=["daddr"])

    def cut_gateway(self):
        self.cut(self.cluster.gateways[1], (1.0, 2.0))

    def lose_packets(self):
        self.cluster.filter("meta l4proto udp numgen random mod 100 < 5 drop")
        self.mark("5% of packets are lost")
        self.linger()
        self.kill()
        self.linger()
        self.cluster.filter()
        self.mark("the loss is healed")

    def terminate(self, node=None):
        node = node or self.victim()
        self.mark(f"{node.name} gets SIGTERM")
        node.kill(signal.SIGTERM)
        node.start()
        self.mark(f"{node.name} has drained, and starts")

    def terminate_all(self):
        self.mark("all are told to stop at once")
        for node in self.cluster.servers:
            node.send(signal.SIGTERM)
        for node in self.cluster.servers:
            wait_for("it has drained", lambda: is_gone(node.pid))
            node.restart()

    def bounce_interface(self):
        node = self.victim()
        ip = ["ip", "-n", node.netns]
        neighbours = json.loads(subprocess.check_output([*ip, "-j", "neighbour", "show", "nud", "permanent"]))
        self.mark(f"{node.name}'s interface goes down")
        subprocess.run([*ip, "link", "set", "eth0", "down"], check=True)
        self.linger()
        lines = [f"neighbour replace {it['dst']} lladdr {it['lladdr']} dev eth0 nud permanent" for it in neighbours]
        subprocess.run([*ip, "-batch", "-"], input="\n".join(["link set eth0 up", *lines, ""]), text=True, check=True)
        self.mark(f"{node.name}'s interface comes up")

    def kill_all(self, loser=None):
        loser, disk = loser or self.victim(), self.random.choice(["old", "empty"])
        self.mark(f"all are killed, and {loser.name} gets an {disk} disk")
        servers = self.random.sample(self.cluster.servers, len(self.cluster.servers))
        for node in servers:
            node.send(signal.SIGSTOP)
        for node in servers:
            node.kill()
        loser.change_disk(disk)
        for node in servers:
            node.start(is_reboot=True)
            self.linger(0, 0.2)

    def kill_gateway(self, node=None, map=None):
        node = node or self.random.choice(self.cluster.gateways)
        self.mark(f"{node.name} is killed")
        node.kill()
        self.gateway_starts.setdefault(node.name, []).append(time.monotonic())
        node.start(map)

    def start_alone(self, node=None):
        """A new gateway beside a new server that is cut off knows nothing, and must be told nothing."""
        node, disk = node or self.victim(), self.random.choice(["own", "old", "empty"])
        self.cluster.cut(node)
        self.kill(node, disk)
        address = "127.0.0.1:7412"
        command = ["ip", "netns", "exec", node.netns, self.cluster.program, "gateway", "--map", "", "--listen", address]
        entry = {"name": "beside", "netns": node.netns, "memcached": address, "command": command}
        beside = Node(self.cluster.folder, entry)
        self.cluster.nodes.append(beside)
        beside.start()
        wait_for("it has loaded", lambda: "oncue_service" in node.fetch("/metrics"))
        wait_for("the gateway listens", lambda: ":1CF4 " in open(f"/proc/{beside.pid}/net/tcp").read())
        connection = Connection(beside)
        for number in range(KEYS_A_SECOND):
            if (outcome := connection.ask("get", list_key(0, number))[0]) != "closed":
                self.findings.append(("a server answered before it caught up", (node.name, disk, outcome)))
        beside.kill()
        self.cluster.filter()
        self.mark(f"{node.name} is healed")

    def rotate(self):
        self.mark("the secret is rotated")
        subprocess.run([self.cluster.program, "secret", "rotate", f"{self.cluster.folder}/secret"], check=True, capture_output=True)

    def kill_etcd(self):
        disk = self.random.choice(["own", "old", "empty"])
        if disk != "own":
            self.cluster.note_that_etcd_loses_its_disk()
        self.kill(self.cluster.etcd, disk)

    def disturb_move(self, mover):
        """Only the server that leaves or joins may lose its disk."""
        def is_moving():
            return re.search("moves from", self.cluster.oncue("cluster status")[1])

        give_up_at = time.monotonic() + 2
        while not is_moving() and time.monotonic() < give_up_at:
            pass
        for _ in range(self.random.randint(1, 3)):
            self.linger(0, 0.35)
            self.random.choice([
                lambda: self.kill(mover, "old"),
                lambda: self.kill(mover, "empty"),
                lambda: self.kill(self.victim(), "own"),
                lambda: self.kill_all(mover),
                self.pause,
                self.cut,
                self.terminate,
                self.kill_etcd,
            ])()
        self.cluster.settle()

    def move(self):
        node = self.victim()
        node.copy_disk()
        for verb in [f"drain {node.name}", f"add {node.name}={node.udp}"]:
            self.mark(verb)
            self.cluster.order(f"cluster {verb} --no-wait")
            self.disturb_move(node)
            self.kill(node, "old")
            self.cluster.settle()

    def repair(self):
        node, is_paused = self.victim(), self.random.random() < 0.4
        self.cluster.order("cluster repair --after-seconds 2")
        self.mark(f"{node.name} is {'paused' if is_paused else 'killed'} until it is given up")
        node.send(signal.SIGSTOP) if is_paused else node.kill()
        copied = rf"{node.name} .* gone +{self.random.choice(['0', '[0-9]'])} "
        wait_for("it is given up", lambda: re.search(copied, self.cluster.oncue("cluster status --timeout-ms 100")[1]))
        self.cluster.order("cluster repair")
        node.send(signal.SIGCONT) if is_paused else self.kill(node)
        self.disturb_move(node)

    def rewind_founders(self):
        self.forget_founders("old")

    def forget_founders(self, disk="empty"):
        """Shard 0 leaves its first three servers, which lose their disks and start while etcd is down."""
        founders = self.cluster.servers[:3]
        for node in founders:
            self.mark(f"drain {node.name}")
            self.cluster.order(f"cluster drain {node.name}")
        self.cluster.settle()
        self.mark(f"etcd is killed, and the drained servers start with {disk} disks")
        self.cluster.etcd.kill()
        for node in founders:
            node.restart(disk, is_reboot=True)
        self.kill_gateway(self.cluster.gateways[1])
        time.sleep(3)
        connection, keys = Connection(self.cluster.gateways[1]), [f"{time.time()}-{number}" for number in range(40)]
        connection.send([("set", key, b"saved") for key in keys])
        saved = [key for key in keys if connection.receive()[0] == "ok"]
        self.mark("etcd starts")
        self.cluster.etcd.start()
        time.sleep(3)
        connection = Connection(self.cluster.gateways[0])
        self.findings += [("a saved key was lost", key) for key in saved if not connection.insist("get", key)]
        for node in founders:
            self.cluster.order(f"cluster add {node.name}={node.udp}")

    def forget_replicas(self):
        """With etcd down, a server on an empty disk lacks the replicas that it was given since the first map."""
        node = self.victim()
        for verb in [f"drain {node.name}", f"add {node.name}={node.udp}"]:
            self.cluster.order(f"cluster {verb}")
        self.cluster.settle()
        self.cluster.etcd.kill()
        self.kill(node, "empty")
        time.sleep(3)
        is_whole, status = self.cluster.oncue("cluster status")
        if node.is_ready() and not is_whole:
            self.findings.append(("a server that lacks its replicas said that it was ready", f"{node.name}\n{status}"))
        self.cluster.etcd.start()
