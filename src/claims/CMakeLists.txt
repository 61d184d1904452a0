ea_library(claims
  SOURCES arbiter.cc claimant.cc extent_case.cc packed_records.cc spill_area.cc strides.cc
  DEPENDS ea_ownership ea_store)
