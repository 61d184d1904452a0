# Hosts with different copies of the program formed one job

**Found by** an independent check of the default settings.

**How it showed.** The array had elements of both versions, and all hosts exited with 0.

**Cause.** `allow_own_inputs` took every difference among the first hosts for harmless.

**Fix.** It no longer does so for a file, unless that is too large to read and a sample of its bytes agrees. The hosts that differ from the one which opens the job are refused after `--start-timeout`, with the file's name.

**Test.** `hosts_start_together_only_with_copies_of_the_same_files` in tests/cluster/test_same_inputs.py.

**Cost.** Hosts with their own build of the program, or their own file under one name, need `--may-differ`. If the odd host opens the job, it is the others that are refused.
