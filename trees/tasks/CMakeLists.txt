ea_numeric_library(tree_tasks
  SOURCES fof.cc input_trees.cc inputs.cc knn.cc match.cc nbody.cc nbody_setup.cc pairs.cc tree.cc
  DEPENDS ea_fof ea_gravity ea_knn ea_pairs ea_tree_files fmt::fmt)
