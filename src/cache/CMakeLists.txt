ea_library(cache SOURCES cache.cc history.cc pin_table.cc prospects.cc replacement.cc set_index.cc
           DEPENDS ea_io absl::flat_hash_map absl::function_ref)
