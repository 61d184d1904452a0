# The main job at the customer's size

3 TB on 400 machines of two cores. [scaling-0.2.md](scaling-0.2.md) has the first try, and [where-the-time-goes.md](where-the-time-goes.md) the method of the tables.

## Eight machines first

1. A machine among 400 used about twice the CPU time for each point that it had used among eight. But those eight ran without encryption. What does the full share cost among eight with it, and where does that time go?
   One host can't tell, because its network costs nothing. This is the yardstick for the 400, and tries the recording before it is dear.

At 812db716, with the weights and the moves, on eight Zen 3 VMs with AVX2: 906 million points, caches of 4 GB, one run, right answers. It took **491 s, or 0.94 par.** Par was 482 to 561 s by the machine, with a median of 516.
The set of 0.2 had taken 339 s, without encryption and on quicker processors.

| Stage | Seconds | Core-seconds, %: our user time; our kernel time; interrupts; other processes; stolen; idle | Bytes a point sent |
|---|---|---|---|
| Load | 55 | 35; 17; 5; 25; 12; 7 | 33 |
| Sort | 55 | 32; 10; 6; 25; 9; 19 | 37 |
| Neighbours and step 1 | 152 | 57; 8; 4; 17; 8; 6 | 51 |
| Step 2 | 131 | 49; 8; 4; 21; 8; 10 | 50 |
| Step 3 | 98 | 55; 7; 4; 20; 8; 6 | 33 |

So machines were busy, and no phase had a tail of over 4 s. A third of the cores' time goes to moving bytes outside our process: the network's tunnels, the virtual devices, and the hypervisor.
Within it, the loop's thread took 27% of a machine in the load, 37% in the sort and 21% in a step, with a flat profile. etcd took 4 to 5% of its hosts.

## 400 machines

2. With weights, resends and moves, and without the judge, no case of the throttled hosts takes twice its ideal. Does the whole job now finish on 400 machines, with right answers, if one is destroyed in the second step?
3. Where does its time go, how long are the tails, and what do the last machines wait for? Sets of 48 and 100 machines had none of the starved ones that stopped both earlier runs, and only 400 have 160,000 pairs of connections.
4. How much more CPU time does a point take than among eight, and for what?
5. What do `sync` and `mixed` give on the machines that are left, now that the sync tree has two levels?
