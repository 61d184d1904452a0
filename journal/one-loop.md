# A share feeds one loop

**The problem.** A phase must not commit if an item of a share was begun and not finished. But the library sees only requests for items.
Release 0.3.0 let any number of loops and threads ask. In Python it read the callers' bytecode to guess whether a loop had ended well, was a
batch, or had met a `break` or an exception. Four known bugs committed without an item, and `zip(share, share)` dropped one. In C and C++
nothing could be guessed at all.

| Option | Result |
|---|---|
| Read more of the bytecode | A wrapper such as `enumerate` hides the loop, and bytecode changes with each Python. |
| Allow only a plain `for` statement | A prototype of 20 lines ended the Python bugs. It still reads bytecode, and refuses `enumerate` and progress bars. |
| `finish(item)` for each item | Not built. Every program would change, and most would call it in a `finally`. |
| One iterator for each share | A prototype refused three of the bugs. Two loops over `iter(share)`, or over one `enumerate`, got past it. |
| **One loop, on the body's thread** | Chosen. Several threads use `for_each`, where an item ends when its callback returns. |

With one loop, a request says that the previous item is done. A loop that ends early makes no further request, and the work queue sees that.
So all that is left is to refuse a second loop.

- **In every language** only the body's thread may ask. The first thread that asks would not do: a pool runs many tasks on one thread.
- **In Python** each `iter` gives a new iterator, and the first to ask owns the share. Loops that share a wrapper are told apart by the call
  and the line that they ask from. A program may call `iter` any number of times before, as some versions of Python do for a generator expression.
- **A wrapper hides a second entry.** `for` calls `iter` on the `enumerate`, and never on the share. So a wrapper in a variable, whose loop was left
  and entered again, gave exactly the calls of one loop. Now the statement that asks must itself have made the share or its iterator: the same call,
  and that line or a later one, since a statement may have several. Entering it again then makes a second iterator or a second share, and both are refused.
  That also refuses harmless programs, at their first item: `next(items)` in a `while`, a generator that calls `phase.share` itself, and `bar = tqdm(share)`.
- **In C++** a share is a range: `begin` works once, and `++` says that the item is done. At first `next` stayed, so as to break no program,
  and returned an optional that noted its line and any unwinding. That missed a `break` in a loop that was entered again. An old program now fails to compile.
- **In C and Fortran** nothing shows how a loop ended, so `ea_item_done` says it. There is no `finally` in which to misplace it. An old program fails at its second `ea_next`, with that advice.

Each refusal also fails the phase, since the code that hid the first exception may well hide this one.

**What can't be seen.** `list(share)`, `itertools.batched` and a pool's `map` ask for items ahead of the work on them. If the program then
swallows an exception of that work, the library has had exactly the calls of a right program whose items are quick. To refuse all such
consumers takes the bytecode again. An exception that is not swallowed fails the phase as any other.

A program that swallows an exception and asks again from the same place, through the same iterator, has caught it inside its loop. That is
how a program skips an item on purpose, and it commits.
So does a Python statement that keeps its own wrapper, as in
`for item in (kept := kept or enumerate(share))`, which stays a known bug. Whether the wrapper outlives its loop would not tell: a generator that has
ended lets go of the share, also if it is kept. Tracing the asking call would, but slows all of that thread's code, and takes the debugger's hook.
