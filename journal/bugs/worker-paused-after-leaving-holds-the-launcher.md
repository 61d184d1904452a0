# A worker that was paused after the last barrier held its launcher, without a word

**How it showed.** A worker was stopped by a signal between `leave` and its exit. Its launcher waited for ever and logged nothing, and a science command never printed its result.
`tests/outside/tools/test_storms.py` met it now and then, when a pause fell at a job's end.

**Cause.** A program that has left may take any time, say to plot, and sends no more heartbeats. So the launcher spared it when it stopped the stragglers, and never looked again.

**Fix.** From the time at which stragglers are stopped, the launcher says which program it waits for, and looks in `/proc` at each worker and its descendants. It sends SIGCONT to any that a signal has stopped, with a warning.
Nothing is killed: that would lose the program's last output, and no other worker can take over. So exit code 0 means what it did. A process that a debugger holds is left alone.
A frozen cgroup or a hung disk looks like work, and is waited for, now with that line in the log.

A host on which every worker was paused before the job's end had the same wait, since none told its launcher of that end. While all of its workers are silent, a launcher now asks the other hosts each second,
and continues its workers once those say that the job is over. If it misses them, because it was paused or cut off itself, it still waits until somebody continues a worker.

**Test.** `test_a_host_whose_only_worker_is_paused_ends_with_the_job` and `test_a_worker_that_is_paused_after_leaving_is_continued_and_a_slow_one_is_awaited` in `tests/python/test_exit_codes.py`, also under wrappers. `test_storms.py` is unchanged.

**Cost.** A program that has left can't be kept paused for more than 2 s and two failure timeouts, unless its launcher is paused too, as by `scontrol suspend`. One that works for longer than that adds a line to the log.

**Found by** an independent check of the operator's tools.

**Independent check.** Its tests fail without it. The one with three hosts passed five times on two cores. One of three hosts also ended by itself with two paused workers, with one paused and one killed,
and with two paused while the job failed elsewhere. Its exit code was the job's each time.
