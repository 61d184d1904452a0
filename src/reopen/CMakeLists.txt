ea_library(reopen
  SOURCES disk_summary.cc reopen_plan.cc
  DEPENDS ea_base ea_io_real ea_membership ea_metadata ea_store ea_wire)
