ea_library(accumulate
  SOURCES accumulations.cc update_log.cc updates.cc
  DEPENDS ea_sync ea_view absl::btree absl::flat_hash_map)
