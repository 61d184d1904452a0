# A resume missed new files in a folder that the program reads

**Found by** an independent check of the default settings.

**How it showed.** It divided the saved sum of 20 files by 30.

**Cause.** Programs write into the folders that they name, so those were not compared.

**Fix.** A launcher that is cut short notes the named folders that are not empty, and have not changed since its start. The next start of that command on this host compares them.

A crash leaves no such note, and a new `--dir` has none. Then nothing tells the run's own new files from anybody else's. Refusing every change would stop each job that writes snapshots into such a folder, at each requeue. That case, and a folder that only the source names, need `job.parameter`.

**Test.** `a_resume_compares_the_named_folders_that_the_run_has_left_alone` in tests/cluster/test_same_inputs.py.

**Cost.** A folder of outputs that was quiet during a whole launch, and changes afterwards, needs `--may-differ`. A launcher's folder may have one more file.
