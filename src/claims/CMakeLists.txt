ea_library(claims
  SOURCES arbiter.cc batch_claim.cc claim_map.cc claimant.cc extent_case.cc heap_allowance.cc
          packed_records.cc spill_area.cc strides.cc
  DEPENDS ea_cache ea_ownership ea_store)
