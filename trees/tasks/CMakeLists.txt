ea_trees_library(tree_tasks
  SOURCES inputs.cc knn.cc nbody.cc
  DEPENDS ea_gravity ea_knn ea_tree_files fmt::fmt)
