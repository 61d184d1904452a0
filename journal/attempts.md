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

**A wrong guess.** At first a thread that had called `Share::next` needed no handle either: bugs/thread-that-takes-an-item-does-old-work.md.

## Work that can be suspended

**The problem.** The body's own thread works for the running attempt. But a retry may resume a generator or an event loop that holds an
aborted attempt's work. Release 0.3.0 guessed in Python which of that work was old. At each abort it searched the garbage collector's
objects for generators, tasks and callbacks, marked their contexts, and patched two methods of each event loop. That took 410 lines, and
still left a wrong answer: a thread that an old thread had started. It also refused some programs only after a fault, when a long run
was already under way.

| Option | Result |
|---|---|
| Mend the guess again | Each mend had brought the next bug: see the entries on old tasks in bugs/. It rests on private parts of asyncio. |
| Trust the frames that have called `sync` or `recover` | Not built. It is safe, but if another task recovers, the first is refused only after a fault. |
| **Such work always needs a handle** | Chosen. 80 lines, and a program's first run shows whether it obeys. |

A change without a handle walks up its stack, as far as the running body, item or recipe. It is refused if it meets a generator, a
coroutine or an event loop. So a coroutine may still run phases, whose bodies are plain functions.

- `job.on` is refused there too, or old work could fetch a new handle. `phase.on` is not: each attempt has its own `Phase`.
- Drops and resizes between phases or in the setup are free. The library repeats those itself, and a context manager that drops its
  scratch array is common.
- A notebook's cells are tasks, so at a prompt the rule holds only inside phases, and only once an attempt has been aborted.
- A greenlet within a body counts as such work, since its stack does not reach the body.

**What can't be seen.** A C++ coroutine leaves no trace on the stack that a library could read. A retry that resumes an old one is, to the
library, a retry that calls a function. The same holds in any language for a list of plain functions that an aborted attempt has filled,
and the retry calls. Both break the rule that a body carries nothing from one attempt to the next. With a handle, both are safe.
