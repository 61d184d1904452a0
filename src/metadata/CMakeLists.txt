ea_library(metadata
  SOURCES catalogue.cc metadata.cc saved_phases.cc
  DEPENDS ea_base ea_ownership ea_wire)
