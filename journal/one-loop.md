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
- **In C++** `next` returns an optional that notes if an exception unwinds it. A range with one `begin` would have broken every right program.
  A request from another line is a second loop, unless the last item is still held, as in a `for` statement.
- **In C and Fortran** there are no exceptions to hide. A body that calls `ea_next` again has said that its item is done.

Each refusal also fails the phase, since the code that hid the first exception may well hide this one.

**What can't be seen.** `list(share)`, `itertools.batched` and a pool's `map` ask for items ahead of the work on them. If the program then
swallows an exception of that work, the library has had exactly the calls of a right program whose items are quick. To refuse all such
consumers takes the bytecode again. An exception that is not swallowed fails the phase as any other.

A program that swallows an exception and asks again from the same place, through the same iterator, has caught it inside its loop. That is
how a program skips an item on purpose, and it commits.

## A call that ends each item

[unmerged/end-of-an-item.patch](unmerged/end-of-an-item.patch) was merged for twenty minutes, against a loop that is left and entered again. In C++ a share became a range that begins once, and `next` went.
C and Fortran had to call `ea_item_done`. Python refused any wrapper that the loop's own statement had not made, and so also `bar = tqdm(share)`, `next(items)` in a `while`, and a generator that calls `phase.share`.
That broke every program of 0.3.0 with a share in the first three languages, and still missed `for item in (kept := kept or enumerate(share))`.
The rule is that an item is done when its loop asks for the next, and those programs keep to it. So it was taken back.
