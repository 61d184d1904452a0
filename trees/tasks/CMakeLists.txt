ea_trees_library(tree_tasks
  SOURCES knn.cc nbody.cc
  DEPENDS ea_gravity ea_knn ea_tree_files fmt::fmt)
