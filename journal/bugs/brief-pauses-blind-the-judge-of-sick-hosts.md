# Brief pauses of other hosts hid a sick one

**Found by** an independent check that looked for the causes of the failed run on 400 machines, on pretend hosts.

**How it showed.** One of 16 hosts had a link of 10 Mbit/s, and each of the others was paused for 0.5 s once in 15 s. No log named the slow host.

**Cause.** The judge skipped a period if any worker of the whole job had been paused in it.

**Fix.** A pause spoils only the findings about its own machine, and an exam in which that is a witness. A period is skipped if half of the machines were paused. The host is now named after 7 s.
The test of a paused machine's processor counts, so a host that is stopped again and again is taken out too.

**Test.** `PausesOfOtherMachinesDoNotHideASlowLink` and `AMachineThatIsPausedAgainAndAgainIsTakenOut` in tests/unit/cluster/health/judge_test.cc.

**Cost.** None.
