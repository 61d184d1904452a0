ea_numeric_library(fof
  SOURCES entry.cc fof.cc fragments.cc links.cc local_groups.cc subtotals.cc
  DEPENDS ea_tree_stored fmt::fmt)
