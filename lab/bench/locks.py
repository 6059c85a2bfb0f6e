#!/usr/bin/env python3
"""Trial: locks.py PAGES ARGS... says who spins in the kernel, in µs a page, and how often the shaper has no tokens."""
import collections, os, re, subprocess, sys, time
run = subprocess.Popen([os.environ.get('ONCUE', 'target/release/oncue'), 'bench', *sys.argv[2:], '--seconds', '4'], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
def sent():
    kids = subprocess.run(['pgrep', '-P', str(run.pid)], capture_output=True, text=True).stdout.split()
    try: return int(kids[-1]) * (int([l for l in open(f'/proc/{kids[-1]}/net/dev') if 'eth0' in l][0].split()[9]) in range(250_000_000, 900_000_000) and os.readlink(f'/proc/{kids[-1]}/ns/net') != os.readlink('/proc/self/ns/net'))
    except Exception: return 0
while not (kid := sent()):
    assert run.poll() is None; time.sleep(0.1)
sh = lambda c: subprocess.run(c, shell=True, capture_output=True, text=True).stdout
sh(f'perf record -q -g -e cpu-clock -c 1000000 -o /tmp/path.perf -p {kid} -- sleep 2')
tc = sh(f'nsenter -t {kid} -n tc -s qdisc show dev eth0')
run.communicate()
spin, send, part = collections.Counter(), collections.Counter(), collections.Counter()
for sample in sh('perf script -i /tmp/path.perf -F ip,sym --no-inline; rm /tmp/path.perf').split('\n\n'):
    stack = [l.split()[1].strip('_')[:19] for l in sample.splitlines() if len(l.split()) > 1]
    if not stack: continue
    if 'spin_lock' in stack[0] and 'queued' in stack[0]: spin['<'.join([f for f in stack if 'spin_lock' not in f][:2])] += 1
    elif any('sys_send' in f for f in stack): send[stack[0][:14]] += 1
    for f in 'sys_send', 'dev_queue_xmit', 'qdisc_run', 'hrtimer_start', 'net_rx_action', 'net_tx_action', 'apic_time': part[f] += any(f in g for g in stack)
show = lambda c, n: ' '.join(f'{k}={v * 500 / float(sys.argv[1]):.0f}' for k, v in c.most_common(n))
print(*re.findall(r'\d+ pkt|overlimits \d+', tc), 'SPIN', show(spin, 5), 'UNDER', show(part, 9), 'SELF', show(send, 8))
