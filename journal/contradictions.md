# Nineteen places where the documents disagreed

An independent reading of the documents at 5cf8f16e found them. Where a promise was broken, the system changed. Where a page was only wrong, the page did.

| The subject | What changed |
|---|---|
| Three disks record a commit, but not with unequal racks | The system: three do with any racks. |
| The loss of one of two racks could undo the last commit | The system, for commits that both racks made. What one rack saves alone is in the known issues. |
| A refused assignment in Python could be partly written | The system |
| A run pruned what `epocharray checkpoint` had saved | The system |
| Which options the program of `run` may not have | reference.md names `--checkpoint` and `--from`. |
| With `--checkpoint`, any commit replaced a stopped run; and so did the same command on one host | The system: only `--start-over` does. |
| A finished named run "does nothing" | `--help` says that it repeats no phase. |
| "Only a derived array" has one copy | The README also names a job of one machine. |
| `Store::open` could open the commit before the last | The system |
| `verify` "changes nothing" | operations.md says that its job rebuilds lost copies. |
| A host that hears from nobody keeps trying | reference.md has the exception for one that has just started. Two that are cut off together are a bug. |
| Mixed processors round differently | The system: see `loss-on-mixed-processors-changes-the-result`. |
| A derived array could get other values | The system |
| "A held checkout does not change" | guarantees.md names the worker's own writes. |
| Which starts need `--rebuild-ledger` | Nothing. The changelog's line is about a store without racks or drains. |
| 200 bytes of disk for a particle | cosmology.md says 400. Three steps of 884,736 particles peaked at 206 each, by `du`, and the limits of files.md and nbody.md add up to 308. |
| A drain "aborts no epoch" | `--help` names the aborts of a program that calls `sync`. |
| tests/promises.md lacked a quarter of the promises | It has them, and tests/layers checks that the tests which it names exist. |

## Promises that had no test

Old stores, the names of runs, blocking checkpoints, the page on the format of checkpoints, and a drain under a program that calls `sync` now have one.
Only the last found something. operations.md said that such a program gets one `EpochAborted`, "with nothing to repeat". It gets two, since a drain changes the view
once to begin and once to end, and what the program does before it hears of one is rolled back. Each step is still saved once.
