file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set(output_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${output_directory})
foreach(schema ${schemas})
  get_filename_component(name ${schema} NAME_WE)
  add_custom_command(
    OUTPUT ${output_directory}/proto/${name}.pb.cc ${output_directory}/proto/${name}.pb.h
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR} --cpp_out ${output_directory} ${schema}
    DEPENDS ${schema})
  list(APPEND sources ${output_directory}/proto/${name}.pb.cc)
endforeach()
add_library(firn_proto STATIC ${sources})
target_include_directories(firn_proto SYSTEM PUBLIC ${output_directory})
target_link_libraries(firn_proto PUBLIC protobuf::libprotobuf)
target_compile_options(firn_proto PRIVATE -w)
