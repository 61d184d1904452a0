ea_numeric_library(tree_files
  SOURCES body_output.cc body_rows.cc good_rows.cc point_reading.cc
          column_choice.cc input.cc output.cc
          point_decoder.cc row_shuffle.cc saved_tree.cc
  DEPENDS ea_formats ea_tree_sort fmt::fmt)
