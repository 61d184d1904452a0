# A returning rack ended a job whose data had grown

**Found by** an independent check of [the fix for half full disks](paused-rack-with-a-half-full-disk-stays-out.md), on pretend hosts.

**How it showed.** The only host of rack b was paused while the job's data doubled. It woke, set its old folder aside, and filled its disk in the refill. The job ended with `OutOfDisk`.

**Cause.** The room for a refill was guessed from the old folder's size, and nothing freed that folder if the guess was wrong.

**Fix.** While the last commit lies in one rack and the members in more, the first `OutOfDisk` is only an abort. Its cause tells every worker to erase the folder that it keeps for its refill.
Any worker can see that condition, which matters, since the error may reach a writer on another host first. A better guess would not do: the epoch under way writes too.

**Test.** `a_rack_without_room_beside_its_old_folder_is_refilled[False]` in tests/cluster/test_racks.py.

**Cost.** A disk that is too small even so fails the job one attempt later. If the other rack is lost during the rest of the refill, no older commit is left.

**Undone,** with its test, so the bug stayed open. The fix traded a stop for a loss: a rack that returns must keep its old copies until it has new ones.
What is left to try is to give up each old extent only once its new copy is saved.

**Ended** when [one of two racks stopped committing alone](what-one-rack-saves-alone-is-lost-with-it.md). A rack that returns has then missed nothing, and sets nothing aside.
