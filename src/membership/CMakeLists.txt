ea_library(membership
  SOURCES admission.cc exclusion.cc incarnation.cc latecomer.cc lease.cc ledger_client.cc ledger_record.cc
          patience.cc peers.cc reach.cc registration.cc retry_limit.cc roster.cc transitions.cc
  DEPENDS ea_base ea_io ea_wire absl::algorithm_container)
