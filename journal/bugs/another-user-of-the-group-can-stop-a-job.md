# Another user of the group could stop a job

**How it showed.** With the umask 002, the folder of requests had the mode 775, and a colleague's file there stopped the job.

**Cause.** That folder, the requests, their answers, the marks and the checkpoints' files took their modes from the umask, and some were opened through links.

**Fix.** All are made private, and none is opened through a link.

**Cost.** To share a checkpoint, its owner must use `chmod`.

**Test.** `test_what_a_job_makes_for_itself_is_private_under_any_umask` in tests/cluster/test_other_users.py.

**Found by** an independent check of the default settings.
