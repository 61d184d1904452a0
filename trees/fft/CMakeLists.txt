find_path(KISSFFT_INCLUDE_DIR kissfft/kissfft.hh REQUIRED)

# Work in memory: it needs no job.
ea_numeric_library(fft_lines SOURCES lines.cc DEPENDS ea_base)
target_include_directories(ea_fft_lines SYSTEM PRIVATE ${KISSFFT_INCLUDE_DIR})

ea_numeric_library(fft
  SOURCES array_fft.cc exchange.cc grid.cc grid_output.cc tile.cc transform.cc
  DEPENDS ea_fft_lines ea_tree_files fmt::fmt)
