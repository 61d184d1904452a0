# `match` remembered for good that its output's disk had been full

**How it showed.** A program ran `nbody`, and then `match` into a file whose disk was too full. Room was made, but every `--resume` said again that there was none. Only starting over helped.

**Cause.** The verdict was saved with a phase, after which the trees and counts were dropped. A resume replayed it, and never looked at the disk.

**Fix.** A resume that comes to that verdict runs one more phase, which looks again, and is saved only if there is room. The search then begins again, since its trees are gone.

**Test.** `test_a_match_that_had_no_room_is_resumed_once_there_is` in tests/cluster/test_full_disks.py.

**Cost.** The resume builds the trees and counts again. If it still finds no room, its refusal is the error of a phase, like that of a path that can't be written. So a program that catches that second refusal and goes on can't take in a replacement, or be resumed.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. A command that the version before had refused, and a program on three hosts, were refused again while the disk was full, and then wrote the pairs that SciPy finds. The program also took in a replacement.
But the fix broke programs that catch the first refusal, which [is mended](caught-refusal-of-match-cannot-be-replayed.md).
