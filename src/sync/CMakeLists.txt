ea_library(sync
  SOURCES barrier.cc changes.cc commit_confirmation.cc commit_plan.cc commit_point.cc replica.cc rounds.cc
          save_poll.cc
  DEPENDS ea_base ea_cache ea_io ea_membership ea_metadata ea_ownership ea_store ea_wire)
