# Chosen steps, the periodic drift, and an expanding universe

## The length of a step

The criterion is GADGET's, sqrt(2 eta softening / acceleration), because its users know what its 0.025 means. The difficulty is that
one pass computes the forces, gives the opening kick and drifts, so the length must be known before the forces are. A second pass
would rewrite every velocity once more. So a step is chosen from the forces of the step before, and may grow by only a quarter. Only the first step
needs a sweep of its own. On a Kepler orbit of eccentricity 0.9, the energy's error is less than a tenth of what as many equal steps give.

A tree's migration was made for one exact `dt`, which is needed a further step ahead. But it only predicts where the points go, and strays
are allowed for anyway. So it now serves any step within a quarter of its own length. The tutorial's 781 chosen steps never fell back to a full sort.

In a periodic box the prediction and the drift both wrap. An arrival from across a face is kicked with the batch that it lands in, like any other.
A stray that crosses a face makes the boxes above it as long as the whole space, until the next step. With 160^3 particles in twice
the caches, eight steps of 0.05 in ln a from z = 4 took 198 core-seconds and 473,000 misses, with no full sort. Steps too short to move anything took 147 and 251,000.
That difference includes all migrants and the growing clustering, so it only bounds what those strays cost.

## Comoving steps

The variables are the comoving position and p = a^2 dx/dt, with kicks and drifts that are integrals over the background (Quinn et al. 1997).
The velocities are not converted when they are loaded. They stay the file's own numbers, and the constant between those and p goes into the
kicks and drifts. So no digit is lost, and GADGET's and SWIFT's conventions differ by one exponent. The clock is the scale factor and not its logarithm, so that a
run ends at exactly the redshift that was asked for.

GADGET refuses a box whose masses do not add up to Omega_m. We warn, because a snapshot without its gas is a fair input for a few steps.

## The checks, and two wrong guesses

**The pancake.** A plane wave from a = 0.02, whose shells cross at a = 1, compared at a = 0.8, when the densest sheet has 8 times the mean density.
These are rms errors over the rms displacement and velocity, in a box of 100.

| Particles | Softening | Position | Velocity |
|---|---|---|---|
| 24 x 24 x 24 | 0.1 | 1.3% | 19% |
| 24 x 24 x 24 | 0.5 | 0.67% | 4.3% |
| 24 x 24 x 24 | 1 | 0.72% | 0.97% |
| 24 x 24 x 24 | 2 | 3.9% | 6.2% |
| 8 x 44 x 44 | 0.1 | 0.13% | 0.29% |
| 8 x 28 x 28, the test, as GADGET's file and as SWIFT's | 0.5 | 0.21% | 0.35% |

The first row looked like a bug in the integrator. But the exact solution is that of even sheets. Once the sheets of a cubic lattice are closer than the
particles within them, each particle mostly feels the one in front of it, unless the softening hides that (Melott et al. 1997). With particles that are closer
than the sheets get, the small softening is right too. So a cubic lattice meets 1% only with a softening near a quarter of its spacing.

**Linear growth.** The amplitude of a mode at z = 0 over linear theory's, from z = 49, in a box of 1,000 Mpc/h, with chosen steps.

| Particles | Initial amplitude | The three longest modes | Three of type (1,1,0) | (1,-1,1) |
|---|---|---|---|---|
| 16^3 | x 0.02 | 1.004 to 1.026 | 0.971 to 0.979 | 0.940 |
| 24^3 | x 0.02 | 0.998 to 1.004 | 0.987 to 0.990 | 0.973 |
| 24^3, `--accuracy 0.01` | x 0.02 | 0.84 to 1.18 | 0.95 to 1.01 | 0.946 |
| 48^3 | x 0.1 | 1.000 to 1.001 | 0.996 to 0.997 | 0.994 |
| 64^3 | x 1 | 0.999 to 1.001 | 0.985 to 0.993 | 0.992 |

The diagonal modes first seemed to show wrong forces. Their shortfall goes as the square of the lattice's spacing, which is how a lattice of particles
is known to differ from a fluid (Marcos et al. 2006). At the full amplitude, the coupling between the modes of one realization moves
the diagonal ones by another 1%. The third row shows that a nearly uniform box does need the default accuracy.

The tutorial's box keeps the Layzer-Irvine equation to 4e-4 throughout, at ae5287c. With the solver of 57a86e6, which had
no mesh, its worst error was 8e-3. It needs about 1,000 core-seconds: 220 s and 384 s on 16 cores that other work shared. Its haloes scatter about
the fit of Sheth and Tormen, in some bins half as high again, and its correlation function is a fifth below linear theory at 5 to 20 Mpc/h. That was not compared with another code.
