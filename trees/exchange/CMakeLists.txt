ea_trees_library(tree_exchange
  SOURCES directory.cc distribute.cc districts.cc runs.cc
  DEPENDS ea_tree_passes)
