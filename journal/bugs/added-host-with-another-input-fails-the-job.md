# An added host whose copy of the input differed failed the whole job

Class H. Two hosts ran `nbody` on their own copies of the input. A third was added, whose copy had other bodies. The job ended with an error. So did any job whose added or returning host lacked a file that the program opens after its join.

**Cause.** Every error of a program outside its phases was an error of the run.

**Fix.** One rule, for all programs. A process that has joined a job under way, and has saved phases left to replay, is at a line that the job has got past. Its error is then its host's own: that launcher fails with the cause, and the others only see the host go.
After the last saved phase nothing shows that, and an error fails the job as before.

**Tests.** `test_an_added_host_with_another_input_fails_alone` and `test_an_error_in_an_added_hosts_replay_fails_it_alone` in tests/cluster/test_own_troubles.py.
