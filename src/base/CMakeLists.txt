ea_library(base
  SOURCES counters.cc deflate.cc errors.cc files.cc free_space.cc hash.cc interval_set.cc log.cc
          outputs.cc run_list.cc set_aside.cc
  DEPENDS absl::inlined_vector absl::strings fmt::fmt ${ISAL_LIBRARY})
