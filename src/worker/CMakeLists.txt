ea_library(worker
  SOURCES absentees.cc attempt.cc catch_up.cc memory.cc muster.cc replay.cc router.cc scrubber.cc sync_steps.cc term.cc
          worker.cc
  DEPENDS ea_accumulate ea_base ea_cache ea_claims ea_fetch ea_io ea_membership ea_ownership ea_stealing ea_sync
          ea_view ea_wire ea_write)
