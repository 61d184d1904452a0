ea_library(store SOURCES
  block_table.cc
  folder_guard.cc
  frame.cc
  inspect.cc
  manifest_recorder.cc
  manifest_writer.cc
  page_runs.cc
  read_back.cc
  replay.cc
  shadow_store.cc
  slot_pool.cc
  watched_disk.cc
  DEPENDS ea_base ea_codec ea_io absl::btree absl::flat_hash_map absl::inlined_vector
          protobuf::libprotobuf-lite)
protobuf_generate(TARGET ea_store PROTOS manifest.proto)
target_include_directories(ea_store SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/src)
