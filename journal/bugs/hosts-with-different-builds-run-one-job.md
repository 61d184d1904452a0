# Hosts with different builds ran one job

**How it showed.** One host had another build of the program. The job warned once, and mixed that host's answers with the others'.

**Fix.** A view change whose workers differ in their builds ends a job that is starting. In a job that has survivors, their build is the job's: any other worker is left out, and fails.
A joiner fails only once the members have answered its probe, since the next job may have a new build, and find the dead one's record.

**Test.** tests/cluster/test_mixed_builds.py.

**Cost.** A program that each host compiles for itself must come out with the same build id.
