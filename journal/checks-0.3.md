# Checks on the way to 0.3.0

All ran on 36e33107. Later fixes have had none of them.

| Check | What ran | What failed |
|---|---|---|
| Two independent records of clients' requests | 82 jobs, 741 faults, 18,616 commits, 3.6 million reads | No lost commit and no wrong read. 15 jobs did not finish: five had a recipe with other bytes, five met known issues, three met a restored etcd, and two are unexplained. |
| The workers' simulator | 60,000 seeds from 300000000 | Four failed the audit of openings, and one did not finish. |
| The launchers' simulator | Seeds 300000000 to 300014931, where it stopped at its tenth failure | Nine did not go on after a start on two listed hosts. In 300008183 the ledger did not outlive a drain. |
| The scripts of the bugs that were open at 0.2.0 | 143 | Seven showed, and five gave no verdict. |
| The scripts of older bugs | 131 | Two showed, and eight gave no verdict. |

With a test of a cluster on every three cores, in place of five, `scripts/run-tests` passed on 736f463b in about 31 minutes on 32 cores.
