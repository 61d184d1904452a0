# A host that lost a quarter of its packets was admitted again, and nothing was committed for 100 s

The stall did not come again. The check's job `twelve` with seed 8 ran through 22 faults without a breach. Two more jobs had a host that
lost a quarter of its packets each way, for three minutes:

| Job | Failure timeout | Commits | Longest time between two |
|---|---|---|---|
| Four hosts | 2 s | 612 | 5 s |
| Seven hosts, with another host's worker killed every 15 s | 3 s | 277 | 24 s |

The second shows how such a host comes back. A joiner that fails its probes stays out at commits, but registers in any view change that another
fault starts, since the job may need it. It then costs up to three aborts, is excluded, and backs off for longer each time. So each return is
bounded, and the job goes on in between. To keep it out of those view changes would gain little: its probes are repeated, and pass in the end.

A host that is slow, but never silent for a failure timeout, slows the whole job down and is not excluded. No promise sets a speed for that case.
