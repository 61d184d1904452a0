# A project of its own, against an installed epocharray. Copy it, and keep what you need.
#
#     cmake --install build --prefix ~/.local      (in epocharray's folder)
#     cmake -B build -DCMAKE_PREFIX_PATH=~/.local  (in this one)
cmake_minimum_required(VERSION 3.18)
project(my_programs LANGUAGES C CXX)
find_package(epocharray 0.1 REQUIRED)

add_executable(squares squares.c)
add_executable(histogram histogram.cc)
add_executable(close_pairs close_pairs.cc)
add_executable(count_neighbours count_neighbours.cc)
target_link_libraries(squares PRIVATE epocharray::epocharray)
target_link_libraries(histogram PRIVATE epocharray::epocharray)
target_link_libraries(close_pairs PRIVATE epocharray::epocharray)
target_link_libraries(count_neighbours PRIVATE epocharray::epocharray)

include(CheckLanguage)
check_language(Fortran)
if(CMAKE_Fortran_COMPILER)
  enable_language(Fortran)
  add_executable(heat heat.f90 ${epocharray_FORTRAN_MODULE})
  target_link_libraries(heat PRIVATE epocharray::epocharray)
endif()
