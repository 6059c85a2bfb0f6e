# Why 64 machines did worse than 4

## The question

[An earlier run](separate-machines.md) had the same 64 machines as sixteen clusters of 4 and as one of 64, at 7,500 calls a second each. Goodput at 64 was 89.6% of that at 4, and 42% of pages were whole.
We guessed at the builders' tunnels. One machine cannot say, since it has no tunnel, and its round trip is a hundredth as long. So:

1. Where do the late calls wait: in a builder's tunnel, in a server's, or in oncue?
2. Does bare UDP, with the same pages and no protocol, lose as much from 4 to 64?
3. Does today's code keep 95%, with the defaults but for the deadline?
4. When a quarter of the machines lose power under that load, is every answer right, and every saved write still there?

## The plan

`lab/fleet/machines.py` runs oncue and bare UDP in turn. Meanwhile every machine pings the servers, so a queue in a builder's tunnel shows in that builder's pings and not in the servers'.
Four servers and one builder come first, to find what one tunnel carries. Only the comparison itself needs all 64 servers and their 16 builders.
