file(GLOB client_load_sources CONFIGURE_DEPENDS *.cc)
add_executable(client_load ${client_load_sources} ../main_job/dataset.cc)
target_include_directories(client_load PRIVATE ../main_job)
target_link_libraries(client_load firn_client firn_archive firn_runtime CLI11::CLI11 nlohmann_json::nlohmann_json)
if(NOT FIRN_SANITIZER)
  target_link_libraries(client_load PkgConfig::jemalloc)  # As in a mount.
endif()
