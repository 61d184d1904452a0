# After `job.fail`, a Python job waited for ever for a thread that polls

**How it showed.** Every worker called `job.fail` while a thread that was no daemon looked for work again and again. No worker exited, and the job kept its hosts.

**Cause.** The launcher stopped a job only once some worker had exited. The package ended a process by itself only if `/proc` showed that nothing could wake its threads.

**Fix.** The launcher fails the job 5 s after a worker has reported a failure and stayed, and kills the workers 5 s later. An uncaught exception is reported at once. That replaces the
package's own timer.

**Test.** `test_a_job_ends_though_a_thread_waits_for_ever_after_the_main_one` in tests/python/test_python.py.

**Cost.** A program has 10 s for its work after `job.fail`, where it had no limit if all workers called that.

**Found by** an independent check.

**Independent check.** The fix had also removed the reading of `/proc`, as a guess. A job then hung after a plain `sys.exit` beside a thread that nothing could wake, and the test of that
had been changed to use `with job:`. Nothing else can tell such a thread from one that still writes an output, and in any doubt that reading ends nothing. So it is back, with its two tests.
