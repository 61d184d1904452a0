# A finished output that was moved away, and a killed worker, failed the job

**How it showed.** A program wrote `neighbours.h5` with `knn`, and went on to other work. The file was moved to an archive, and then a worker was killed. Its replacement failed the whole job: "wrote it, but it is gone".

**Cause.** Every replay checked that the file still exists. That is meant for a resume, which must not claim an output that it lacks.

**Fix.** The ledger notes whether the job has committed since it began, or since it lost all of its launchers. `Job::was_under_way` tells that, and a worker that comes to such a job makes no check.
No job commits before its first workers have made theirs. A resume is still refused, and now says that putting the file back is enough.

**Test.** `test_a_finished_output_does_not_stop_a_replacement` in tests/cluster/test_resumed_outputs.py.

**Cost.** The ledger's record has one more flag, which older versions ignore.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. On three hosts, a crashed host rejoined after the output had been moved. A resume without the file was still refused after a crash of all hosts, and after an error of the program. It went on with the file put back.
