ea_library(write
  SOURCES merger.cc piece_log.cc segments.cc writer.cc
  DEPENDS ea_claims ea_fetch absl::node_hash_map)
