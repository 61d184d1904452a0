ea_library(commit
  SOURCES commit_confirmation.cc commit_plan.cc commit_point.cc derived_commit.cc sync_steps.cc sync_times.cc
  DEPENDS ea_data ea_recovery)
