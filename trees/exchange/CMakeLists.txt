ea_trees_library(tree_exchange
  SOURCES components.cc directory.cc districts.cc readers.cc runs.cc shuffle.cc
  DEPENDS ea_tree_passes fmt::fmt)
