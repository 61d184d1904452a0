# A worker is restarted on an upgraded Python package

**Found by** an independent check, and kept as a known bug.

**How it showed.** A package is upgraded while a job runs. A worker is killed, and its successor imports the new version. The job exits with 0 and 101, where 2 or 200 is right.

**Cause.** python/epocharray/_code.py leaves out every module below `site-packages` or `dist-packages`.

**Fix.** Such modules are reported to the launcher, but without a name, so a resume still goes on after an upgrade. Those in /usr/lib stay out, like the system's libraries, since they are updated under any job.

**Test.** `test_a_restart_compares_large_inputs_and_packages` in tests/cluster/test_same_inputs.py.

**Cost.** The launcher reads each module once, and again before a restart. A job of 4 workers with 998 such modules took 2.2 and 2.0 s, against 2.0 and 2.0 s.
