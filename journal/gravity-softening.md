# Gravity: the spline, and a length for each kind

Times are CPU microseconds a point in memory, measured as in gravity-periodic.md.

## The spline

A code may use multipoles only beyond the spline's reach, and sum all pairs within it. That is quadratic in a softened core.
But the spline's potential has four continuous derivatives, as many as our series use. So multipoles work within the reach
too, with a factor on each radial derivative, and with the same test of their error as Plummer's. A sphere of 100,000 points whose
core lies within the reach takes 0.4 pairs of bunches a point, with either kernel.

Sources beyond the reach are sorted out first and take the plain loops. The loops are compiled for each kernel, so the main job's
do not change. On 300,000 of its points the spline took 0.57 to 0.79, and Plummer's kernel 0.52 to 0.61.

Errors are larger near the spline's joints: up to 1.4 times the setting, where Plummer's reached 0.8. Cells that are smaller than
the reach now get a lower tolerance.

## Kinds

Two kinds are mixed everywhere, with lengths in a ratio of four. The points are a Plummer sphere of 100,000, and the accuracy is 1e-3.

| Kernel, shorter length | one rms length for each cell (4e75ce9) | rms error | a multipole for each kind | rms error |
|---|---|---|---|---|
| Plummer, 0.003 | 1.5 | 3.7e-4 | 1.7 | 4.9e-4 |
| Plummer, 0.03 | 2.9 | 1.1e-3 | 1.1 | 4.9e-4 |
| Plummer, 0.3 | 19 | 3.8e-2 | 1.0 | 4.0e-4 |
| spline, 0.03 | 8.8 | 6.3e-4 | 1.6 | 6.4e-4 |
| spline, 0.3 | 89 | 1.4e-4 | 1.0 | 4.6e-4 |

With one length for a cell, the spline must open every mixed cell within its reach. Plummer's errors all have one sign, so they add
up although each cell passes its test. A multipole for each kind is exact and needs no such test, and it is less code. It costs 112
bytes a node for each kind, and about three times the time of a single length on the main job's points. With one length the tree is
as it was.

## A wrong potential

A point was kept from acting on itself by putting it 3e18 of the solver's units away. That left it 3e-10 of its own mass over the size
of the whole set, which is a third of the potential that a planet of 1e-9 gives its star. Its mass is now left out as well.
