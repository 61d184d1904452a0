ea_library(stealing
  SOURCES deal.cc pace.cc thief.cc work_queue.cc
  DEPENDS ea_membership)
