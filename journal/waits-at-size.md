# What the job waits for between its loops

[full-size.md](full-size.md) found 41 s of short phases, and 12 to 24 s around each save and each end of a loop. Its samples came once a second, so it could not say what a sync of 0.6 to 4 s had waited for.

## The question for 100 machines

On one host a short phase takes 20 to 150 ms, with no step standing out, since its network and its one disk are equally quick for all. On separate, busy machines: is a short phase slow in its body, its drain,
its prepare or its rounds, and is it the same machines each time? And what do the last items and the last drains of a loop wait for? With `EPOCHARRAY_LOG=debug` each worker now logs those times, and `bench/timeline/syncs.py` makes a table of them.
Sets of 8 have had no tails, so this takes 100, with the full share each, as far as the end of the first step.
