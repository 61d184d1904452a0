ea_library(inspection
  SOURCES audit.cc disk_audit.cc findings.cc last_commit.cc listing.cc offline_store.cc visit.cc
  DEPENDS ea_codec ea_io_real ea_launcher_link ea_ledger ea_membership ea_metadata ea_reopen
          ea_store ea_wire epocharray)
