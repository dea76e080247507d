add_executable(restore_bench restore_bench.cc)
target_link_libraries(restore_bench firn_client firn_archive firn_runtime CLI11::CLI11)
