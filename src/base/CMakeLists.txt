ea_library(base
  SOURCES build_id.cc errors.cc files.cc hash.cc interval_set.cc run_list.cc
  DEPENDS absl::inlined_vector fmt::fmt ${ISAL_LIBRARY})
