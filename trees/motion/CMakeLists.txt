ea_trees_library(tree_motion
  SOURCES kick.cc moved_points.cc rebuild.cc saved_step.cc
  DEPENDS ea_tree_sort)
