# Builds coreset_proto. Sources include the generated headers as "proto/NAME.pb.h".
find_package(Protobuf CONFIG REQUIRED)
file(GLOB definitions CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/proto/*.proto)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated)
add_library(coreset_proto STATIC ${definitions})
protobuf_generate(TARGET coreset_proto IMPORT_DIRS ${PROJECT_SOURCE_DIR} PROTOC_OUT_DIR ${PROJECT_BINARY_DIR}/generated)
target_include_directories(coreset_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/generated)
target_link_libraries(coreset_proto PUBLIC protobuf::libprotobuf)
