# A disk that failed for six seconds took its machine out for good

**How it showed.** While one machine's files refused writes, its restarted worker failed the whole job with "can't
use the data folder". While reads failed, it used up `--max-restarts` within a second, and never came back.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Every error in opening the folder counted as the user's mistake, and restarts for a failed disk counted
like those after a kill.

**Fix.** Under a launcher, an error of the disk in opening the folder makes the worker ask for a restart. Such
restarts come at most 3.2 s apart, and count only once the disk has failed for `--unavailable-timeout` in which the
worker saw no commit.

**Test.** `tests/cluster/test_live_folders.py`: `test_a_worker_whose_disk_refuses_writes_for_a_while_comes_back`.

**Cost.** A job whose disks have all failed for good ends after `--unavailable-timeout`, and no longer at once.

**Independent check.** All files of one machine were made immutable twice for 6 s, with `--max-restarts 2`. Its worker came back both times, and the
answer and `verify` were right.
