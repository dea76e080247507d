# tests/sim/runtime implements the I/O interfaces on virtual time. Unit tests and the simulator both use it.
file(GLOB sim_runtime_sources CONFIGURE_DEPENDS sim/runtime/*.cc)
add_library(firn_sim_runtime STATIC ${sim_runtime_sources})
target_include_directories(firn_sim_runtime PUBLIC .)
target_link_libraries(firn_sim_runtime PUBLIC firn_cluster)

# tests/unit/MODULE becomes the executable MODULE_test. An optional file `libraries` in that directory names
# further libraries to link, one per line.
file(GLOB unit_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(directory ${unit_directories})
  get_filename_component(module ${directory} NAME)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cc)
  set(extra_libraries)
  if(EXISTS ${directory}/libraries)
    file(STRINGS ${directory}/libraries extra_libraries)
  endif()
  if(sources)
    add_executable(${module}_test ${sources})
    target_link_libraries(${module}_test firn_${module} ${extra_libraries} firn_sim_runtime GTest::gmock_main)
    if(module MATCHES "^(client|mover|runtime)$")
      # One process needs a minute or more for these cases, and under a sanitizer up to 20 minutes.
      foreach(index RANGE 5)
        add_test(NAME ${module}_test_${index} COMMAND ${module}_test)
        set_tests_properties(${module}_test_${index} PROPERTIES
                             ENVIRONMENT "GTEST_TOTAL_SHARDS=6;GTEST_SHARD_INDEX=${index}")
      endforeach()
    else()
      add_test(NAME ${module}_test COMMAND ${module}_test)
    endif()
  endif()
endforeach()

add_subdirectory(support)
add_subdirectory(sim)
add_subdirectory(fuzz)
add_subdirectory(lint)
