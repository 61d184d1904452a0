# `fof` had room for only 32 links for each point

**How it showed.** It was found by reading. Each point of a sparse sheet may touch more than 32 parts of a far denser
slab. If a whole item of the sweep is such a sheet, the job ends with an error, in every attempt. That takes thousands
of items, so it was shown only with less room.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The shuffle of the links is sized before they are found.

**Fix.** An item that has too many links reports their number, and sends no more. A second sweep then finds all links
again, with room for the largest item.

**Test.** `Searches.GroupsWithMoreLinksThanThereIsRoomFor` in tests/cluster/programs/searches.cc, which lowers the room
with the new `Settings::links_per_point`.

**Cost.** One more sweep in that case, and nothing otherwise.

**Independent check.** 45 runs of `fof` on up to 500,000 points near percolation, in open space and in a box, had their room lowered so that the second sweep ran. In most, a worker
or the launcher was killed at a random time. All gave the groups of SciPy, with the numbers and centres of a run that had room.
