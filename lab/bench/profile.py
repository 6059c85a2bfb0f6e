#!/usr/bin/env python3
"""Trial: profile.py PAGES ARGS... runs a bench, and prints its last builder's µs a page by symbol. `profile.py` prints more."""
import collections, os, re, subprocess, sys, time
if not sys.argv[1:]:
    text = open('/tmp/path-profile').read(); print(text[:1280]); open('/tmp/path-profile', 'w').write(text[1280:]); sys.exit()
run = subprocess.Popen([os.environ.get('ONCUE', 'target/release/oncue'), 'bench', *sys.argv[2:], '--seconds', '4'], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
def sent():
    kids = subprocess.run(['pgrep', '-P', str(run.pid)], capture_output=True, text=True).stdout.split()
    try: return int(kids[-1]) * (int([l for l in open(f'/proc/{kids[-1]}/net/dev') if 'eth0' in l][0].split()[9]) in range(250_000_000, 900_000_000) and os.readlink(f'/proc/{kids[-1]}/ns/net') != os.readlink('/proc/self/ns/net'))
    except Exception: return 0
while not (kid := sent()):
    assert run.poll() is None; time.sleep(0.1)
subprocess.run(f'perf record -q -e cpu-clock -c 250000 -o /tmp/path.perf -p {kid} -- sleep 2.5', shell=True)
out = run.communicate()[0]
by = collections.Counter()
for line in subprocess.run('perf report -i /tmp/path.perf --sort sym -n --stdio; rm /tmp/path.perf', shell=True, capture_output=True, text=True).stdout.splitlines():
    if m := re.match(r'\s*\S+%\s+(\d+)\s+\[(.)\] (.*?)[\s-]*$', line):
        words = re.findall(r'\w+', m[3].replace('{{closure}}', '').split('@')[0]) or ['plt']
        by[m[2], m[3], words[-1].strip('_').replace('_', '')[:13]] += int(m[1]) * 100 / float(sys.argv[1])
part = lambda k, n: f'[{k}{sum(v for s, v in by.items() if s[0] == k):.0f}] ' + ' '.join([f'{s[2]}{v:.0f}' for s, v in by.most_common() if s[0] == k][:n])
text = ' '.join(re.findall(r'calls within 2 ms +(\S+)', out) + re.findall(r'(\S+) busy', out) + [part('.', 115), part('k', 70)])
print(text[:1280]); open('/tmp/path-profile', 'w').write(text[1280:])
