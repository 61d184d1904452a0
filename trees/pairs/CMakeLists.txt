ea_numeric_library(pairs
  SOURCES counts.cc match_rule.cc matches.cc
  DEPENDS ea_tree_stored fmt::fmt)
