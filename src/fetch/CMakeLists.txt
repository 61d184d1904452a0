ea_library(fetch
  SOURCES block_server.cc fetch_call.cc fetcher.cc hot_blocks.cc parts.cc relay_tree.cc repairer.cc
          routes.cc
  DEPENDS ea_cache ea_ownership ea_store absl::flat_hash_set)
