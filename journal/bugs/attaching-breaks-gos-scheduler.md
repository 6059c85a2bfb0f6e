# Attaching breaks Go's scheduler

**How it showed.** A Go 1.26 service on the C library crashed in 14 runs of 15 when it collected garbage beside a busy goroutine. On another machine it did not crash in five runs each of Go 1.19 and 1.26, but every collection waited for that goroutine to finish.

**Who found it.** A model that built an application as a new user would.

**Cause.** Go preempts goroutines with `SIGURG`, and each worker replaced that signal's handler with oncue's. The new handler also lacked `SA_ONSTACK`, so it ran on a goroutine's small stack, which explains the crashes.

**Fix.** The handler is installed once. It keeps the previous handler's mask and `SA_ONSTACK`, and calls that handler for every signal, since the kernel merges signals that are pending together.
On a thread that is no worker it reads only a flag. The first use of a worker's thread-local state allocates, which could deadlock a thread that was interrupted in `malloc`.

| other option | why not |
|---|---|
| Only add `SA_ONSTACK` | The finder tried it. Nothing crashed, but collections took over a second. |
| Always add `SA_ONSTACK` | Rust's alternate stacks are sized only for reporting an overflow. Not tried. |
| A real-time signal | Those queue, and when a user's queue is full the kernel sends `SIGIO`, which kills the process. Not tried. |
| Another ordinary signal | It would break a program that uses that one. Not tried. |

These are the finder's program's own readings, with Go 1.19, five runs of each library in turn, on a heavily loaded machine. They show only the order of magnitude.

| | one collection |
|---|---|
| before attaching | 3 to 50 ms |
| attached, `67ca83f` | 1,300 to 3,200 ms |
| attached, with the fix | 1 to 37 ms |

**Test.** `a_service_in_go_collects_its_garbage_and_gives_back_a_hung_handlers_core`. Its collections run beside a goroutine that never yields, so with the library of `67ca83f` they never end.

**Cost.** Nothing on a call's path. A program's own handler also hears each time that the host takes a core back. A collection waits for the next turn of any handler that the host has paused.
If the library is loaded with `dlopen`, glibc may still allocate when a thread first reads the flag.
