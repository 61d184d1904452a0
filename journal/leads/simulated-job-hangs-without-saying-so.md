# Two simulated jobs with 10 to 40 faults "hung without saying so"

The simulator gives a job that has lost data 40 failure timeouts after the last fault to say so. Its jobs normally get at most 8 faults.
With 10 to 40, no seed failed in that way: 6,000 of every severity, and 15,000 with disks lost at will.

With the limit lowered to 33, four of 1,500 did. All four were in a bounded wait that they had logged, and then gave the right error. Three
waited for the start timeout (12 failure timeouts) and then for `--unavailable-timeout` (24). One waited for a worker with the other copy of a
corrupt block. So the waits alone come to 36, and a back-off of up to 8 before them would pass the simulator's limit. That is the likely cause
of the two reports, whose seeds mean nothing on the present code. No wait without an end was found.

One of those seeds failed otherwise. Both copies of some records were lost within 20 ms, and the job said so. The simulator's audit found the
data nonetheless, probably because a later fault had put an old file back under a running worker. That was not looked into further.
