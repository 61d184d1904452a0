ea_library(recovery
  SOURCES block_report.cc catch_up.cc down_replicas.cc draining.cc margin.cc repairer.cc scrubber.cc
  DEPENDS ea_fetch ea_membership ea_metadata)

ea_library(reopen
  SOURCES reopen/disk_summary.cc reopen/job_racks.cc reopen/opening.cc
           reopen/present_names.cc reopen/reopen_plan.cc
  DEPENDS ea_metadata ea_platform)
