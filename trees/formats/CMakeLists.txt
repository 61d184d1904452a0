find_package(HDF5 1.10.7 REQUIRED COMPONENTS C)
find_library(CFITSIO_LIBRARY cfitsio REQUIRED)
ea_trees_library(tree_formats
  SOURCES csv_head.cc csv_input.cc csv_output.cc csv_text.cc
          fits_compressed.cc fits_input.cc fits_output.cc format.cc
          hdf5_attributes.cc hdf5_dataset.cc hdf5_input.cc hdf5_library.cc hdf5_output.cc npy.cc
          snapshot.cc snapshot_kinds.cc snapshot_output.cc
  DEPENDS ea_tree_tables absl::strings fmt::fmt HDF5::HDF5 ${CFITSIO_LIBRARY})
