# Work that could be suspended was refused only after a fault, or not at all

**How it showed.** A retry that resumed an old Python generator failed a job that had passed all of its tests. A thread that
an old thread had started could write for the retry through an event loop, and that write counted twice.

**Cause.** The package guessed at each abort which work was old, and a thread that began later looked new.

**Fix.** A generator, a coroutine or an event loop's callback always needs a handle, also before any fault
([attempts.md](../attempts.md#work-that-can-be-suspended)).

**Test.** `suspended_work_needs_a_handle` and `suspended_work_of_an_aborted_attempt` in tests/python/half_done.py.

**Cost.** Such work needs `phase.on(x)`. A C++ coroutine can't be seen, and is a stated limit.
