# After a `drop` of an array that a stopped run uses, `--resume` may get zeros

**Seen by** an independent check of the operator's tools.

**What we found.** A program that opens its arrays at its start fails on the resume, and names the array. We tried that with phases and with syncs, for an array that the run had made, and for an older one.

Only a program that asks for the array anew after the point of the resume, with `job.array`, gets a new one of zeros. That call means "open or create", and the operator has said that the old one is to go.
It is also how a resumed run [replaces a result that was dropped to make room](../bugs/drop-breaks-the-replay-of-a-resumed-run.md), so it can't be refused. `job.open` never creates an array.
