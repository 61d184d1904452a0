# A paused rack stayed out if its disk was over half full

**Found by** an independent check of the latest fixes, on pretend hosts. 0.2.0 does not have it.

**How it showed.** The only host of rack b was paused for some seconds, with its disk 70% full. It woke, set its folder aside, and stayed out with "no room to refill". Every later commit lay in rack a alone.

**Cause.** A rack that returns [keeps its old folder](rack-that-returns-is-erased-while-the-other-has-both-copies.md) until it is refilled, whether or not both fit.

**Fix.** If they don't fit, a folder that this job has written is erased, with a warning, once the other rack's copies have been read and found intact. Any other folder is kept as before.

**Considered.** Staying out keeps one old commit, and leaves all later ones in one rack for as long as nobody looks. Erasing leaves everything in one rack for the length of a refill.
To keep the unchanged extents would be better than both. It needs a round that compares them with the other copies, and was not built.

**Test.** `a_rack_without_room_beside_its_old_folder_is_refilled` in tests/cluster/test_racks.py.

**Cost.** If the other rack is lost during such a refill, no older commit is left to go back to.

**Undone,** with its test, so the bug stayed open. The fix traded a stop for a loss: a rack that returns must keep its old copies until it has new ones.
What is left to try is to give up each old extent only once its new copy is saved.

**Ended** when [one of two racks stopped committing alone](what-one-rack-saves-alone-is-lost-with-it.md). A rack that returns has then missed nothing, and sets nothing aside.
