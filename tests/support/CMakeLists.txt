# Headers for tests and benchmarks that use the real runtime.
add_library(firn_test_support INTERFACE)
target_include_directories(firn_test_support INTERFACE ..)
target_link_libraries(firn_test_support INTERFACE firn_runtime)

# For LD_PRELOAD, so it is built without sanitizers.
add_library(firn_disk_faults SHARED disk_faults.cc)
target_compile_options(firn_disk_faults PRIVATE -fno-sanitize=all)
target_link_options(firn_disk_faults PRIVATE -fno-sanitize=all)
set_target_properties(firn_disk_faults PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

# Stands for the next release in tests of upgrades. Its one object takes precedence over that in firn_common.
add_executable(firn-next ${PROJECT_SOURCE_DIR}/src/common/versions.cc)
target_compile_definitions(firn-next PRIVATE FIRN_NEXT_RELEASE)
target_link_libraries(firn-next firn_cli)

add_executable(firn_delete_records delete_records.cc)
target_link_libraries(firn_delete_records firn_runtime)
