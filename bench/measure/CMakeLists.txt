# The instruments that all the benchmarks share.
ea_library(bench_measure SOURCES latencies.cc round_trip.cc usage.cc DEPENDS epocharray)
target_include_directories(ea_bench_measure PUBLIC ${PROJECT_SOURCE_DIR})
