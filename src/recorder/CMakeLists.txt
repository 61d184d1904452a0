ea_library(recorder
  SOURCES accounts.cc checkout_meter.cc recorder.cc
  DEPENDS ea_status ea_worker)
