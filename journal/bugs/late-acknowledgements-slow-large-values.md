# Late acknowledgements made clients send large values slowly

**How it showed.** While every server was down, a gateway took 147 ms to refuse a lone `set` of 232 KB. On crowded CPUs, lone writes of 240 to 835 KB took 62 to 118 ms.

**Who found it.** A later audit, with its `disk` profile at seed 394133.

**Cause.** The value was still in the client's kernel, with the gateway's window wide open. The gateway's kernel keeps an acknowledgement for up to 40 ms, for the reply to carry. When replies were slow,
a client with BBR took that for a path of 1 to 10 MB a second, and paced its next value so. Among 16 clients of servers that kept freezing, values took up to 137 ms to arrive with BBR, and 8 with Reno.

**Fix.** The gateway acknowledges at once what it has read, from 8 KiB. What it leaves unread it cannot, so it also sets the kernel's longest delay to the least that it may, which is 2 to 20 ms.
In the same trial, values then took up to 17 ms, on a crowded machine. Linux before 6.15 lacks that second setting, and without it the `set` of 232 KB, which follows a pipeline that was held up, took 73 ms.

**Test.** `a_large_value_is_acknowledged_before_its_reply`.

**Cost.** A system call and an acknowledgement for each large request, and an acknowledgement for each whose reply is slow. It was not measured.
