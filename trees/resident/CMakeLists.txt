# Searches on the threads of one process: they need no job.
ea_numeric_library(tree_resident
  SOURCES groups.cc neighbour_lists.cc resident_tree.cc searches.cc threads.cc
  DEPENDS ea_fof ea_knn ea_pairs)
