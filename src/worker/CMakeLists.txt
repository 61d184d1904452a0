ea_library(worker SOURCES replay.cc router.cc term.cc worker.cc DEPENDS ea_commit)
