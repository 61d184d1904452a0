# `verify` started early, and called a sound store damaged

**How it showed.** One host of three had a new disk, and so one worker, where the others remembered four. The job began as soon as three workers were there, and `verify` found blocks with "NO sound copy".

**Found by** an independent check of openings, on pretend hosts.

**Cause.** Each launcher took the job's size for its own number of workers times the number of hosts. The host with the fewest ended the first view change.

**Fix.** A registration says how many workers its launcher starts. A starting job waits for every listed host by name, and for all workers of each host (`count_missing_workers`).
The offers of the opening list the workers too, but a host that comes after the opening has made none.

**Test.** `a_job_waits_for_all_workers_of_every_host` in tests/cluster/test_uneven_hosts.py.

**Cost.** One more field in a registration.
