# Built by the preset `fuzz`. For a long run: build-fuzz/tests/bin/NAME -max_total_time=3600 FOLDER
add_custom_target(fuzzers)

# ea_fuzzer(NAME SOURCES ... DEPENDS ... [CORPUS folder]) makes a libFuzzer program, and has CTest
# run it briefly. New inputs and crashes are written to the build folder, never to the corpus.
function(ea_fuzzer name)
  cmake_parse_arguments(ARG "" "CORPUS" "SOURCES;DEPENDS" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  add_dependencies(fuzzers ${name})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARG_DEPENDS})
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

  set(found ${CMAKE_CURRENT_BINARY_DIR}/${name}_inputs)
  file(MAKE_DIRECTORY ${found})
  if(ARG_CORPUS)
    cmake_path(ABSOLUTE_PATH ARG_CORPUS)
  endif()
  # Quietly, so that a failure is not buried under the lines of progress.
  add_test(NAME ${name} COMMAND ${name} -seed=1 -max_total_time=10 -verbosity=0 -print_funcs=0
                                ${found} ${ARG_CORPUS})
  set_tests_properties(${name} PROPERTIES LABELS fuzz)
endfunction()

ea_fuzzer(framing_fuzzer SOURCES framing_fuzzer.cc DEPENDS ea_platform)
ea_fuzzer(handshake_fuzzer SOURCES handshake_fuzzer.cc DEPENDS ea_platform)
ea_fuzzer(datagram_fuzzer SOURCES datagram_fuzzer.cc DEPENDS ea_platform)
ea_fuzzer(https_fuzzer SOURCES https_fuzzer.cc DEPENDS ea_https)
ea_fuzzer(manifest_fuzzer SOURCES manifest_fuzzer.cc DEPENDS ea_store)
ea_fuzzer(checkpoint_fuzzer SOURCES checkpoint_fuzzer.cc DEPENDS ea_inspection)
ea_fuzzer(ledger_record_fuzzer SOURCES ledger_record_fuzzer.cc DEPENDS ea_membership)
ea_fuzzer(metadata_fuzzer SOURCES metadata_fuzzer.cc DEPENDS ea_sim ea_commit)
ea_fuzzer(request_fuzzer SOURCES request_fuzzer.cc DEPENDS ea_sim ea_worker)
ea_fuzzer(run_list_fuzzer SOURCES run_list_fuzzer.cc DEPENDS ea_base)
ea_fuzzer(codec_fuzzer SOURCES codec_fuzzer.cc DEPENDS ea_codec)
# With its sources rather than ea_formats, which would bring in HDF5 and CFITSIO.
set(csv_sources astropy.cc csv_head.cc csv_separator.cc csv_text.cc csv_top.cc)
list(TRANSFORM csv_sources PREPEND ${PROJECT_SOURCE_DIR}/dataflow/formats/)
ea_fuzzer(csv_fuzzer SOURCES csv_fuzzer.cc ${csv_sources} DEPENDS ea_tables ${YAML_LIBRARY}
          CORPUS csv_corpus)
target_include_directories(csv_fuzzer PRIVATE ${PROJECT_SOURCE_DIR})
