# A run that ac2ff59 had stopped could be finished by neither version

**How it showed.** ac2ff59 was stopped in `fof`, `pairs`, `match` or a large periodic `nbody`. `--resume` with this version failed, because those phases
have changed. By then it had raised the ledger's format, so ac2ff59 refused the store too.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A run without a recorded command was taken up by any `--resume`, and its phases were compared only after the job had begun.

**Fix.** Such a run counts as one of another command. `--resume` is refused before the ledger or a worker's disk is written, and says to finish the run with
the older version. So is a job that runs `ls`, `verify` or `drop` while the run is unfinished. `--resume-changed` still tries, and the error says what that risks.

**Test.** `Runs.TheUnfinishedRunOfAnOlderVersionIsLeftAloneUnlessAnOptionSaysOtherwise`. By hand, ac2ff59 was stopped in `fof`, on one host and on two.
This version refused it, and ac2ff59 then finished it.

**Cost.** An older version's run whose phases have not changed needs `--resume-changed` too.

**Independent check.** At fcb688c, on one host and on three, ac2ff59 finished its run after this version's `--resume`, `ls`, `verify`, `drop` and `true`. It could not after `--rebuild-ledger`, though the
refusal that followed said that nothing was changed. Nor could it after `export --dir`, which warns and then commits.
The first [is mended](refused-rebuild-closes-an-old-store.md). The second is no matter of versions, since ac2ff59's own `export` ends the run too:
see [what an export keeps of a run](hosts-brought-back-after-an-export-begin-again.md).
