ea_library(inspection
  SOURCES audit.cc disk_audit.cc last_commit.cc listing.cc lost_records.cc offline_store.cc visit.cc
  DEPENDS ea_api ea_reopen)
