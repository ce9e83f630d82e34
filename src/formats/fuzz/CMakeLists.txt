# docs/input-formats.md has the commands.
target_compile_options(coreset_formats PRIVATE -fsanitize=fuzzer-no-link)
add_executable(flat_file_fuzzer flat_file_fuzzer.cc)
set_target_properties(flat_file_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzz)
target_compile_options(flat_file_fuzzer PRIVATE -fsanitize=fuzzer)
target_link_options(flat_file_fuzzer PRIVATE -fsanitize=fuzzer)
target_link_libraries(flat_file_fuzzer PRIVATE coreset_formats)
