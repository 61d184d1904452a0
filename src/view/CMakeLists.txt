ea_library(view
  SOURCES access.cc array_shape.cc read_ahead.cc scattered_read.cc view.cc
  DEPENDS ea_metadata ea_write)
