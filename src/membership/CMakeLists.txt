ea_library(membership
  SOURCES admission.cc exclusion.cc lease.cc ledger_client.cc peers.cc reach.cc roster.cc transitions.cc
  DEPENDS ea_io ea_wire)
