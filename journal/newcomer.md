# A newcomer's trial of the manual

Is the manual enough to use oncue, and to understand its control loop? A model made this trial and wrote this page. No person took part.
It used the README, `docs/`, `deploy/`, the changelog, and the commands' help and errors. It read no source code, API documentation or journal entry.
Each step ran once, on loopback on a busy machine. The `oncue` command was a release build from before `fe7052e9`, so it was a little older than the manual.

## What was done

### A service and a caller

A crate outside the repository had two programs, made from the README's example and [Making calls](../docs/pages.md#making-a-call). Both compiled at the first try.
The caller sent pages of 20 calls to the other process, and all 60 answers of the three pages that it waited for were right.
With another secret every call timed out, and the caller's warning named the likely cause.

### A store that loses two disks

| step | result |
|---|---|
| Run `oncue up --servers 4`, and write 1,000 keys through a memcached gateway. | All were stored, and read back right. |
| Kill s0 and s1 with SIGKILL, and delete their folders. | 20 of the 40 shards stopped. Of 100 reads, 53 were right, 43 were `busy` and 4 timed out. |
| Run `oncue shard trust` without `--force`. | It declined, and said to start s0 or s1. |
| Start both with empty folders, by their commands in `cluster.json`. | The 20 shards stayed stopped, as documented. |
| Trust an empty replica, with `--force`. | It declined, and named the right server. |
| Trust the surviving replica of each stopped shard. | All 40 were ready. **All 1,000 keys came back**, with their values and flags, through both gateways. |
| Write 200 keys, take a backup, and write 50 more. | The backup had 1,200 keys. |
| Restore it into the same cluster. | It declined without `--replace`. With that, the 1,200 were right and the 50 were gone. |
| Restore it into a new cluster of three servers. | `--check` passed, and the 1,200 were right. |

No write was under way at the kill, so this does not show what `trust` loses under load.

## Where it stuck

No step blocked the trial, since the errors said what the manual had left out.

| page | the trouble | the mend |
|---|---|---|
| operating.md | "A shard has stopped" went straight to `trust`, which fails until a stand-in runs. Only store.md said so. Nor did it say which server to name, or that each shard needs a command. | It gives those steps. |
| store.md | It did not say whether `up` restarts a killed server, or how to start one again. | It says that `up` does not, and points to `cluster.json`. |
| services.md | It gave no default deadline, and did not say what `take` gives once `until` has run out. An experiment showed `Timeout`. | It says both. |
| server.toml | It said that a request past the limit is refused, while control.md has it wait at its sender. | It gives all three fates. |
| control.md | It used "announcement" without saying what that is. In names.md the word means something else. | It says what one holds. |
| control.md | An overload ends after 250 ms, yet the example takes all pages again within 10 ms. | It says that shedding can stop before the overload ends. |
| CHANGELOG.md | The row on single calls was there twice, in two wordings. | The older one is gone. |

These were left as they were:

- `trust` takes one shard, and the status says `--server NAME` without naming the best. So mending 20 shards took a script that parsed the status.
- The older command's `serve --help` disagreed with the manual twice. It had half of the cgroup's memory for a third, and said that callers need their servers' `--core-wait-max-ms`. A current build's help was not checked.
- services.md does not say how to change a call's deadline.
- After `trust`, the status shows term 4294967297, which looks like damage. The section on epochs does not explain it.

## The control loop, in the model's words

A server predicts when each request could start. If that is over 1 ms away, it drops the bytes and remembers the request, which waits at its sender.
The server asks for it again just before a core frees up. A costly read may go to a quicker replica instead. A request is `Busy` if it cannot meet its deadline, or is below the cutoff.

Waiting absorbs bursts. Shedding begins only once over 10 ms of work has missed its deadline, the queue has stood for 14 ms, and arrivals still exceed the measured capacity.
The server then publishes a cutoff, and callers refuse lower priorities themselves. The cutoff rises while too much arrives or the queue grows, and otherwise falls.
Shedding stops once it has fallen all the way. The overload ends when demand, including what was shed, has averaged under 90% of capacity for about 250 ms.

Pages are shed because a page needs all its calls. Refusing 1% of calls at random would spoil 95% of pages of 300 calls.
With one priority for each page, servers drop the same pages, and the rest are whole.

### What it could not work out

- The loss is "10 ms" of work. Is that the time of one core, or of all the service's cores?
- What counts as a queue that "stands", or "goes away"?
- Why is the example's queue as long as the timeout after 18 ms, when the default deadline is 20?
- Where does a level start, and what is the 0.3 in the share for?
- How is a cutoff "tested, after 2 s"? Only the page's last line mentions that.
- A deferred request's bytes are dropped. Does that mean only its prefix, and is a small request always sent whole at first?

The page was not changed for these, since the answers would have been guesses.

## A second trial: deploying and the runbooks

A model made this trial too, and no person took part. It used the README, `docs/`, `deploy/` and the commands' output, and read no source code.
The servers ran as an unprivileged user on loopback addresses of a busy machine, with etcd 3.4.23, its authentication on, and timeouts of 2 s. The `oncue` command was a little older than the manual.
A reboot or a power cut was SIGKILL or SIGTERM with the proof deleted from the tmpfs, so no unflushed write was dropped.

| step | result |
|---|---|
| Build the first service and its page of two rounds. | The code compiled as printed, and gave the printed output. |
| Deploy three servers, move the map to etcd, and start a gateway. Under `verify`, restart each server, grow to five, set five copies, reboot one, and lose one for good. | 24,655 writes and 49,226 reads, of which none failed. Every promise was kept. |
| Under `verify`, cut the power of five servers and etcd, leave one server off, and drain it. | Every shard waited until the drain, as documented. Every promise was kept. |
| Back up and restore, by file and by pipe. Put back copies of the data folders. | All 300 keys were right each time. |
| Stage a pair without a lease, two servers that wait for the third, an emptied etcd, two lost disks, a dead server among three, and full memory. | Each runbook worked, and all 300 keys were right afterwards. |

It did not try systemd, TLS, a split network, a slow or full disk, a wrong clock or an overload.

### What stopped or misled it, and is mended

- Once etcd's authentication is on, as the manual asks, every later `etcdctl` command fails with "user name is empty". No page said to log in.
- `use-etcd` refused a password file of mode 644. The rule came a section after the command.
- `last.toml` has a `version` line for the map and dozens of others, and the manual said only to take the highest `version`.
- "A pair has no lease" said to drain the recorders "whether or not they are dead", with no `--map`. It did not say that this moves their replicas and writes off a silent one. With two of four servers down, half of the shards stayed stopped.
- The replica status "only etcd can tell" was in no table, and the states `gone` and `drained` were not explained in fleet.md.
- `cluster status` succeeds while etcd is down or empty, and while memory is full. The runbooks did not say what to read instead.
- deploy.md did not say that `doctor` fails on an ordinary machine, where `found` is run, or when etcd and a gateway come in.
- The example of a piped restore fails on the cluster that it has just backed up, since the cache has keys.
- The term of over four billion after a forced recovery, which the first trial met, was still unexplained.

### Faults of the product, since mended

| fault | the mend |
|---|---|
| The line `warrants:` went from "from recorders" back to "not from recorders alone" with no command. | The servers' rule changed too, and not only the line. [Its page](bugs/repair-takes-four-servers-down-to-three.md#a-second-way-in) has the cause. |
| At the memory limit, `oncue set` said "busy … check that the servers are up", and `cluster status` named no problem. | `set` names the limit. The status gives the problems of replicas that are ready, where it gave only those of the others. |
| `oncue top` named a gateway by a cut-off UDP address, such as `127.0.0.1:38`. | A process without a name is listed under the address at which it is watched, and the column grows to fit. |
| Before the bootstrap or after a power cut, `cluster status` printed the same long sentence for every shard, which pushed its advice off the screen. | A cache's shards that have the same trouble share a line. |
