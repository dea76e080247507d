# Builds src/NAME as the static library firn_NAME. Further arguments are its dependencies.
function(firn_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${name}/*.cc)
  add_library(firn_${name} STATIC ${sources})
  target_include_directories(firn_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(firn_${name} PUBLIC ${ARGN})
endfunction()
