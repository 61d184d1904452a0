# The check of the promises, before and after the fixes

5 January 2027. An independent check ran jobs on pretend hosts while those hosts failed, recorded what each worker sent and got back, and held the record
against [the promises](../tests/promises.md). Each host is a network namespace with its own launcher, member of etcd and ext4 disk. The check shares no code
with the project's tests, and is not in this repository. Job n of a run has the run's seed plus n, which fixes its faults but not their timing.

| Commit | Jobs | Seed | How many | Faults | Commits | Reads | Jobs with a breach |
|---|---|---|---|---|---|---|---|
| ac2ff59, before the fixes | the usual ones | 7100 | 26 | 166 | 2,466 | 612,571 | 4 |
| ac2ff59 | the added kinds | 8400 | 8 | 66 | 338 | 83,317 | 8 |
| a43040c | the usual ones | 8100 | 26 | 121 | 1,110 | 235,095 | 0 |
| a43040c | the added kinds | 8200 | 9 | 40 | 220 | 61,953 | 0 |
| a43040c | the added kinds | 8300 | 24 | 212 | 911 | 261,356 | 0 |
| f2fc950 | silent hosts, lasting faults, unconfirmed commits | 8500 | 12 | 107 | 589 | 47,163 | 0 |
| f2fc950 | the added kinds among the usual faults | 8600 | 12 | 146 | 1,233 | 153,546 | 0 |
| An unfinished build: the libraries of 8702b50, the command of f2fc950 | the added kinds; six usual jobs | 8700; 8800 | 14 | 106 | 586 | 128,450 | 0 |
| 8702b50 | the added kinds | 8900 | 8 | 52 | 281 | 64,448 | 0 |
| 597d04c | the usual ones | 9300 | 26 | 155 | 2,176 | 499,770 | 1 |
| 597d04c | the added kinds | 9700 | 8 | 96 | 770 | 140,669 | 0 |

No run was repeated, and the usual jobs, their limits and their judge were not changed. The 32 cores were shared with other work, at loads of up to 243,
so the later jobs made fewer commits in their time than those of seed 7100.

## Before the fixes

The four breaches of seed 7100 were all of known bugs.

| Seed | What the record showed | Bug |
|---|---|---|
| 7116 | 71 reads of a write that no lasting commit holds | [overlapping-read-sees-an-undone-commit](bugs/overlapping-read-sees-an-undone-commit.md) |
| 7118 | Step 0 was saved where step 8 was due, and a live host was turned away | [restarts-beside-a-paused-host-repeat-the-run](bugs/restarts-beside-a-paused-host-repeat-the-run.md) |
| 7119 | One of two hosts was turned away from its own job | That one, or [lone-host-takes-the-run-from-a-live-job](bugs/lone-host-takes-the-run-from-a-live-job.md) |
| 7123 | A host that was cut off for 21 s never came back | `host-that-was-cut-off-long-never-rejoins` |

The first three did not show again. **The fourth was still open at f2fc950:** the two jobs of seed 8100 that aim at it happened to pass, but its own script showed it.

## At 597d04c

A second independent check made the two runs at 597d04c, side by side, at loads of 17 to 81. The judge caught all 21 falsified records.
The one breach was of the bug that is still open, [host-that-was-cut-off-long-never-rejoins](bugs/host-that-was-cut-off-long-never-rejoins.md).
In the job of seed 9324, one of five hosts was cut off for 21 s, with an `--unavailable-timeout` of 12 s. Its launcher exited with 1, and advised rebuilding a sound ledger.
The other four went on, and the host rejoined once its command was run again. No record showed a lost commit or a wrong read.

These jobs do not aim at the README's other known issues, so their passing says nothing of those. **426274f came later, and was not checked:**
it changes `cli/options.cc`, `src/launcher/link/command.cc` and `src/launcher/supervisor.cc`.

## The added kinds

These are the requests and faults behind the bugs in [bugs/](bugs). The counts are of seeds 8200, 8300 and 8600.

| Kind | What must hold | How often |
|---|---|---|
| A scatter from a read checkout of the rows that it writes | Every later read equals the model | in every job of syncs or phases |
| Arrays created, resized and dropped before the first sync, and created after writes; kills, cuts and power losses in the first epoch | Each attempt sees the catalogue of its last commit | 31 faults |
| Another job lists one of the hosts, or runs on it | It is refused, or commits on its own hosts alone | 15 |
| A host comes back with another command, at times while other workers are paused | It commits nothing and fails, and the job goes on | 14 |
| One of two hosts comes back with an old disk, beside a third, while the other is cut off | No commit is lost | 4 |
| `blocks` or manifests are put back under a live worker, and another disk is wiped as the next sync returns | No commit is lost | 44 |
| Another program fills disks | The job goes on, or ends for lack of room and resumes | 23, of which 22 needed `--resume` |
| Rank 0 is killed, paused or powered off before it gives the answer | The others give the answer and exit with 0 | 40 |

At ac2ff59 these jobs showed wrong reads, an answer that was lost with exit code 0, two jobs that merged, and a stray command that ended the job.
The kinds about old disks, files put back and full disks showed no breach of their own in their four short jobs there, so their passing now says less.

## Not checked

Scatters whose *indices* lie in a checkout, Python, the science commands, file formats and strangers' traffic were no part of these runs. Nor were more than
20 hosts or 96 workers, or any job of more than about five minutes.

## At 097af8a

The saved check ran once more, with seed 9900, beside the other tests: 26 jobs, 167 faults, 2,617 commits and 544,010 reads. No commit was lost, and no read was wrong.
One job, `twelve` with seed 9907, made no commit for 100 s. One host had been cut off from etcd's ports for three commits when a second was cut off from everything.
That is a new open bug, [host-cut-from-the-ledger-still-holds-copies](bugs/host-cut-from-the-ledger-still-holds-copies.md). The simulator passed 12,000 fresh seeds, from 7,000,001 on.

## At b18f87d

A third independent check ran the saved check and its added kinds, unchanged, at loads of 3 to 106. The judge caught all 21 falsified records.

| Jobs | Seed | How many | Faults | Commits | Reads | Jobs with a breach |
|---|---|---|---|---|---|---|
| the usual ones | 11000 | 26 | 156 | 1,687 | 411,598 | 0 |
| the added kinds | 11100 | 11 | 224 | 2,424 | 482,503 | 1 |
| silent hosts, unconfirmed commits | 11200 | 9 | 24 | 577 | 35,468 | 0 |

No commit was lost, and no read was wrong. In the job of seed 11108 a full disk ended the job, and four of five hosts did not say why:
[full-disk-is-named-on-one-host-only](bugs/full-disk-is-named-on-one-host-only.md). The two open bugs of hosts that are cut off happened not to show.

## After the later fixes

A fourth independent check ran the saved check and its added kinds, unchanged, and then five more kinds, at loads of 38 to 386. In each run of the usual jobs the judge caught all 21 falsified records.

| Commit | Jobs | Seed | How many | Faults | Commits | Reads | Jobs with a breach |
|---|---|---|---|---|---|---|---|
| be937d7 | the usual ones | 12000 | 26 | 144 | 2,573 | 609,347 | 2 |
| be937d7 | the added kinds | 12100 | 11 | 187 | 2,039 | 429,160 | 0 |
| be937d7 | the five more | 12200 | 6 | 60 | 1,236 | 168,857 | 0 |
| 7fdbb03 | the two that had failed | 12005, 12012 | 2 | 17 | 360 | 85,987 | 0 |
| 7fdbb03 | jobs that grow and shrink | 12300 | 8 | 72 | 1,352 | 311,161 | 0 |
| 7fdbb03 | the usual ones | 12400 | 26 | 194 | 1,909 | 466,635 | 0 |
| 7fdbb03 | the five more, and four jobs of the added kinds | 12500 | 10 | 147 | 2,121 | 394,481 | 0 |
| d4d7eca | the usual ones | 12600 | 26 | 160 | 1,277 | 340,612 | 0 |
| 974264e | the usual ones, with their two variables declared | 13000 | 26 | 175 | 1,248 | 323,745 | 0 |

No commit was lost, and no read was wrong. Both breaches were of one bug, which 7fdbb03 mends: [added-host-is-taken-for-another-job](bugs/added-host-is-taken-for-another-job.md).
Those jobs passed only because 66cf17f let two of the check's own variables through, and parameters with them. That was then undone. The check now needs
`EPOCHARRAY_MAY_DIFFER=CHECK_HOST,CHECK_ERA`, and without it [meets refusals](../tests/known_bugs/added-host-with-its-own-variable-is-refused).

| The five more | What must hold | How often |
|---|---|---|
| A cut of two to three times `--unavailable-timeout`, from all or from etcd alone | The others commit, and the host rejoins unaided | 3 and 13 |
| A cut from etcd alone, and then a second host is cut off or wiped | The other three commit | 7 |
| One host, or all on a resume, have another value of a variable | They commit nothing and fail, and the job goes on | 13 and 6 |
| Another `--port` after SIGTERM, or after a power loss and a wiped disk | The run resumes | 32 |
| Rank 0's host loses power after `leave` | No launcher exits with 0, and a resume gives the answer | 12 |

## Changes of tests, read by someone who did not make them

| Change | Verdict |
|---|---|
| `sim/launchers`, `--fault` | As strict. Without the option it draws the same random numbers, and an unknown name fails. |
| `sim/launchers`, the new faults | Each is a gain, but they thinned out the old ones: 31 kinds for 26, and 7 starts for 5. And `lose_the_voters_that_remember` keeps its old form in only 70% of its turns. **Restored:** the test runs 340 seeds for 200, so each old fault comes as often as before. |
| `sim/launchers/sim_hosts.cc` | As strict. It gives the launchers what they now ask for, and no rule of the oracle has changed. |
| `sim/job/cluster.cc` | Stricter: each erasure of a disk is audited. Commits may skip repairs only in the one directed test that asks for that. |
| `unit/ledger/record/records.h` | As strict. The worker that closes a list now has the command of its own registration, as a real one has. |
| `sim/directed/CMakeLists.txt` | It adds two files and drops none. Every test file of the folder is listed. |
| 5f4cf09, `test_members_that_sleep_before_the_first_commit…` | Stricter. Both old cases remain, with their timeouts and assertions, and an edited script is a third. |
| 5f4cf09, `ANewcomerThatCannotRunAlone…` | Stricter. The old case keeps its seeds and times, and a newcomer with another command is added. |
| 5f4cf09, `client_overlap.cc` and `transitions_test.cc` | Stricter. They only add: a held checkout must not change during a sync, and one new test. |

## Changed tests of the launchers' ledger

| Change | Verdict |
|---|---|
| `lose_machines_for_good` allows a wait after two elections | The test was wrong. It asked for more than any document promises, and `cut_two_leaders_off_and_lose_a_third` needs that wait. The exception applied in none of 408 first losses. |
| `reboot_with_a_young_snapshot_and_a_voter_cut_off` | As strict. It set a field that is gone. If members are not ranked by their logs, it finds a commit made twice within four seeds. |
| `reboot_with_a_voter_cut_off` | Stricter: lost hosts stay listed. |
| The cut-member script, with another victim | As strict. It chose its victim by a file that is gone, and now passed with each of the five. At b18f87d it still shows the bug. |
| `sim/launchers`, the mix of faults | Weaker: 38 kinds for 31, and the planted bug `launcher-new-ledger-before-all-forget` went unseen. **Restored:** 420 seeds for 340, and `split_the_hosts_after_half_a_rebuilding` catches that bug in the first. |
| `test_etcd_members.py`, shared helpers | As strict. The steps and assertions are the same. |
| `cluster/hold_calls.cc` | As strict. The old calls are held on the same files. The new one is held only if a test asks for it. |
| `unit/ledger/backends/fake_etcd.h`, `empty_etcd` | As strict. The delay is zero, and there are no more flags, unless a test gives them. |
| `sim/launchers/sim_hosts.cc`, the summaries | Stricter. The plan picks the same disk, but only after a second request, which faults can hit. |

## Changed tests of the science commands and the network

| Change | Verdict |
|---|---|
| `test_snapshots.py`, "the code's own header says all else" | As strict: it names the one attribute exactly, which that output needs since it lacks the gas. No case was left that has none. **Restored:** `test_an_output_of_all_kinds_needs_only_the_codes_own_header`. |
| `accuracy_test.cc` | Stricter: the floor in open space fell from 1e-4 of the pulls to at most 1e-9. It now passes over a force that no float32 holds, which a run refuses. |
| `outside/tools/test_answers.py` | Stricter: it only adds a catalogue. It had not changed since its first commit, and has no exception for pulls that cancel, so there was nothing to restore. "Where a check made us promise less" has rightly left docs/guarantees.md; docs/nbody.md still tells of the sample, and of the floor in a box. |
| `test_science.py`, the missing gas; `test_python.py`, the daemon thread | Stricter: each keeps its case and adds one. |
| `datagram_fuzzer.cc` | As strict, by planted bugs, and now stricter: [the details](bugs/datagram-fuzzer-replays-a-signed-datagram.md). |
| `handshake_fuzzer.cc`, `raw_socket.h` | As strict. They only pass the new argument. |
| `simulate_launchers`, 340 seeds for 200 | Stricter: the first 200 remain. They passed, in 20 s of one core. |

## Changed tests of the disks

| Change | Verdict |
|---|---|
| `a_damaged_file_is_named_and_its_host_goes_on`, and P87 | Stricter. The file must still be named. The host must now go on with its folder and after a reboot, the file must be made again, and a flipped bit is a new case. P87 gave up a refusal for a repair, and has got back its words that no data is erased. |
| `outside/aimed_disks.py`, `silently` | As strict. The same damage is drawn, and the waits are the same. With plain writes the next sync would find it, and the scrub would go untested. |
| `failing_reads.cc` | Stricter: `pread` of the same file fails too. |
| `SimDisk` | As strict. The new fault is off unless a test names a file, and draws no random number. |
| `rot_in_the_last_record…`, `a_blocks_file_that_is_put_back_in_one_place…` | Stricter. Each keeps its old case and adds one. |

## Changed tests of setups, views and claims

| Change | Verdict |
|---|---|
| `test_setup.py`, `own_loops.py`, `workers.py`, `large_calls.cc`, `long_loops.cc`, `changes_test.cc`, up to 7f25997 | Stricter. They only add cases. |

## Changed tests of the job's end on several hosts

| Change | Verdict |
|---|---|
| `test_a_host_whose_rank_0_is_killed_before_it_tells_of_leaving_fails` | Stricter: both launchers must fail, and each must give the advice. |
| `test_members_do_not_wait_for_a_host_that_has_begun_the_next_job` | As strict. Four members' programs still go on, and all five members must leave while the next job waits. |
| `test_the_next_job_keeps_to_its_own_store_while_the_last_one_ends` | As strict. All four hosts have members, so the second stands in for the first. It also passed with three hosts' programs going on. |
| `outside`, `kill_a_hosts_workers_once_they_have_left` | Weaker: it spared rank 0's host. **Restored** as the job `aimed-answer-small`, in which every launcher must fail. |

## Changed tests of runs and their inputs

| Change | Verdict |
|---|---|
| `test_a_refusal_changes_nothing` passed over `launcher.starts` | Weaker. **Restored:** the file must keep its bytes, and gain only a line for each refused start. On one host, a refused rebuild still changes nothing. |
| `TheRunOfAnOlderVersionIsResumedByAnyCommand` was replaced | It asked for the bug. Its successor makes the same check with `--resume-changed`, and adds the refusals. |
| `programs.environment`, `outside/cluster.py` and the fault of failing reads declare what may differ | As strict. They name only variables that steer the test, and no assertion, limit or fault has changed. |
| `harness.py` blanks `PYTEST_CURRENT_TEST` | As strict. No program reads it. |
| `STEPS` and `GATED` | Stricter. Each keeps its phases. `STEPS` can also be stopped after it has left, and `GATED` compares what the workers have read. |

## Changed tests of the last fixes

| Change | Verdict |
|---|---|
| `test_each_step_counts_once_after_a_resume` | As strict about answers, and weaker about availability. Three programs that resumed rightly must now be refused, and then give the same answer with `recover`. Programs that make the same calls got wrong answers, so the old test could not hold together with their fix. |
| `test_etcd_members.py`, `crash_with_the_leader_ahead` and two more helpers | As strict. They are the old steps, moved. |
| `FakeEtcd`, the list of members | As strict. It lists three voters unless a test says otherwise. |

## Changed tests of the mends that followed

| Change | Verdict |
|---|---|
| `OtherValuesResumeARunOnlyIfThatIsAskedFor` | Stricter about answers: the old test asked that a failed run take another value. It no longer has a third host join the mended run. |
| `test_a_refusal_changes_nothing` | Stricter: `launcher.starts` must keep its bytes, and may gain only two lines. |
| `ALedgerThatIsSlowerThanALeaseLeadsToProgressOrToAnError` | As strict. Its shape, its delays and the error are the same. |
| `test_a_rebuild_takes_new_values_only_if_they_may_differ`, which is new | Its last step asked for a wrong answer. It now expects the refusal. |

## At fcb688c

6 January 2027. A fifth independent check ran the saved check, unchanged, and a copy with more kinds of fault, at loads of 23 to 302. No run was repeated.
In each run of the usual jobs the judge caught all 21 falsified records.

| Commit | Jobs | Seed | How many | Faults | Commits | Reads | Jobs with a breach |
|---|---|---|---|---|---|---|---|
| fcb688c | the usual ones, with their two variables declared | 20000 | 26 | 132 | 1,236 | 364,553 | 0 |
| fcb688c | the usual ones, with nothing declared | 20100 | 26 | 101 | 906 | 229,570 | **5** |
| fcb688c | silent hosts, lasting faults, long cuts, unconfirmed commits; declared | 20200 | 16 | 122 | 1,482 | 139,749 | 0 |
| fcb688c | the usual ones, declared, and longer | 20300 | 26 | 210 | 1,367 | 381,505 | 0 |
| fcb688c | the kinds below | 21000 | 12 | 96 | 1,234 | 129,492 | **1** |
| fcb688c | the kinds below, but the last | 21100 | 11 | 286 | 2,841 | 375,549 | **1** |
| fcb688c | some of them, mostly second jobs | 21300 | 10 | 130 | 1,220 | 188,434 | **2** |
| ac2ff59, to see that they find something | the kinds below | 21200 | 14 | 59 | 1,032 | 111,346 | 13 |

At fcb688c no commit was lost, and no read was wrong. The nine breaches were of three bugs.

| Seeds | What the record showed | Bug |
|---|---|---|
| 20105, 20107, 20115, 20116, 20125 | An added host, or a resume with `--rebuild-ledger`, was refused for a harmless variable | `added-host-with-its-own-variable-is-refused` |
| 21011 | Two of five hosts behind one cut exited with 1 | `two-hosts-behind-one-cut-do-not-rejoin` |
| 21108, 21303, 21308 | Two hosts of a second job were refused, but had become voters. When they left, a sound job of two hosts lost its ledger, and needed `--rebuild-ledger`. | New: [refused-hosts-take-the-quorum-with-them](bugs/refused-hosts-take-the-quorum-with-them.md) |

| Kind | What must hold | How often, at fcb688c |
|---|---|---|
| Another program takes all blocks or inodes of some disks | The job goes on, or says why it ends, and resumes | 52 |
| A live worker's files are put back, replaced, removed or damaged, and another disk is wiped as the next sync returns | No commit is lost | 30 |
| Files refuse writes; a cut from etcd and then a wipe | The job goes on | 21 |
| The old disk of one of two hosts; a clone of another host's disk; a disk from a copy of the store; a wrong `--dir` | No commit is lost | 77 |
| A second job lists one of the hosts; a host returns with another argument or variable, or with `ls` | It takes no part, and the job goes on | 38 |
| A stop amid `Job::loop` or `Job::for_each`; then `ls`, `verify`, a failed export, refused or killed resumes, or another port | Each step and item counts once | 41 |
| Two of five hosts reach only each other for longer than `--unavailable-timeout` | They rejoin | 2 |

Every such job also scatters from a read checkout of the same rows, and is resumed once more after its end. At ac2ff59 they showed wrong reads, jobs that merged, and
jobs that stood still or failed. Old, cloned and full disks showed no breach of their own in their few faults there, so their passing says less.
Python, the science commands, file formats and strangers' traffic were again no part of these runs.

### After the fixes that followed

| Commit | Jobs | Seed | How many | Faults | Commits | Reads | Jobs with a breach |
|---|---|---|---|---|---|---|---|
| 42023a3 | the kinds above | 22000 | 14 | 103 | 1,511 | 142,406 | 0 |
| 42023a3 | the usual ones, declared | 22100 | 26 | 120 | 1,200 | 268,853 | **1** |
| ef1503d | the kinds above | 22200 | 14 | 84 | 1,222 | 132,220 | 0 |
| ef1503d | the usual ones, declared | 22300 | 26 | 113 | 1,186 | 269,093 | 0 |

Second jobs and two hosts behind one cut now passed. In the job of seed 22102, 96 workers made no commit of all of them within 100 s, at a load of 302. Its logs show starvation:
the ledger took up to 7 s to answer, nothing was aborted, 88 workers committed, and all 96 had begun the next epoch when the time was up. The limit was left as it is.

### Changed tests

| Change | Verdict |
|---|---|
| 20a2a72, the daemon thread | Stricter: it keeps its assertion, and forbids a traceback too. The system was changed, and not the test's workload. |
| 974264e, `test_a_rebuild_takes_new_values…` | Stricter: one more value is refused, and the right answer is still required, with `--may-differ`. |
| 974264e, `test_a_resume_tells_what_tools_set…` | Stricter about answers: `HALO_HOST` must be refused. Weaker about availability: `LOGIN_HOST` no longer has to pass. The two can't both hold, and that loss is `added-host-with-its-own-variable-is-refused`. |
| 974264e, two cases left a known bug's script | Both were fixed, and the two tests above hold them. |
| fcb688c, the script of the added host | As strict. The host is added as docs/operations.md says, and the verdict is the same. |
| 66cf17f, `OtherValuesResumeARunOnlyIfThatIsAskedFor` | Weaker: no third host joined the resumed run. **Restored,** and it must now be let in, and not only not refused. |
| `a_damaged_file_is_named_and_its_host_goes_on`, against the script that first showed its bug | Stricter in what it asks, but weaker in its case: the job had ended, and the victim was always one host. **Restored:** `a_crashed_run_goes_on_whichever_host_has_a_flipped_digit`, which fails at ac2ff59. |
| 5f4cf09 | Judged above already. A second reading agrees. |
| 61742b1, three tests that resume a failed run | Stricter about answers: one asked for the bug. Each still requires its answer, once an option names what was mended. |
| 528bfc7, `test_pieces_that_no_header_counts…` | Stricter: a missing piece is refused in both cases. |
| ded6f09, first lines `0,1,2`, and a lone `cut_out.1.hdf5` | Stricter about answers, and weaker about availability: each may mean two things, and must now be refused. Both are still read once the message's remedy is applied. |
| ded6f09, a kept column of zeros, and the times of two copies | As strict. Each keeps its assertions, and the unwritten column has a test of its own. |
| 42023a3, the masks of unsigned columns | Stricter: it asserts that astropy masks the row. |
| d012e70, `ABlockThatIsReadOnce…` | The test judged speed. Without a slow reply it makes the old assertion. |
| 5351f70, the tasks of an aborted attempt | As strict for tasks. The case of a thread went to tests/known_bugs, with the half of the fix that was undone. |
| 0fd35bf, the planted `prepare-dropped-before-view-change` | As strict. It plants the same bug, which a directed test catches. |
| da7630c, `commit.pml` | As strict, by reading. It adds the code's new step, the old step remains possible, and no assertion or bound has changed. |
| 76bc412, the script of a failed `drop` | Replaced by a test that kills the only worker at each fsync. The script passes too. |
| `sim_hosts.cc`, `accuracy_test.cc`, `heal` in `namespaces.py`, imports and lists of sources | As strict. The first 26 hosts keep their names, and the new arguments default to what was used before. |
| c177189, a host that is brought back while it is cut off from all | Weaker: the case left with the part of the fix that was undone. **Restored** as a case of the open bug `two-hosts-that-are-cut-off-at-once-do-not-rejoin`. |
| ca34741, four tests of a job's cause | As strict. Both workers start before the first report, and nothing else has changed. With a slow launcher three old tests fail, and the new ones pass. |
| f42d6dc, the set-up of `SmallReadsTest` | As strict. It asks for a prompt reply too, within the same limit, and no test's body has changed. |
| `test_storms.py`, which failed when a pause fell at a job's end | Unchanged. It showed [a bug](bugs/worker-paused-after-leaving-holds-the-launcher.md), since fixed. |

### The promises

[tests/promises.md](../tests/promises.md) has all 139 promises of ac2ff59, and 18 more. Only P87 has other words: a repair in place of a refusal. Every test that it names exists.
P43 had none, and now has one. P100, P131 and P141 have none.

docs/guarantees.md keeps the four promises word for word. It asks for more of the operator, or assumes more, in four places. One was in that list's last table, and the other three now are.

## At db1b355, and the long runs

A sixth independent check ran the same three sets, once each, at loads of up to 210.

| Jobs | Seed | How many | Faults | Commits | Reads | Jobs with a breach |
|---|---|---|---|---|---|---|
| the usual ones, declared | 23000 | 26 | 125 | 1,283 | 402,524 | **1** |
| the usual ones, with nothing declared | 23100 | 26 | 122 | 1,446 | 327,741 | **6** |
| the added kinds | 23200 | 14 | 140 | 2,885 | 288,569 | 0 |

No commit was lost, and no read was wrong. The six are `added-host-with-its-own-variable-is-refused`. In the job of seed 23025 the ledger's only member kept crashing on a damaged database,
which is a form of `damaged-etcd-member-with-no-second-ends-the-job`. The `verify` that db1b355 adds to a test of exports only makes it stricter.

| Run | Commit | Result |
|---|---|---|
| The workers' simulator, 100,000 seeds from 10,000,001 | fcb688c | None failed. The million has not been run. |
| The launchers' simulator, 100,000 seeds from 10,000,001 | fcb688c | Two failed, of one cause: [wiped-host-misses-the-last-hosts](bugs/wiped-host-misses-the-last-hosts.md). Both pass with its fix. |
| All jobs of the outside check | 0ed7216 | 86 jobs, 835 faults, no breach |
| The soak with `--nbody`, two hours | fcb688c | 25,477 epochs. **Etcd's memory missed the mark of 10%,** as in [earlier soaks](soak.md): it rose from 57 to 66 MiB. Nothing else grew by more than 4%. |
| `make lint` | 7d4f477 | Passed |

The inside check's long form and the main job on 1,000 workers have not been run since the fixes.

## At ece5751

6 January 2027. One independent check ran the saved check and a copy with more kinds, before and after the first fixes that followed 46f49e0. Another ran both at ece5751,
side by side, at loads of up to 274. There each job ran once, and the judge caught all 21 falsified records in both runs of the usual jobs.

| Commit | Jobs | Seed | How many | Faults | Commits | Reads | Jobs with a breach |
|---|---|---|---|---|---|---|---|
| 46f49e0 | the usual ones, with nothing declared | 30000 | 26 | 141 | 1,977 | 571,152 | **6** |
| 46f49e0 | the usual ones, declared | 30100 | 26 | 160 | 2,358 | 494,021 | 0 |
| 46f49e0 | the added kinds | 30200 | 14 | 129 | 4,974 | 493,539 | **1** |
| 46f49e0 | further kinds | 30300 on | 39 | 1,704 | 4,336 | 1,086,840 | **9** |
| 46f49e0 | one host | 30600 on | 21 | 1,036 | 2,143 | 707,011 | 0 |
| 46f49e0 | injected `bad_alloc` | 30800 on | 22 | 2,852 | 3,309 | 386,091 | **2** |
| 143f3c4 | the usual ones, declared, and the added kinds | 31100 on | 53 | 583 | 6,568 | 1,129,838 | 0 |
| ece5751 | the usual ones, with nothing declared | 33000 | 26 | 137 | 1,686 | 505,489 | **3** |
| ece5751 | the usual ones, declared | 33100 | 26 | 148 | 2,123 | 502,013 | 0 |
| ece5751 | the added kinds | 33200 | 14 | 152 | 4,540 | 474,468 | 0 |
| ece5751 | further kinds, with five removals of etcd's sockets | 33300 | 9 | 658 | 728 | 185,049 | 0 |

The further kinds are random programs of nested loops, more of the library's calls, and accidents to a host. At ece5751 no commit was lost, and no read was wrong.
Allocations did not fail there, and the jobs of one host were not run again.

| Jobs | What the record showed |
|---|---|
| Five from 30000; 33005, 33015, 33016 | The open bug [added-host-with-its-own-variable-is-refused](../tests/known_bugs/added-host-with-its-own-variable-is-refused) |
| 30008 | Rank 0 was killed after the last barrier. That is documented, but breaks P72: [an open bug](bugs/rank-0-lost-after-the-last-barrier-needs-a-resume.md). |
| One from 30200 | The check's own driver killed `etcd --version` |
| Four from 30300 on | [removed-etcd-sockets-go-unnoticed-and-stop-the-job](bugs/removed-etcd-sockets-go-unnoticed-and-stop-the-job.md) |
| Five from 30300 on | An injected `bad_alloc` on an I/O thread ended the job |
| Two from 30800 on | [out-of-memory-in-a-commit-repeats-the-phase](bugs/out-of-memory-in-a-commit-repeats-the-phase.md) |

### The scripts of the bugs of ac2ff59

At 78c8c2f, 129 of the 131 held.

- That of [one-digit-in-a-json-file-stops-all-hosts](bugs/one-digit-in-a-json-file-stops-all-hosts.md) gave no verdict. It reads a file that is gone.
- That of [ledger-record-outgrows-etcd](bugs/ledger-record-outgrows-etcd.md) **failed,** and kept no log. To find the cause it was repeated, and ended alike in 2 of 12 runs there, and in none of 37 at ece5751.
  In those two the list fitted, but had only one real host. The other two came later, and were refused for a variable of their own.
  That is a wider form of `added-host-with-its-own-variable-is-refused`, and needs no stand-ins: if all listed hosts but one join later than `--start-timeout`,
  the job refuses the hosts that it waits for, and fails. It shows at 46f49e0 and ece5751, and not at ac2ff59.

### Changed tests

| Change | Verdict |
|---|---|
| 0bd5d18, 29d6eae, two planted bugs | As strict. Only a line of context has changed. |
| 29d6eae, `reopened_from` | As strict. No assertion has changed, and in 32 real crashes the disk was as the helper now assumes. |
| 3cc6247, `silently` | As strict. The damage and the waits are the same, and with `--scrub-rate 0` the job loses data. |
| cd66d88, the mapped file of blocks | As strict. It still fails at 46f49e0. |
| 47a1ca9, two tests and a script damage etcd's checkpoints too | As strict. Otherwise they would not reach the comparison of members. New tests cover the damage alone. |
| 4fb0f53, `tasks_that_outlive_their_attempt` | It follows the new behaviour, and its checks of the data are as strict. |
| 4fb0f53, 282fd9c, three known bugs' scripts | Accepted. The cases that left them pass, and the new ones show what is still open. |
| ed316a1, 78c8c2f, two tests of a snapshot's softening | Not weaker. The assertions remain. The added options only pass new refusals, which have their own tests. |
| 493124c, 30393e8, tests of this series | Not weaker. The second compares each point's group, and not only their number. |
| 58feaa7, the Ewald oracle | Stricter. It is within 1.3e-9 of separate sums, and was off by up to 25% across faces. |
| f8cea19, 0bd5d18, 230e847, 59b71b4, 3e1473f, scripts of fixed bugs | Replaced by tests that are as strict. |
| 74b5997, hosts named like a store's folders | Stricter. It adds a job without lock files. |
| b07ba0b, the late task that only writes | The test was wrong: a read in a sync rightly ended 5 of 40 tasks. It has the same assertions, and fails if the warning is taken out. |
| 1497f6b, the stand-in for ssh; imports | Nothing has changed. |
| 0b490f3, a5ac104 | Undone with their tests. Both cases are scripts of open bugs. |

These had no verdict, and were judged by the check at ece5751:

| Change | Verdict |
|---|---|
| 47a1ca9, 29d6eae, 3cc6247, removed scripts | Each passes as it was at 46f49e0, with the helpers of that commit. |
| a11dd0f, a case left a known bug's script | It passes unchanged, and its test requires the exact answer. |
| d8df7f9, 62b4043, afc439f, 528e1ae, scripts removed or narrowed | Each old script passes unchanged at fe21e1d, and has a test in its place. |
| d4a5e82, a newline in CSV | The test left with its fix, and the known bug's script is back unchanged. |
| 07fc614, coordinates in Mpc | Stricter about answers, and weaker about availability. The file may mean two things, and must be refused. Both remedies must give the right counts. |
| d912ce0, `SimSocket::is_busy` | By reading, it follows the change to the real server. No oracle or limit has changed. |
| 5985b9e, `--points` | As strict without the option. |

### The promises

At fe21e1d [tests/promises.md](../tests/promises.md) has all 139 promises of ac2ff59, and only P87 has other words, as before. Since 46f49e0 only its column of tests has changed.
docs/guarantees.md promises less, or asks more, in these places. The list's last table has none of them.

- A retry in which the program's own threads write is rolled back too, so a program that calls `recover` gets one more `EpochAborted`.
- An error amid a commit or a rollback ends the worker, and counts as a crash. So the limit of twelve errors (P66, P147) does not bound it.
- A copy of a store on a site's etcd needs an operator. So does a folder that `was reopened without it`.
- Finding another program's writes now names a local file system with leases as a condition, though it promises more on one.
- The known gap is narrower, but now names the only member's damaged log, and its database that seems ahead of its log.

Two later changes were judged by further checks:

| Change | Verdict |
|---|---|
| d912ce0, the simulated network | It hides nothing, since it follows the real one. With both changes taken back, the seed and the test on real sockets fail. |
| 4cb6c83, two `Advice` tests | Accepted at first, but the tests had been right: [the system was wrong](bugs/cut-off-host-prints-a-restart-after-a-programs-error.md). **Restored** as they were. |

### The long runs

All shared the machine with other work, at loads of 50 to 270.

| Run | Commit | Result |
|---|---|---|
| The workers' simulator, 210,000 seeds from 20,000,001 | 46f49e0 | One failed: [reply-to-a-lost-machine-keeps-its-buffer](bugs/reply-to-a-lost-machine-keeps-its-buffer.md). It passes with that fix. The million has not been run. |
| The inside check, 9 jobs from seed 51000 | 942183a | 450 faults, and no breach in any record. **One job failed,** as a host did not rejoin: [an open bug](../tests/known_bugs/host-without-the-jobs-wrapper-is-taken-for-another-job). |
| The inside check, 3 jobs of three hosts from seed 49000 | 942183a | 168 faults, and no breach in any record. **One job failed** at its end: [an open bug](bugs/rank-0-lost-after-the-last-barrier-needs-a-resume.md). |
| The inside check, 2 jobs of four workers a host from seed 53000 | 942183a | 112 faults, no breach |
| `make demo` and `make test` in a fresh Debian 12 root | 282fd9c; cdae505 | The demo worked. 2,003 tests passed, and one failed, which was wrong: see b07ba0b above. |
| `make test` on 2 cores | 46f49e0 | The release build's unit tests, 1,212 tests of pytest and the short outside check passed, in 112 minutes. It was stopped after 160, in the ThreadSanitizer build, and nothing had failed. |
| `make lint` | d912ce0 | Passed |

## Changed tests after 5b1c817

Each was judged by someone who did not make it. The scripts of the ten bugs that were closed, each as it was before its removal, pass at 113e6e5.

| Change | Verdict |
|---|---|
| ec65fda, edca6fe, 10ac7f7, c85030f, ebf9a70, c1e0c04, 94ea993, fdb17b1, scripts of fixed bugs | Accepted. Tests have taken their place. |
| e0951f7, 93ed85e, two more such scripts | Accepted for their own cases. What is left of each is a new open bug: [a folder in its copy's job](bugs/folder-that-joins-the-job-of-its-copy-is-refilled.md), and [overlayfs](bugs/mapping-without-a-descriptor-on-overlayfs-leaves-one-copy.md). |
| 6bc7e34, f70724e, 32eadbe, b89e3a3, 4fda6ff, four known bugs' scripts narrowed | Accepted. The old cases are fixed and have tests, and the new ones show what is still open. That of b89e3a3 was only read. |
| e1df936, a second case in a known bug's script | The first is unchanged. |
| b91c53d, `erase_marks` | As strict. It compares bytes, and erases the same marks. |
| ebf9a70, the CSV fuzzer | Not weaker. It has one more dialect. |
| 94ea993, the printed rebuild of an unfinished run | As strict. It had required the guess behind a wrong answer. It now requires the refusal, and then the same answer. |
| 94ea993, 251c8a6, the `Advice` tests | The first left them unchanged but weaker, since `--resume` now stood in a condition. The second makes them stricter: each requires the exact command, and a planted guess fails all four. |
| 6387f88, d15fd83, tests of this series | Not weaker. The first has the same assertions, and fails at 5b1c817. The second only adds lines. |
| 735c763, the save gate's fixture | As strict. It makes the same calls in the same order. |
| 4fda6ff, the writer that wakes | As strict. It runs without locks, where the copy can't hide a second write. With locks, a new test requires that neither column is harmed. |
| 3946328, 66dbe53, slow hosts | Undone. A test of this series now requires the refusal where it had required the admission, which [gave a wrong answer](bugs/slow-hosts-of-another-job-are-taken-in.md). Its other two cases are as they were, and the known bug's script is back unchanged. |
| 113e6e5, a mapping on overlayfs, a test of this series | **Weaker:** it keeps a descriptor, and still fails at 5b1c817. Accepted only because that part of the fix was undone, and the old case is the script of an open bug. |
| eafd0f4, 1b72bc9, 3c50ea7 and the rest | They only add tests, imports or libraries. |

## The last checks

6 January 2027. Three independent checks hunted for an hour at 5b1c817, in the core, the clients and the operator's tools, and found 20 bugs. Others then attacked each fix, and found more.
One fix that had made things worse was undone, and a part of another. So expect that bugs remain. All runs shared 32 cores, at loads of 100 to 1,090.

| Commit | Jobs | Seed | How many | Faults | Commits | Reads | Jobs with a breach |
|---|---|---|---|---|---|---|---|
| 5b1c817 | the usual ones, with nothing declared | 34000 | 26 | 156 | 3,558 | 809,360 | **5** |
| 5b1c817 | the same | 41000 | 26 | 130 | 1,456 | 351,605 | **6** |
| 5b1c817 | the usual ones, declared | 41000 | 26 | 130 | 1,371 | 301,419 | 0 |
| 5b1c817 | the added and further kinds, and one host | 41100 on | 42 | 937 | 4,471 | 694,053 | 0 |
| 5b1c817 | new kinds | 41300 on | 25 | 677 | 4,300 | 1,016,031 | **2** |
| 113e6e5 | the usual ones, with nothing declared | 45000 | 26 | 105 | 788 | 250,851 | **6** |
| 113e6e5 | the usual ones, declared | 45100 | 26 | 145 | 1,622 | 366,310 | 0 |
| 113e6e5 | the added kinds | 45200 | 14 | 117 | 2,382 | 321,683 | 0 |
| 113e6e5 | further kinds | 45300 | 9 | 460 | 247 | 88,507 | 0 |
| 113e6e5 | a site's etcd | 45400 | 4 | 125 | 711 | 181,147 | 0 |

No commit was lost, and no read was wrong. With nothing declared, every breach was a refusal that prints `--may-differ`: [added hosts and resumes](../tests/known_bugs/added-host-with-its-own-variable-is-refused),
and in seed 45019 [a late host](../tests/known_bugs/late-listed-hosts-are-refused-for-their-own-variable). The two from 41300 on were probably the check's own bridge, which changed its address.
One of them led to [a bug](bugs/rebuild-gives-up-after-a-short-stall-of-etcd.md). After 113e6e5 only [`match`](bugs/resumed-match-keeps-an-older-count-of-none.md) has changed.

At 113e6e5, 130 of the 131 scripts of ac2ff59's bugs hold. That of `one-digit-in-a-json-file-stops-all-hosts` reads a file that is gone. A copy that tries each host as the victim holds.

| Run | Commit | Result |
|---|---|---|
| The whole outside check | 5b1c817 | 86 jobs and 834 faults. **One job failed:** [host-with-a-failing-disk-outlasts-its-job](bugs/host-with-a-failing-disk-outlasts-its-job.md). It passed with that fix. The 551 other cases passed. |
| The inside check, from seeds 51000, 49000 and 53000 | 113e6e5 | 412 faults, and no breach in any record, but **eight of the 14 jobs failed.** Seeds [51000](../tests/known_bugs/host-without-the-jobs-wrapper-is-taken-for-another-job) and [53001](bugs/rank-0-lost-after-the-last-barrier-needs-a-resume.md) met open bugs. Six stood still for 150 s in the same minutes, at a load near 1,000. In the two whose logs were read, the ledger took up to 6 s to answer, and a lease lasts 1 s. |
| Those six again, unchanged, at a load near 200 | 113e6e5 | Five passed, with 56 faults each. In seed 51004 the driver found no worker to kill, as both had rightly stopped for damaged files. With e5297a5 it waits for one, and that job passed too. An independent check found that change as strict. |
| The workers' simulator, 250,000 seeds from 20,210,001 | 5b1c817 | **Seed 20425192 fails,** also at 113e6e5. Both copies of some blocks are lost, and the job waits for an absent worker, as it should. It says `DataUnavailable` 2.6 s after the simulator has given up. The simulator's limit was left as it is. |
| The same, 100,000 seeds from 21,000,001 | 113e6e5 | None failed. With the 210,000 at 46f49e0, that is not the million that was planned. |
| The launchers' simulator, 100,000 seeds from 30,000,001 | 14b5df2 | **One fails:** [an open bug](../tests/known_bugs/launcher-gives-up-just-after-its-obstacle-has-gone). Before 14b5df2 three more had failed, as a simulated learner answered a read that a real one refuses. An independent check confirmed that on etcd 3.4.23, and that three planted bugs about damaged members are still caught. |
| The soak with `--nbody`, two hours | 5b1c817 | 25,416 epochs, and no breach. All 58 snapshots have the bytes of the run without faults. **Two figures missed the mark of 10%:** etcd's memory rose from 57 to 67 MiB, as [before](soak.md), and the store of `nbody` from 5.1 to 5.7 MiB. The cause of that was not looked for. |
| The main job on 1,000 workers, 4 million points, with a failure timeout of 20 s | 5b1c817 | The clean run passed. Under faults it got to epoch 25 of 106, at a load near 400. Then **a host that was brought back gave up** waiting for the ledger, whose members were still being changed. The faults lasted ten times as long as usual, but `--start-timeout` had not been raised. So no digests were compared. |
| The same | 58256ef | Stopped during the clean run, since it starved the other checks |

## Changed tests after 5cf8f16e

Each was read by someone who did not make it. After b7e1ac04 that covers every changed or deleted line in tests/, apart from tests/known_bugs.

| Change | Verdict |
|---|---|
| 4cdc2a38, the launchers' simulator: a new generation after a loss | As strict. The model now does what a real view change does, and no rule of the oracle has changed. |
| 4cdc2a38, a rebuild may undo the last commit | **Weaker,** and accepted. It takes two or more hosts lost since that commit, with every record of it, and only one loss is promised. Earlier commits must still stay. |
| cef5d398, the simulated operator rebuilds a store that stays shut | **Weaker:** any stall beside an empty disk passed. 33c43615 mends that: a launcher must have said that it waits only for hosts that were struck off. That wait is the cost of a fix for lost data. |
| 88d8c88c, `sim_hosts` | As strict. The new behaviour is off unless a test asks for it. |
| a4092de7, 6b9fc620, `namespaces.py`; `test_drain.py` | As strict. They add helpers and tests, and wrap lines. |
| b296ed47, `test_notebook.py` | As strict. The assertions on the values are the same, and the new refusal is required too. |
| 906ba44d, `g/h` and `W h-2` | They follow the new rule that a doubtful `h` stays a text. The case `g/h` was dropped, and 33c43615 has put it back. |
| 1f739779, the script of substeps of light bodies | Stricter. Global steps had become the default, so without `--individual-steps` it could not fail. |
| c298b2d4, a rollback may be reported by any host | As strict. The limit is still 60 s, and the later assertions are the same. |
| f9df2015, 47914c4a, two tests for the script of a restored etcd | The second has the script's faults, and also checks each phase's outcome. It asked for one commit afterwards where the script asked for ten: **restored.** Its waits are the suite's 90 s for the script's 20 s, which bears only on speed. |
| 10d73bcb, the advice may also name the huge copy | As strict. The stale file must still be named, and the case without one still requires that such copies are taken. |
| 8d4ef552, `tasks_that_await_a_recovery` | As strict about the data: each task still counts once. It now requires a refusal where it required a write, and `drivers_that_wait_in_any_way` covers the programs that must work. |
| bb0a0342, the manual's example of individual steps | The test is unchanged, and still requires substeps and snapshots. It no longer runs an unbound gas, whose [new cost](bugs/steps-follow-only-the-net-acceleration.md) is recorded. |
| 9cba9630, b8d2191a, a row of totals and unnamed velocities | Accepted. The scripts wanted a guess. The tests require a refusal, and the right rows or neighbour once its advice is followed. |
| `verdict` of the two storms, `crc32c`, `stop_at_a_checkpoint` | As strict. The code has only moved, or takes more options. |
| An output that has grown by zeros, and the column `Drift` | Stricter. Each adds a case. |
| 29e28bb9, a remark below commented names | **Weaker,** and accepted only because that fix was undone. The dropped case is the open bug `remark-becomes-the-names`. |
| f7c3d883, the column `birth` | **Weaker.** It records that such a column now needs `--box`, which is a cost of b8d2191a. |
| 6d98c255, threads that write through an event loop | **Narrower.** A thread that an old thread starts after the abort is no longer covered. That is a known issue. |
| fa23c371, `job.sbatch`; 0d2ca732, another build of Python; the witnesses of a simulated opening | As strict. |
| bb0a0342, the oracle of steps | The 6.5% for nuclei is within the leapfrog's bound. Two cases run for a shorter time than their scripts did. |
| Barriers in the tests of aborts | The assertions are the same. They no longer cover a late `recover` that spans two aborts. |
