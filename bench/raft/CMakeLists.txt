add_executable(raft_bench raft_bench.cc)
target_link_libraries(raft_bench firn_raft firn_test_support CLI11::CLI11)
