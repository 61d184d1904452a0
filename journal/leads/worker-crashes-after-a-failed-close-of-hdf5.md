# An injected write error in HDF5's close made a worker crash at its exit

It was a bug, and was mended with [output-loses-errors-that-close-reports](../bugs/output-loses-errors-that-close-reports.md). After a failed
close the library keeps the id of a file that it has freed, and its clean-up at exit crashes. `release` in
dataflow/formats/hdf5_library.cc ends the process before that. `test_a_write_that_fails_late_fails_the_command[out.h5-0]` in
tests/cluster/test_whole_outputs.py loses the write of the header, which the library then learns of at its close. The command ends with the code 2 and the cause, and `--resume` writes the file.
