# A generator that made the steps failed the job at the first loss

**How it showed.** `for _ in steps(): job.sync()` ran well until a worker was lost, and then failed.

**Cause.** The generator was suspended during `recover`, so it could not be told from an aborted attempt's work.

**Fix.** A generator, a coroutine or an event loop's callback always needs a handle, also before any fault
([attempts.md](../attempts.md#work-that-can-be-suspended)). So the program is refused at its first write.

**Test.** `suspended_work_between_syncs` in tests/python/half_done.py. `a_generator_that_makes_the_steps` follows the
message's advice.
