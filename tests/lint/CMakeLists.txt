# scripts/lint installs these headers, and builds and loads the plugin.
set(clang_include_directory /usr/lib/llvm-19/include)
add_library(firn_clang_tidy MODULE EXCLUDE_FROM_ALL project_scope_check.cc)
target_include_directories(firn_clang_tidy SYSTEM PRIVATE ${clang_include_directory})
set_target_properties(firn_clang_tidy PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
