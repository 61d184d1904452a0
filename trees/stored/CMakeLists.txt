ea_trees_library(tree_stored
  SOURCES buckets.cc node_array.cc reader.cc sweep.cc tree.cc unusable.cc
  DEPENDS ea_tree_memory ea_tree_passes fmt::fmt)
