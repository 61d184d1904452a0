# Deltas filled a file system that was large enough

**How it showed.** On a file system of 256 MiB, two workers wrote 32 MiB, changed a sixteenth of its rows in each of four epochs, and then wrote another array.
With 80 MiB for that, the program ended with `OutOfDisk`. Now 87 MiB fit. Nothing was lost.

**Found by** the fix of [the same fault with a quota](deltas-fill-a-quota-that-was-enough.md), which left it open.

**Cause.** Only the quota told a store that room was short.

**Fix.** The file of blocks grows in steps, and long steps are refused well before short ones. After any refusal each new block first merges one extent's chains, and after that of the shortest step, all.

**Test.** `Deltas.AreMergedBeforeTheFileSystemIsFull`. It leaves 12 blocks free beside the data, where the deltas take more than 16. With 4, on a simulated disk that keeps no room for manifests, the write still fails.

**Left open.** A merge needs a free slot. If another program takes all room at once, there is no warning, and the deltas stay.
