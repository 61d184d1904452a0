option(EPOCHARRAY_TESTS "Build the tests" ON)
option(EPOCHARRAY_PYTHON "Build the Python package" ON)
# The fuzzers find input that breaks a parser, and the sanitizers find bad accesses and races; those
# gains were not measured. Both are off since they slow the programs, and take 5 to 19 minutes of a
# core to build. `make test` turns them on; do so after changing a parser, or what threads share
# (journal/running-the-tests.md).
option(EPOCHARRAY_FUZZ "Build the fuzzers, which needs Clang" OFF)
set(EPOCHARRAY_SANITIZE "" CACHE STRING "Sanitizers to build with, as -fsanitize takes them")
set(EPOCHARRAY_ARROW "" CACHE PATH "Where Apache Arrow is installed. Parquet needs it")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR}
      CCACHE_NOHASHDIR=1 ${CCACHE})
endif()

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 sees faults inside std::string and Abseil that are not there.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
endif()
if(EPOCHARRAY_SANITIZE)
  add_compile_options(-fsanitize=${EPOCHARRAY_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer -O1)
  add_link_options(-fsanitize=${EPOCHARRAY_SANITIZE})
endif()
if(EPOCHARRAY_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

# What `make` builds: all that a user needs, and no tests.
add_custom_target(products)
