# `status` showed the success of an earlier job

**How it showed.** Every launcher of a job failed, and `status --dir` said `succeeded`, with `exit_code` 0. That happened on a shared disk once a host of an earlier job was no longer listed, and when a launcher was refused early, as for a port that was taken or a lost ledger.

**Found by** an independent check of the operator's tools.

**Cause.** `status` read every host's file, of whatever job, and preferred one that told of a success. And a launcher first wrote its file once it had made its Supervisor.

**Fix.** `status` leaves out a file whose launcher had ended before another began. It goes by the files' times, so the hosts' clocks need not agree. A launcher that has locked its folder and then fails notes that in the file.

**Test.** `test_status_does_not_show_the_success_of_a_host_that_the_latest_job_lacks` and `test_status_shows_a_start_that_was_refused` in `tests/cluster/test_watching.py`.

**Cost.** Such a refused start now replaces the history of the job before, as any other start does. A start that is refused before it has locked the folder still leaves no trace there.

**Independent check.** On a disk that three hosts shared, `status` was right after three short jobs in a row, under a running job, after a second start on a locked folder, after a success without a crashed host, and after a failure.
It goes by the latest launch, with two side effects. A crashed host's workers leave the list once another host is brought back. And if a host is brought back after its job has succeeded, and fails for want of a ledger, `status` shows that failure.
