ea_trees_library(tree_sort
  SOURCES build_tree.cc disk_budget.cc halo_readers.cc load.cc plan_layout.cc sampling.cc sort_plan.cc
          tree_writer.cc
  DEPENDS ea_tree_exchange ea_tree_stored fmt::fmt)
