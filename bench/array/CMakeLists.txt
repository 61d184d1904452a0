ea_library(bench_array
  SOURCES data.cc hit.cc hot.cc loss_trace.cc mixed.cc patterns.cc pressure.cc read.cc sparse.cc
    sync.cc walk.cc write.cc
  DEPENDS ea_base ea_bench_measure epocharray fmt::fmt nlohmann_json::nlohmann_json)
