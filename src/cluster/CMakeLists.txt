ea_library(membership
  SOURCES membership/admission.cc membership/joiner.cc membership/lease.cc membership/reach.cc
          membership/lease_length.cc membership/machine_watch.cc membership/patience.cc
          membership/registrar.cc membership/timeouts.cc
  DEPENDS ea_ledger_record)

ea_library(health
  SOURCES health/awaited.cc health/checkups.cc health/debts.cc health/scales.cc
          health/slow_machines.cc health/vitals.cc
  DEPENDS ea_membership ea_store)
ea_protobuf(ea_health health/health.proto)

ea_library(ownership
  SOURCES ownership/derived_extents.cc
          ownership/layout.cc ownership/ownership_map.cc ownership/placer.cc ownership/room.cc
  DEPENDS ea_rpc absl::btree absl::flat_hash_map)

ea_library(metadata
  SOURCES metadata/catalogue.cc metadata/durable_state.cc metadata/guarded_run.cc metadata/guest.cc
          metadata/metadata.cc metadata/saved_phases.cc
  DEPENDS ea_ledger_record ea_ownership ea_store)

ea_library(collectives
  SOURCES collectives/barrier.cc collectives/changes.cc collectives/pace.cc collectives/save_poll.cc
  DEPENDS ea_metadata ea_rpc)
