# The pull of light bodies on a heavy one was lost in float32

**How it showed.** 99 bodies of mass 0.01 and one of 1e10 lay within 1e22, as with lengths in cm and masses in solar masses. The pull on the heavy one, 1e-44 without G, had a bit or none, and `--accuracy` was missed with exit code 0.

**Cause.** The refusal of forces that float32 can't hold looked only at the total mass.

**Fix.** It also looked at the mass beside the heaviest body. [A later fix](pull-on-several-heavy-bodies-underflows-float32.md) measures the pull itself instead.

**Test.** `APullOnTheHeaviestBodyThatFloat32WouldLoseIsRefused` in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** Such a catalogue needs other units. Bodies without any mass are accepted as before.

**Found by** an independent check of the clients' calls.

**Independent check.** A star among 3,000 bodies of 1e-30 of its mass is still accepted, and has the bits that it had before. With a mass of 1 beside one of 1e10, a cube of 1e22 was off by 2.5% and is now refused.
So was one of 1e20, which had met the default accuracy. One of 3e19 was accepted.

**A second check.** The case is refused. But [two heavy bodies still passed, and some right catalogues were refused](pull-on-several-heavy-bodies-underflows-float32.md).
