ea_trees_library(tree_passes
  SOURCES arrays.cc exact_sum.cc offsets.cc pass.cc schedule.cc thread_scratch.cc
  DEPENDS epocharray fmt::fmt)
