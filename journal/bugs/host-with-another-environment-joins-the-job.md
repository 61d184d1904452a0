# A host with the job's words and another environment joined the running job

**How it showed.** A study passed its parameter in a variable. One host's launcher was killed, and its script went on to the next value. That host
joined the running job, and six steps that each add 1 gave 303, with exit code 0. `--resume -- env N=100 PROGRAM` likewise took up the run of `PROGRAM`.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Only the command's words were compared. The one digest of everything else could not be used, since a host that comes back always differs in something.

**Fix.** A job and its run record a digest for each input: each variable, the working folder, the program and each named file (`Inputs`). A host that
joins, and a `--resume`, must agree with them, or end with an error that names what differs. Left out are the variables of logins and batch systems,
outputs, and whatever differed among the hosts that started the job together.

**Test.** `test_a_host_comes_back_from_another_login_but_not_with_another_parameter` and `test_a_resume_is_held_to_the_inputs_of_its_run` in
`tests/cluster/test_runs.py`, `Runs.AHostWithAnotherVariableIsRefusedWhileTheJobGoesOn` in the simulator, and the table in `runs_test.cc`.

**Cost.** A harmless difference is refused too, until the printed `--may-differ` is added: a variable of the site's own login scripts, a script that was
edited after a stop, a named output that existed before the run, or a host's own setting if the job began on one host alone. Format and protocol:
the record has the inputs twice and the disks once, at some 30 bytes each, and a new launch's registrations have 8 bytes for each.

**Independent check.** Jobs that had worked were refused: one that labels each host in a variable, once it grew from one host, and one that counts its
rebuilds in a variable. [They still are](../../tests/known_bugs/added-host-with-its-own-variable-is-refused), since no check can tell those from a parameter.
So were a program above 1 MiB that was built again, and a login with other notes of modules or conda, or a new token. These now pass,
while `COLUMNS=x,y`, `WINDOW` and `LSB_CUT`, which were taken for a login's, are compared. A failed run was resumed by a study's next value, with a wrong answer; that is now refused.
Tests, in `test_runs.py`: `test_a_resume_tells_what_tools_set_from_what_a_study_sets`, `test_a_rebuild_takes_new_values_only_if_they_may_differ` and
`test_a_failed_run_is_resumed_once_mended_only_if_that_is_asked_for`.
The bug itself still showed if the launcher was killed before the job had formed, since its next value passed for the host's own. A host that has left the others'
variables behind now stays out (`test_a_host_whose_loop_has_gone_on_does_not_start_with_the_others`).

A second check found that this also kept a host out if only its own variable had changed after a job that had succeeded everywhere
(`test_a_host_with_another_build_is_named`). That mend let values mix again, and [was replaced](loop-after-a-trial-mixes-two-values.md).
Exceptions for the first two jobs let parameters pass a resume too, with a wrong answer, and were removed.
So was [the exception for a failed run](resume-after-a-failure-takes-a-changed-file.md).
