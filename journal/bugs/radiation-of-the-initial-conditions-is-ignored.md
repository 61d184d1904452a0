# The radiation of the initial conditions was ignored

**How it showed.** monofonIC scales its initial conditions back with radiation, and its header then has Omega_m + Omega_Lambda = 1 - Omega_r. That passed the test of flatness, of 0.001, and the box expanded without radiation.
A plane wave ended with 1.5% too much power from z = 49, and 3.9% from z = 127. Headers with `w0` or `DarkEnergyConstantW` ran as LCDM.

**Fix.** One function, `Contents::hubble_ratio`, has matter, radiation and w0, wa. The kicks, the drifts and a SWIFT header's age use it. Without the new terms it gives the same bits as before.
The numbers come from the header or from `--cosmology`, and every output records them. They are part of the task, so a resume can't change them.

**Options for a header that names no radiation and lacks a little of 1.**

| | |
|---|---|
| Take the rest for radiation | Right for monofonIC. But densities that were rounded to four digits lack 1e-4 too, and would get the same error with the other sign. |
| Warn | A wrong answer with a warning is a wrong answer. |
| **Refuse, and print both options** | Chosen. The bar is 1e-6: float32 rounds by 6e-8, and 1e-6 of radiation changes the power by 0.05% from z = 127. |

A sum above 1, within 0.001, is still taken as flat: radiation can't explain it. SWIFT's `Omega_nu_0` is refused, since the expansion has no term for massive neutrinos.
`--cosmology 0.31,0.68` for a header without densities still means no radiation. That is the user's own statement, the refusal that asks for it shows `Or`, and the run says "without radiation".

**Tests.** tests/cluster/test_expansion.py. A wave that SciPy's solution of the growth equation has scaled back ends within 0.15% of the plain universe's amplitude, in three other universes.
