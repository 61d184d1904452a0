ea_numeric_library(pairs
  SOURCES counts.cc matches.cc
  DEPENDS ea_tree_stored fmt::fmt)
