# One full disk stopped a job whose other disks had room

**How it showed.** The [run at 3 TB](../scaling-0.2.md#the-full-size) stopped with `OutOfDisk` at the end of its second step. One worker had reached its 24.8 GB, where the rehearsal's mean peak was 20.1.

**Cause.** A worker above nine tenths of its quota stopped choosing itself for new extents, but never told the others. They judged it by the number of extents that it had held at the last commit,
and went on making it an owner or a backup. That step had not committed for 50 s, and several machines that were lost or slow had shifted their shares to others. The run's logs don't show which of these filled that disk.

**Fix.** The rounds about the machines' health, which go on while nothing commits, name the workers that are near their quota. The placer avoids those before it avoids slow ones.

**What it does not cover.** Those rounds need three hosts. The news takes a second or two, so a tenth of the quota must last that long. Copies that a repair rebuilds don't go through the placer.

**Test.** `Disks.ADiskThatIsNearItsQuotaGetsNoBackupsWhileOthersHaveRoom`, in tests/sim/directed.
