# README.md tells what each folder is for. They are listed here from the bottom up.
find_package(HDF5 1.10.7 REQUIRED COMPONENTS C)
find_library(CFITSIO_LIBRARY cfitsio REQUIRED)
find_library(YAML_LIBRARY yaml-cpp REQUIRED)

ea_numeric_library(passes
  SOURCES passes/arrays.cc passes/exact_sum.cc passes/layout.cc passes/offsets.cc passes/pass.cc
          passes/schedule.cc passes/thread_scratch.cc
  DEPENDS epocharray)

ea_numeric_library(shuffle
  SOURCES shuffle/components.cc shuffle/directory.cc shuffle/partitions.cc shuffle/readers.cc
          shuffle/run_rewriter.cc shuffle/runs.cc shuffle/shuffle.cc
  DEPENDS ea_passes)

ea_numeric_library(tables
  SOURCES tables/annotations.cc tables/combine.cc tables/dtype.cc tables/file.cc
          tables/chunk_grid.cc tables/input_file.cc tables/table.cc tables/units.cc
          tables/column_names.cc tables/encoding.cc
  DEPENDS ea_passes absl::strings nlohmann_json::nlohmann_json)

ea_numeric_library(formats
  SOURCES formats/csv_head.cc formats/csv_input.cc formats/csv_output.cc formats/csv_text.cc
          formats/csv_separator.cc formats/csv_top.cc formats/astropy.cc
          formats/file_checksum.cc formats/finished_file.cc
          formats/file_writer.cc formats/fits_compressed.cc formats/fits_input.cc
          formats/fits_output.cc formats/format.cc formats/hdf5_dataset.cc formats/hdf5_input.cc
          formats/hdf5_library.cc formats/hdf5_output.cc formats/hdf5_storage.cc
          formats/hdf5_windows.cc formats/npy.cc formats/open_file.cc
          formats/parquet_folder.cc formats/parquet_input.cc formats/parquet_output.cc
          formats/parquet_processes.cc formats/partial_file.cc formats/permissions.cc
          formats/snapshot.cc formats/snapshot_copies.cc formats/snapshot_ids.cc
          formats/snapshot_forces.cc formats/snapshot_kinds.cc formats/snapshot_output.cc
          formats/snapshot_shared_ids.cc formats/swift_units.cc
  DEPENDS ea_shuffle ea_tables HDF5::HDF5 ${CFITSIO_LIBRARY} ${YAML_LIBRARY})
if(EPOCHARRAY_ARROW)
  add_subdirectory(parquet)
endif()

# What a user includes, and what those headers need.
ea_install_headers(
  passes/arrays.h passes/integers.h passes/layout.h passes/offsets.h passes/pass.h passes/schedule.h
  passes/thread_scratch.h
  shuffle/components.h shuffle/disjoint_sets.h shuffle/sample.h shuffle/shuffle.h
  shuffle/sorted_records.h
  tables/combine.h tables/cosmology.h tables/dtype.h tables/table.h
  formats/file_checksum.h formats/open_file.h formats/partial_file.h)
