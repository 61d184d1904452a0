ea_library(bench_par SOURCES disk_limit.cc nanoflann_rate.cc par.cc
           DEPENDS ea_bench_measure ea_platform ea_tree_memory nlohmann_json::nlohmann_json)
set_source_files_properties(nanoflann_rate.cc PROPERTIES COMPILE_OPTIONS -O3)
