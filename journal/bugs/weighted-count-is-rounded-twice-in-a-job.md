# An exact sum was rounded twice

**How it showed.** Three pairs have the weights 1, 2^-53 and 2^-70. Their sum rounds to 1 + 2^-52, and `ea.pairs` gives that in its own process. With `workers=2`, which runs the command, it gives 1. The error is one unit in the last place, and only for sums very near a tie.

**Cause.** Its digits were added in a long double.

**Fix.** The highest 96 bits, and a sticky bit for the rest, are converted once.

**Test.** `ExactSum.ASumIsRoundedOnce`.

**Cost.** None.

**Found by** an independent check of the science commands.
