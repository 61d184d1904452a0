# A write names its attempt

**The problem.** An abort ends a body while the program's own threads still have work from it. Any thread could write, so that work
counted in the retry. Five fixes in a row guessed which writes were old: a retry that only drained the threads, a patch of Python's
`ThreadPoolExecutor.submit`, dropped writes, and a copy of those for the task's own reads. Four known issues remained, one of them a
wrong answer with exit code 0.

No guess can be right. In two programs the first attempt starts a thread and is aborted, and in each later attempt that thread adds 1
to a row. In one it serves a queue, and the 1 must count. In the other it is going through the first attempt's items, and the 1 must
not. The library gets the same calls from the same threads.

| Option | Result |
|---|---|
| Refuse threads that an aborted attempt has started | Lost the writes of right programs (bugs/thread-of-an-aborted-attempt-writes-in-the-next.md). |
| Run the retry in vain, to drain the threads | Three runs of the phase in place of two. Wrong if the retry does not wait for the old work, and in `Job::for_each`. With `share` and four or five kills, three jobs of four ended with `Overlap`. |
| A new process after each abort | Built, in 30 lines. Twelve phases through four kills took 21 s for 19 s. But a weight that an earlier phase had loaded into memory fell back from 5 to 1, and a file got 6 lines for 4, both with exit code 0. It also loses every cache. |
| **Each change names its attempt** | Chosen. One more line in programs whose own threads write. |

**Choices within it.**

- The check is made twice: at the call, and under the loop's lock. A recovery ends the attempt in the same turn of the loop in which the
  worker accepts writes again. A release needed nothing new, since a checkout already knew the worker's attempt. Reads and hits are unchanged.
- `Phase` could not be the handle in C++. It lives on the stack, so an old thread's reference finds the retry's `Phase` at the same
  address. That is also why such a thread may not call `on`. In Python each attempt has its own object, so `phase.sum` needs no handle.
- A change that names no attempt also fails its phase or sync. Otherwise a program written for 0.1.0, which never looks at its futures,
  would lose the writes and exit with 0.
- A handle of a *committed* attempt throws `UsageError`. With `EpochAborted`, a program that takes its handle once, before its loop,
  would retry in vain.
- `recover` used to return at once if nothing was wrong. A program that caught an old handle's `EpochAborted` would then repeat its step
  on top of the first try. So after such a throw `recover` aborts the epoch itself.
- The threads of `Job::for_each` carry no single attempt, since an item may outlast an abort. An item that calls `on` no longer does.

**What is still assumed.** The body's own thread works for the running attempt. If a body resumes a generator or an event loop that holds an
aborted attempt's work, and that work writes without a handle, it counts.

**A wrong guess.** At first a thread that had called `Share::next` needed no handle either: bugs/thread-that-takes-an-item-does-old-work.md.
