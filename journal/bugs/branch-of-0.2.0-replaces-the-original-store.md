# A branch that 0.2.0 had made could replace the original store

**Found by** reading an earlier fix.

**How it showed.** It was the remainder of [checkpoint-of-a-branch-overwrites-the-original-store](checkpoint-of-a-branch-overwrites-the-original-store.md).

**Cause.** That fix counts branchings, and 0.2.0 kept no count.

**Fix.** 0.2.0 did record the text of `--from`, in the store and in its checkpoints. Where there is no count, a checksum of that text stands in for it. A plain 1 would have confused a branch with its own branches.
Nothing is left to tell by if 0.2.0 has restored such a branch again without `--from`, since it then erased the text.

**Test.** `ABranchOfAReleaseThatKeptNoCountIsNotTheSequelOfItsSource` in tests/unit/checkpoint/format/format_test.cc.

**Cost.** A store that 0.2.0 restored without its `--from` no longer matches the branch's older `--dir` or checkpoints. The refusal names both ways on.
