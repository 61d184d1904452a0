# A list of one field lost the box

**Found by** an independent check of the inputs.

**How it showed.** `stored[["Coordinates"]]` was searched in open space, unlike `stored[:][["Coordinates"]]`.

**Cause.** One field is read as plain numbers, however it is spelled, and those had no header.

**Fix.** After a list, the numbers have the field's unit and null. They have the box if the field has a name of positions, and otherwise a call asks for it.

**Test.** `test_a_list_of_one_field_keeps_its_box_and_unit` in tests/python/test_containers.py.

**Cost.** None.

**Not chosen.** Returning records, as NumPy does, would change the shape that programs get today.
