ea_trees_library(fof
  SOURCES catalogue.cc fof.cc fragments.cc links.cc local_groups.cc
  DEPENDS ea_tree_stored fmt::fmt)
