# Headers for tests and benchmarks that use the real runtime.
add_library(firn_test_support INTERFACE)
target_include_directories(firn_test_support INTERFACE ..)
target_link_libraries(firn_test_support INTERFACE firn_runtime)

# For LD_PRELOAD, so it is built without sanitizers.
add_library(firn_disk_faults SHARED disk_faults.cc)
target_compile_options(firn_disk_faults PRIVATE -fno-sanitize=all)
target_link_options(firn_disk_faults PRIVATE -fno-sanitize=all)
set_target_properties(firn_disk_faults PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
