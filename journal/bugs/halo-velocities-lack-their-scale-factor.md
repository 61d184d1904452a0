# Haloes' velocities lacked their scale factor

**How it showed.** GADGET stores peculiar velocities over sqrt(a), and `fof` averaged those numbers. At z = 3 a group at 100 km/s was listed with 200, without a unit, a scale factor or a link.

**Fix.** `GroupCatalogue` multiplies by the header's power of the scale factor, and its header has the cosmology and the link. The stored velocities have no unit, so the cosmology now carries that of the peculiar ones, through imports and outputs too.
An output of 0.3.0 in .npy, .fits or .csv lacks it, so its groups get peculiar velocities without a unit.

**Not chosen.** Deriving the unit from H0 or G fails for GADGET-4's own `Hubble`, and for a G that the user gave. Converting any column that `--velocity` names would spoil `SubhaloVel`, which is peculiar already.
A .csv or .npy whose header has only the link gets no comment for it, since other readers trip over that line.

**Tests.** `test_haloes_have_peculiar_velocities_and_their_universe` in tests/cluster/test_expansion.py, and one in tests/python/test_call_outcomes.py.
