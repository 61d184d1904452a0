ea_library(stealing
  SOURCES deal.cc unfinished_items.cc work_queue.cc
  DEPENDS ea_base ea_membership)
