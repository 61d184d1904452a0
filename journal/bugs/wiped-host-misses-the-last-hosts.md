# A host with an empty folder did not find the few hosts that were left

**How it showed.** In seed 10038010 of `simulate_launchers`, a job of twelve hosts was down to three, and one of them was wiped and launched again. It said "only 1 of 12 hosts answer"
for 70 seconds and ended, though the other two were at work. With three hosts left of 400, that was the usual outcome.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A launcher asks one seed, three neighbours and one random host in each round. When the first four were down, a round took up to four seconds, and finding the job was left to
a few dozen random draws.

**Fix.** A launcher that has heard too few hosts after ten seconds goes through the whole list in turn, 100 hosts every four seconds. It stops once it has its sample of five answers,
so a start of hundreds of hosts does not ask all pairs. The seed runs as before up to that launch, and then passes.

**Test.** tests/sim/launchers/search_test.cc, with three hosts left of 26 and of 400.

**Cost.** While fewer than five hosts answer, a launcher that looks for its ledger tries up to 25 more connections a second.

**Independent check.** Both tests fail without the fix, and the seed passes with it. With real launchers, a wiped host that listed 400 addresses joined the only two that were up, halfway down the list.
Hundreds of launchers that all go through the list at once were not tried.
