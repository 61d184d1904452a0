ea_library(write
  SOURCES drafts.cc extent_writes.cc fragments.cc log_pages.cc merger.cc outbox.cc piece_log.cc
          writer.cc
  DEPENDS ea_claims ea_fetch ea_metadata absl::node_hash_map)
