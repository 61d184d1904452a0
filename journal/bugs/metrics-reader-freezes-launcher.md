# One reader of --metrics froze the launcher, and with it the job

**How it showed.** Another user kept sending requests on one connection. The launcher no longer read its workers' pipes, and ignored SIGTERM. The job
made no commit for 27 of 30 s.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The metrics were served on the launcher's loop, by a coroutine that gave way only when its socket would block.

**Fix.** A port without TLS serves its clients on its own thread, since none of them is ever proven. So not even thousands of readers take
anything from the launcher's loop. `Socket::read_some` always gives other sockets a turn, so one reader can't shut out the others.

**Test.** `GuardedPortTest.AReaderWithoutTheSecretTakesNothingOfTheLoop` in `https_test`.

**Cost.** One more thread in a launcher with `--metrics`.

**Independent check.** Twelve threads sent endless requests, headers and TLS records to the metrics of two hosts for 20 s. The job kept committing,
and SIGTERM ended a launcher in 0.2 s.
