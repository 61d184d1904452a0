# A slow link was not found at a round trip of 2 ms

**Found by** an independent check that looked for the causes of the failed run on 400 machines, on pretend hosts.

**How it showed.** A link of 20 MB/s among links of 500 held the job up, and no log named it.

**Cause.** The exam sent one round trip of 64 KiB at a time, and so measured latency. No link seemed faster than 65 MB/s, and every one above 16 MB/s passed.

**Fix.** The exam also measures bandwidth, by bursts that double up to 2 MiB in flight. A link is sick if it has a quarter of the witnesses', the job fills a good part of it, and its host's timers are not so late as to explain that.
The old test stays, since it is the one that finds lost packets.

**Trials.** The first guard against late timers assumed a full burst, and so blamed the link of a program that crowds its cores. An existing test caught that.
On a test machine with a load of 70, the host was named after 15 s, and not 5: the witnesses' own bursts were often slow there.

**Test.** `ANarrowLinkIsFoundAtAnyRoundTripAndMustWidenToReturn` and `ANarrowLinkThatTheJobHardlyUsesIsLeftAlone` in tests/unit/cluster/health/judge_test.cc.

**Cost.** An exam of fast links moves 67 MB in all, where it moved 17. The job still takes one at a time, and only of a host that others wait for.
