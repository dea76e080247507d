# The benchmark links no client code: it reaches a file system through system calls and the `firn` command only.
file(GLOB campaign_sources CONFIGURE_DEPENDS main_job/*.cc)
add_executable(campaign ${campaign_sources})
target_link_libraries(campaign firn_common CLI11::CLI11 nlohmann_json::nlohmann_json Threads::Threads)
add_subdirectory(runtime)
add_subdirectory(raft)
add_subdirectory(storage)
add_subdirectory(hsm)
add_subdirectory(clients)
