# Each NAME_fuzzer.cc becomes a libFuzzer executable and a short test. Configure with -DFIRN_FUZZ=ON, usually together
# with -DFIRN_SANITIZER=address,undefined. The target `fuzzers` builds them all.
if(NOT FIRN_FUZZ)
  return()
endif()

add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${fuzzer_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} firn_raft firn_data firn_archive)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
  add_test(NAME ${name} COMMAND ${name} -seed=1 -max_total_time=10)
  set_tests_properties(${name} PROPERTIES LABELS fuzz)
endforeach()
