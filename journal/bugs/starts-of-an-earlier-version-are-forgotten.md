# Hosts that crashed under fcb688c, and came back under a later version, ran their program again

**How it showed.** Two hosts crashed after the last barrier, and were brought back with a newer build. Six steps that each add 1 gave 12, with exit code 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The lines of `launcher.starts` [had become JSON](loop-after-a-trial-mixes-two-values.md), and the old ones were passed over as torn.

**Fix.** Their command, launch and fate are read. Their checksum of the variables has no use any more.

**Test.** `Starts.TheLinesOfAnEarlierVersionAreRead`. By hand, the hosts are now given the choice.

**Cost.** None.

**Independent check.** Two hosts crashed after the last barrier, and their lines were rewritten by hand in the form of fcb688c. The same command was refused, and `--resume` gave the right answer.
