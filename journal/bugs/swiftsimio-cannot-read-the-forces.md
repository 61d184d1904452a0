# swiftsimio could not read the forces

**How it showed.** After `nbody --forces` on a SWIFT snapshot, swiftsimio printed "Could not read PartType1/Acceleration", and returned None.

**Found by** an independent check of the outputs.

**Cause.** Only datasets that were copied from a file had SWIFT's attributes for units. So the forces lacked them, as did new masses and ids, and all datasets of a snapshot that came through the store.

**Fix.** In a snapshot for SWIFT, each dataset that `nbody` makes gets them (dataflow/formats/swift_units.h). The forces are comoving, so their powers of the scale factor are -2 and -1. They never take the attributes of an input's old forces.

**Test.** `test_what_nbody_writes_for_swift_has_swifts_units` in tests/cluster/test_snapshots.py. It checks the attributes that swiftsimio's source reads. swiftsimio itself could not be installed, and was not run.

**Cost.** None.
