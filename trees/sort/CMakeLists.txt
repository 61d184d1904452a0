ea_numeric_library(tree_sort
  SOURCES build_tree.cc disk_budget.cc halo_readers.cc load.cc plan_layout.cc sampling.cc sort_plan.cc
          derived_points.cc reload.cc tree_writer.cc
  DEPENDS ea_shuffle ea_tree_stored absl::strings fmt::fmt)
