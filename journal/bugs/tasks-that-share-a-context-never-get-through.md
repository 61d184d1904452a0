# Tasks that shared a context never got through

**Found by** an independent check of recent fixes to the clients.

**How it showed.** A phase gave all its tasks one `context=`. After one loss, every retry was aborted.

**Cause.** An abort marks the contexts of pending tasks, so the retry's tasks passed for old work.

**Fix.** After an abort, the loop wraps the coroutine of a task that new work puts into a marked context. The wrapper lifts the mark for each step, so what the task makes is new too. Tasks that old work makes stay old.

**Test.** `tasks_that_share_a_context` in tests/python/half_done.py.

**Not chosen.** To give the new task a copy of the context would hide its changes of variables from the others.
