ea_numeric_library(tree_motion
  SOURCES arrivals.cc motion.cc step_passes.cc
  DEPENDS ea_tree_sort)
