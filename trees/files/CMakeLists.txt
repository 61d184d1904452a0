find_package(HDF5 1.10.7 REQUIRED COMPONENTS C)
find_library(CFITSIO_LIBRARY cfitsio REQUIRED)
ea_library(tree_files
  SOURCES combine.cc csv_input.cc csv_output.cc csv_text.cc dtype.cc file.cc fits_input.cc
          fits_output.cc formats.cc hdf5_dataset.cc hdf5_input.cc hdf5_library.cc hdf5_output.cc
          input.cc input_stamp.cc npy.cc output.cc partial_file.cc point_decoder.cc snapshot.cc
  DEPENDS ea_trees absl::strings HDF5::HDF5 ${CFITSIO_LIBRARY})
