"""`oncue up --shaped --etcd`, and what an operator or an accident can do to it from outside."""

import ctypes, glob, json, os, re, shutil, signal, socket, subprocess, time, tomllib

CLONE_NEWNET = 0x40000000
SETTLE_SECONDS = 40
# "About ten seconds": a steward looks that often, at the first of its rounds, which are up to 2 s apart.
MEND_SECONDS = 12


def connect(netns, address):
    """A socket keeps the namespace that it was made in."""
    setns = ctypes.CDLL(None).setns
    with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/{netns}") as there:
        assert setns(there.fileno(), CLONE_NEWNET) == 0
        stream = socket.socket()
        assert setns(home.fileno(), CLONE_NEWNET) == 0
    host, port = address.rsplit(":", 1)
    stream.settimeout(10)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.connect((host, int(port)))
    return stream


def wait_for(what, test, seconds=SETTLE_SECONDS):
    give_up_at = time.monotonic() + seconds
    while not test():
        if time.monotonic() > give_up_at:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(0.02)


def is_gone(pid):
    try:
        return os.listdir(f"/proc/{pid}/task") == [str(pid)] and ") Z" in open(f"/proc/{pid}/stat").read()
    except OSError:
        return True


def memory_folder(folder):
    return f"/dev/shm/{os.path.basename(folder)}"


class Node:
    """Every start is given the cluster's first map, as on a machine whose /etc is read-only."""

    def __init__(self, folder, entry, flags=()):
        self.__dict__.update(entry)
        self.first_map, self.map = f"{folder}/first.toml", f"{folder}/{self.name}.toml"
        self.log, self.child = f"{folder}/{self.name}.log", None
        command = [word.replace("level=warn", "level=info") for word in self.command]
        if "--map" in command:
            command[command.index("--map") + 1] = self.map
            command += ["--secret-file", f"{folder}/secret"]
        self.memory, self.starts = f"{memory_folder(folder)}/{self.name}", 0
        self.command = command + list(flags) + ["--memory-dir", self.memory] * ("serve" in command)

    def start(self, map=None, is_reboot=None):
        """A reboot loses the server's proof of its disk. Unless the fault says which, it is every other start."""
        self.starts += 1
        if self.starts % 2 if is_reboot is None else is_reboot:
            shutil.rmtree(self.memory, ignore_errors=True)
        os.makedirs(self.memory, exist_ok=True)
        shutil.copy(map or self.first_map, self.map)
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log)
        self.pid = self.child.pid

    def send(self, number):
        os.kill(self.pid, number)

    def kill(self, number=signal.SIGKILL):
        if self.pid:
            self.send(number)
            wait_for(f"{self.name} ends", lambda: is_gone(self.pid))
            self.child and self.child.wait()
        self.pid = self.child = None

    def fetch(self, path):
        try:
            with connect(self.netns, self.http) as stream:
                stream.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
                return stream.makefile().read()
        except OSError:
            return ""

    def is_ready(self):
        return self.fetch("/ready").startswith("HTTP/1.0 200")

    def copy_disk(self):
        shutil.rmtree(f"{self.data_dir}.old", ignore_errors=True)
        self.send(signal.SIGSTOP)
        time.sleep(0.05)
        subprocess.run(["cp", "-a", self.data_dir, f"{self.data_dir}.old"], check=True)
        self.send(signal.SIGCONT)

    def change_disk(self, disk):
        if disk != "own" and os.path.exists(self.data_dir):
            shutil.rmtree(self.data_dir)
        if disk == "old":
            subprocess.run(["cp", "-a", f"{self.data_dir}.old", self.data_dir], check=True)

    def restart(self, disk="own", away_seconds=0, is_reboot=None):
        self.kill()
        self.change_disk(disk)
        time.sleep(away_seconds)
        self.start(is_reboot=is_reboot)


class Cluster:
    def __init__(self, program, folder):
        self.program, self.folder, self.nodes, self.up = program, folder, [], None
        self.etcds_loss, self.expects_damage = None, False

    def start(self, server_count, flags_of):
        folder = self.folder
        command = f"{self.program} up --shaped --etcd --servers {server_count} --dir {folder}"
        with open(f"{folder}/up.log", "w") as log:
            self.up = subprocess.Popen(command.split(), stdout=subprocess.PIPE, stderr=log, text=True)
        assert "ready\n" in self.up.stdout, f"see {folder}/up.log"
        shutil.copy(f"{folder}/map.toml", f"{folder}/first.toml")
        file = json.load(open(f"{folder}/cluster.json"))
        self.servers = [Node(folder, entry, flags_of(entry["name"])) for entry in file["servers"]]
        self.gateways = [Node(folder, entry, flags_of(entry["name"])) for entry in file["gateways"]]
        self.etcd = Node(folder, {**file["etcd"], "name": "coordinator", "data_dir": f"{folder}/etcd"})
        self.nodes = self.servers + self.gateways + [self.etcd]
        self.switch, self.ports = self.find_switch()
        for node in self.servers + self.gateways:
            node.restart()
        self.settle()

    def find_switch(self):
        stem = self.servers[0].netns.rsplit("-", 1)[0] + "-"
        for name in filter(lambda name: name.startswith(stem), os.listdir("/run/netns")):
            links = json.loads(subprocess.check_output(["ip", "-n", name, "-j", "link"]))
            if ports := [link["ifname"] for link in links if link.get("master")]:
                return name, ports
        raise LookupError("no switch; run this as root")

    def filter(self, *rules):
        """At the switch, since the direct path goes round a node's own firewall."""
        hook = f"type filter hook ingress devices = {{ {', '.join(self.ports)} }} priority 0"
        script = "flush ruleset\ntable netdev box {\nchain entry {\n" + "\n".join([hook, *rules]) + "\n}\n}\n"
        subprocess.run(["ip", "netns", "exec", self.switch, "nft", "-f", "-"], input=script, text=True, check=True)

    def cut(self, node, ends=("saddr", "daddr")):
        address = getattr(node, "http", None) or node.memcached
        self.filter(*[f"ip {end} {address.split(':')[0]} drop" for end in ends])

    def command(self, words, map=None):
        command = ["ip", "netns", "exec", self.gateways[0].netns, self.program, *words.split()]
        return command + ["--map", map or f"{self.folder}/map.toml"]

    def oncue(self, words, map=None):
        done = subprocess.run(self.command(words, map), capture_output=True, text=True)
        return done.returncode == 0, done.stdout + done.stderr

    def order(self, words):
        wait_for(f"`oncue {words}` works", lambda: self.oncue(words)[0])

    def settle(self):
        def is_settled():
            is_whole, text = self.oncue("cluster status")
            is_moving = re.search("moves from|filling|draining|gone", text)
            return is_whole and not is_moving and all(it.is_ready() for it in self.servers if it.pid)

        if self.etcds_loss:
            self.await_mended_etcd(*self.etcds_loss)
            self.etcds_loss = None
        wait_for("every shard has three ready replicas", is_settled)

    def latest_map(self):
        copies = [open(path).read() for path in glob.glob(f"{self.folder}/s?/last.toml")]
        return max(copies, key=lambda text: tomllib.loads(text)["version"])

    def note_that_etcd_loses_its_disk(self):
        self.etcds_loss = tomllib.loads(self.latest_map()), {it: it.pid for it in self.servers if it.pid}

    def await_mended_etcd(self, lost, pids):
        """Only a steward that has run since before the loss can mend it. If none has restarted, one must."""
        def is_mended():
            get = f"ip netns exec {self.gateways[0].netns} etcdctl --endpoints {self.etcd.url} get --print-value-only"
            stored = subprocess.run([*get.split(), lost["etcd"]["key"]], capture_output=True).stdout
            return json.loads(stored.partition(b"\n")[0] or "{}").get("version", 0) >= lost["version"]

        try:
            wait_for("a steward mends etcd", is_mended, MEND_SECONDS)
        except TimeoutError:
            if all(node.pid == pid for node, pid in pids.items()):
                raise
            self.give_etcd_the_map()

    def give_etcd_the_map(self):
        """What docs/etcd.md asks for if etcd has lost the map, and the stewards have restarted too."""
        print("the operator gives etcd the latest map", flush=True)
        with open(f"{self.folder}/map.toml", "w") as file:
            file.write(self.latest_map())
        self.order(f"cluster use-etcd --insecure {self.etcd.url}")

    def accidents(self):
        ended = [it for it in self.nodes if it.child and it.child.poll() is not None]
        logs = [open(it.log).read() for it in self.nodes if os.path.exists(it.log)]
        signs = "panicked|^error" + r"|damaged \(" * (not self.expects_damage)
        lines = [line for log in logs for line in log.splitlines() if re.search(signs, line)]
        return [f"{it.name} ended by itself" for it in ended] + lines

    def stop(self):
        for node in self.nodes:
            if node.child and node.child.poll() is None:
                node.kill()
        if self.up:
            self.up.terminate()
            self.up.wait()
        shutil.rmtree(memory_folder(self.folder), ignore_errors=True)
