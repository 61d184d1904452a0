ea_library(view
  SOURCES access.cc scattered_read.cc view.cc
  DEPENDS ea_metadata ea_write)
