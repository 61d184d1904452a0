ea_library(codec SOURCES codec/bit_planes.cc codec/encoded_block.cc DEPENDS ea_base)

ea_library(cache
  SOURCES cache/cache.cc cache/hit_density.cc cache/pin_table.cc cache/replacement.cc
          cache/set_index.cc
  DEPENDS ea_io absl::flat_hash_map absl::function_ref)

ea_library(store
  SOURCES store/block_table.cc store/folder_guard.cc store/frame.cc store/frozen_extents.cc store/inspect.cc
          store/manifest_recorder.cc store/manifest_writer.cc store/read_back.cc store/replay.cc
          store/chain_merging.cc store/delta_chains.cc store/delta_pages.cc store/page_index.cc store/page_reads.cc
          store/page_sums.cc
          store/shadow_store.cc store/slot_pool.cc store/watched_disk.cc
  DEPENDS ea_codec ea_io absl::btree absl::flat_hash_map absl::function_ref
          protobuf::libprotobuf-lite)
ea_protobuf(ea_store store/manifest.proto)

ea_library(spill
  SOURCES spill/extent_table.cc spill/packed_records.cc spill/spill_area.cc
  DEPENDS ea_cache ea_store)
