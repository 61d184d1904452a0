ea_library(bench_job SOURCES checks.cc core_report.cc main_job.cc picture.cc points.cc stages.cc
           DEPENDS ea_bench_measure ea_gravity ea_knn ea_status nlohmann_json::nlohmann_json
                   PNG::PNG)
target_compile_options(ea_bench_job PRIVATE -ffp-contract=off) # The checks compare bit for bit.
