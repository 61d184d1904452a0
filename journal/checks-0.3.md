# Checks on the way to 0.3.0

These ran on 36e33107.

| Check | What ran | What failed |
|---|---|---|
| Two independent records of clients' requests | 82 jobs, 741 faults, 18,616 commits, 3.6 million reads | No lost commit and no wrong read. 15 jobs did not finish: five had a recipe with other bytes, five met known issues, three met a restored etcd, and two are unexplained. |
| The workers' simulator | 60,000 seeds from 300000000 | Four failed the audit of openings, and one did not finish. |
| The launchers' simulator | Seeds 300000000 to 300014931, where it stopped at its tenth failure | Nine did not go on after a start on two listed hosts. In 300008183 the ledger did not outlive a drain. |
| The scripts of the bugs that were open at 0.2.0 | 143 | Seven showed, and five gave no verdict. |
| The scripts of older bugs | 131 | Two showed, and eight gave no verdict. |

With a test of a cluster on every three cores, in place of five, `scripts/run-tests` passed on 736f463b in about 31 minutes on 32 cores.

## Later

docs/guarantees.md has the long runs. The soak had neither checkpoints nor drains.

| Check | Commit | Result |
|---|---|---|
| An independent record of requests | b7e1ac04 to 7bc4b25b | 204 jobs, 1,560 faults, 8.5 million reads. No loss or wrong read. Ten jobs did not finish, six of them for three bugs that had no test yet. |
| The launchers' 73 seeds | 0a5bfa3c | 61 have the verdicts of the wait for two listed hosts, but were not read. Six lost the ledger in a drain, and two to a damaged member. Four are unexplained. |
| The scripts of the bugs that were open at 0.2.0 | 4de5d0a5 | 136 of 143 hold. One shows a known issue, one leaves without a sync, and five gave no verdict. |
| The cases of users | 4de5d0a5 | 30 of 32 hold. Two about speed showed on a busy machine, and were not repeated: a periodic step, and a slow disk. |
| Old stores | e0a2c53f | All pass. |
| A fresh Debian 12 root | b7e1ac04 | `make demo` works. So does the main job from `cmake --install`, from `make dist` as an ordinary user, and from `pip install` of a git URL. |
| `make test` in that root, on an overloaded machine | 0a5bfa3c | 3,403 passed and 8 failed. Seven are mended. In one, the last kill met `rank-0-lost-after-the-last-barrier-needs-a-resume`, which can recur. |
