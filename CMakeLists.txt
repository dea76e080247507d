cmake_minimum_required(VERSION 3.25)
if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  set(CMAKE_CXX_COMPILER clang++-19)
endif()
project(firn VERSION 0.5.0 LANGUAGES CXX)

include(cmake/toolchain_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

add_subdirectory(proto)

# A module includes only the modules that it lists here, so dependencies point one way.
firn_add_module(common firn_proto spdlog::spdlog absl::flat_hash_map absl::flat_hash_set absl::btree
                PkgConfig::isal PkgConfig::xxhash)
firn_add_module(io firn_common)
firn_add_module(rpc firn_io Boost::headers)
firn_add_module(cluster firn_rpc PkgConfig::tomlplusplus)
firn_add_module(runtime firn_cluster Boost::headers OpenSSL::SSL ${rocksdb_library} Threads::Threads)
firn_add_module(raft firn_cluster)
firn_add_module(storage firn_cluster)
firn_add_module(data firn_storage)
firn_add_module(archive firn_storage OpenSSL::Crypto)
firn_add_module(backend firn_archive firn_runtime PkgConfig::libcurl)
firn_add_module(meta firn_raft firn_data firn_archive PkgConfig::libzstd)
firn_add_module(mover firn_data firn_archive)
firn_add_module(client firn_data)
firn_add_module(admin firn_raft firn_data firn_archive)
firn_add_module(backup firn_admin firn_meta firn_runtime)
firn_add_module(control firn_client firn_admin)
firn_add_module(metrics firn_data firn_archive firn_runtime PkgConfig::prometheus)
firn_add_module(fuse firn_control firn_admin firn_runtime PkgConfig::fuse3)

file(GLOB_RECURSE cli_sources CONFIGURE_DEPENDS src/cli/*.cc)
add_library(firn_cli OBJECT ${cli_sources})
target_link_libraries(firn_cli PUBLIC firn_backend firn_backup firn_fuse firn_metrics firn_mover CLI11::CLI11
                      nlohmann_json::nlohmann_json)
if(NOT FIRN_SANITIZER)
  # glibc's allocator took a sixth of a metadata server's time.
  target_link_libraries(firn_cli PUBLIC PkgConfig::jemalloc)
endif()
target_compile_definitions(firn_cli PRIVATE FIRN_VERSION="${PROJECT_VERSION}")
add_executable(firn)
target_link_libraries(firn firn_cli)

add_subdirectory(bench)
enable_testing()
add_subdirectory(tests)
