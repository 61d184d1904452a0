ea_library(ownership
  SOURCES layout.cc ownership_map.cc placer.cc
  DEPENDS ea_base ea_io ea_membership ea_wire absl::btree absl::flat_hash_map absl::inlined_vector)
