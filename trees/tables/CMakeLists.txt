ea_trees_library(tree_tables
  SOURCES combine.cc dtype.cc file.cc table.cc
  DEPENDS epocharray absl::strings fmt::fmt)
