ea_numeric_library(tree_files
  SOURCES body_output.cc body_rows.cc good_rows.cc point_reading.cc
          carried.cc column_choice.cc input.cc joined_output.cc joined_rows.cc output.cc row_lookup.cc
          point_decoder.cc row_shuffle.cc saved_tree.cc
  DEPENDS ea_formats ea_tree_sort absl::flat_hash_map fmt::fmt)
