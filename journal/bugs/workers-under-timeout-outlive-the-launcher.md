# Workers under `timeout` outlived their launcher

**How it showed.** A script started the program under `timeout`. After SIGTERM the launcher exited, but the workers
went on committing, and `--resume` found their folders in use.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The launcher signals the script's process group, which `timeout` and `setsid` leave.

**Fix.** From its join on, a worker has a thread that waits for the launcher's end of descriptor 3 to close, and
then kills the process. That happens when the script ends, and when the launcher dies.

**Test.** `tests/python/test_exit_codes.py`: `test_workers_in_another_process_group_end_with_their_launcher`.

**Cost.** One sleeping thread and one descriptor in each worker. Such a worker gets SIGKILL, and no SIGTERM first.

**Independent check.** A Python program that was still importing when its launcher was stopped found the pipe closed, took that for having no launcher,
and ran the whole job. It now ends at its join (`test_a_worker_that_joins_after_its_launcher_has_ended_does_not_run`).
