ea_library(worker SOURCES failure_log.cc generation_state.cc replay.cc router.cc setup.cc worker.cc
  DEPENDS ea_checkpoint ea_commit ea_health)
