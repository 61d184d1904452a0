ea_library(write
  SOURCES drafts.cc extent_writes.cc merger.cc piece_log.cc segments.cc writer.cc
  DEPENDS ea_claims ea_fetch ea_metadata absl::node_hash_map)
