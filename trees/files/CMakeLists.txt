ea_trees_library(tree_files
  SOURCES body_output.cc body_rows.cc good_rows.cc load_table.cc point_reading.cc
          column_choice.cc file_writer.cc input.cc input_stamp.cc open_file.cc output.cc
          partial_file.cc point_decoder.cc row_shuffle.cc saved_tree.cc
  DEPENDS ea_tree_formats ea_tree_sort fmt::fmt)
