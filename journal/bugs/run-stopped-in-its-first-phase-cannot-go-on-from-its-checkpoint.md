# A run that was stopped in its first phase could not go on from its checkpoint

**Found by** an independent check.

**How it showed.** On new disks every option was refused, and the advice went in a circle.

**Cause.** The checkpoint had only the run before, which was another command's.

**Fix and test.** See [resume-after-an-early-stop-skips-the-whole-run](resume-after-an-early-stop-skips-the-whole-run.md).
