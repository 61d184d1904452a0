ea_numeric_library(mesh
  SOURCES deposit.cc growth.cc lpt.cc power_table.cc spectrum.cc
  DEPENDS ea_fft Boost::headers fmt::fmt)
