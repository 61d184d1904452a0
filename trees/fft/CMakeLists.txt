find_path(KISSFFT_INCLUDE_DIR kissfft/kissfft.hh REQUIRED)

# Work in memory: it needs no job.
ea_numeric_library(fft_lines SOURCES lines.cc)
target_include_directories(ea_fft_lines SYSTEM PRIVATE ${KISSFFT_INCLUDE_DIR})
# Leaves out the test for NaN after each complex product.
target_compile_options(ea_fft_lines PRIVATE $<$<CXX_COMPILER_ID:GNU>:-fcx-limited-range>)

ea_numeric_library(fft
  SOURCES array_fft.cc exchange.cc grid.cc grid_output.cc tile.cc transform.cc
  DEPENDS ea_fft_lines ea_tree_files fmt::fmt)
