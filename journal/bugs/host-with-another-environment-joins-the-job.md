# A host with the job's words and another environment joined the running job

**How it showed.** A study passed its parameter in a variable. One host's launcher was killed, and its script went on to the next value. That host
joined the running job, and six steps that each add 1 gave 303, with exit code 0. `--resume -- env N=100 PROGRAM` likewise took up the run of `PROGRAM`.

**Cause.** Only the command's words were compared. The one digest of everything else could not be used, since a host that comes back always differs in something.

**Fix.** A job and its run record a digest for each input: each variable, the working folder, the program and each named file (`Inputs`). A host that
joins, and a `--resume`, must agree with them, or end with an error that names what differs. Left out are the variables of logins and batch systems,
outputs, and whatever differed among the hosts that started the job together. A run that failed by its own error is resumed with any inputs.

**Test.** `test_a_host_comes_back_from_another_login_but_not_with_another_parameter` and `test_a_resume_is_held_to_the_inputs_of_its_run` in
`tests/cluster/test_runs.py`, `Runs.AHostWithAnotherVariableIsRefusedWhileTheJobGoesOn` in the simulator, and the table in `runs_test.cc`.

**Cost.** A harmless difference is refused too, until the printed `--may-differ` is added: a variable of the site's own login scripts, a script that was
edited after a stop, a named output that existed before the run, or a host's own setting if the job began on one host alone. Format and protocol:
the record has the inputs twice and the disks once, at some 30 bytes each, and a new launch's registrations have 8 bytes for each.
