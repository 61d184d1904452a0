ea_numeric_library(tree_motion
  SOURCES arrivals.cc force_log.cc kick.cc logged_steps.cc motion.cc replay.cc step_passes.cc
  DEPENDS ea_tree_sort)
# GCC 12's vectorizer drops a rounding to float32 if the result is widened again.
set_source_files_properties(kick.cc PROPERTIES COMPILE_OPTIONS -fno-tree-vectorize)
