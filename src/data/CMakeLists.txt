ea_library(claims
  SOURCES claims/arbiter.cc claims/batch_claim.cc claims/claim_map.cc claims/claimant.cc
          claims/expected_claims.cc
          claims/extent_claims.cc claims/strides.cc
  DEPENDS ea_ownership ea_spill)

ea_library(fetch
  SOURCES fetch/block_server.cc fetch/fetch_call.cc fetch/fetcher.cc fetch/hot_blocks.cc
          fetch/line_cache.cc fetch/parts.cc fetch/relay_tree.cc fetch/routes.cc
  DEPENDS ea_cache ea_ownership ea_store absl::flat_hash_set)

ea_library(sharing SOURCES sharing/directory.cc sharing/machine_sharing.cc DEPENDS ea_fetch)

ea_library(write
  SOURCES write/dirty_blocks.cc write/extent_writes.cc write/flights.cc write/fragments.cc
          write/log_pages.cc write/merger.cc write/mover.cc write/outbox.cc write/part_log.cc
          write/writer.cc
  DEPENDS ea_claims ea_fetch ea_metadata absl::node_hash_map)

ea_library(view
  SOURCES view/access.cc view/array_shape.cc view/open_writes.cc view/prefetched_parts.cc
          view/scatter.cc view/scatter_order.cc view/scattered_read.cc view/view.cc
          view/write_buffers.cc
  DEPENDS ea_sharing ea_write)

ea_library(accumulate
  SOURCES accumulate/accumulations.cc accumulate/applier.cc accumulate/combiner.cc
          accumulate/update_log.cc accumulate/updates.cc
  DEPENDS ea_collectives ea_view)

ea_library(stealing
  SOURCES stealing/assignment.cc stealing/unfinished_items.cc stealing/victims.cc
          stealing/work_queue.cc
  DEPENDS ea_rpc)

ea_library(data SOURCES attempt.cc memory.cc DEPENDS ea_accumulate ea_stealing)
