# A callback that an old task scheduled after the abort wrote in the retry

**Found by** an independent check of the clients.

**How it showed.** A program made a new task for each epoch. After a kill, an old task woke and scheduled a callback, whose addition was committed.

**Cause.** Two records said whose work something was: a list for tasks, and an attempt in the context for callbacks. A callback copies its task's context, not its place in the list.

**Fix.** One record, in python/epocharray/_tasks.py. No context holds an attempt. An abort marks the contexts of all pending work, and asyncio hands the mark on.
The list of tasks, the task factory and the search for who awaits whom are gone.

**Test.** `later_callbacks_of_an_old_task` in tests/python/half_done.py.

**Cost.** A sync in a task walks the loop's tasks. The contexts of callbacks, and the main task, still show only in private attributes of asyncio.
A task that is given the very context of an old one, through `context=`, is old too.

**Rejected.** A variable that the body sets, with a refusal of all work that names no attempt. It is simpler, but a `sync` in a task can't set its parent's
context, and a Runner copies its own only once. So programs that leave no old work at all would stop after a loss, though 0.2.0 allows them.
