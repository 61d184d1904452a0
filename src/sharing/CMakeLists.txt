ea_library(sharing
  SOURCES directory.cc machine_sharing.cc
  DEPENDS ea_base ea_cache ea_codec ea_fetch ea_io ea_ownership ea_store)
