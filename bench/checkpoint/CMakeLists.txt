ea_library(bench_checkpoint SOURCES checkpoint.cc DEPENDS ea_bench_array ea_launch)
