# Each NAME_fuzzer.cc becomes a libFuzzer executable and a short test. Configure with -DFIRN_FUZZ=ON, usually together
# with -DFIRN_SANITIZER=address,undefined. The target `fuzzers` builds them all.
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
set(fuzzed_libraries firn_raft firn_data firn_archive)
if(NOT FIRN_FUZZ)
  # Never built. Without an entry in the compilation database, clang-tidy would guess the flags from another file.
  add_library(fuzzer_objects OBJECT EXCLUDE_FROM_ALL ${fuzzer_sources})
  target_link_libraries(fuzzer_objects ${fuzzed_libraries})
  return()
endif()

add_custom_target(fuzzers)
foreach(source ${fuzzer_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} ${fuzzed_libraries})
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
  add_test(NAME ${name} COMMAND ${name} -seed=1 -max_total_time=10)
  set_tests_properties(${name} PROPERTIES LABELS fuzz)
endforeach()
