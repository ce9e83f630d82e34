# docs/encodings.md has the commands.
target_compile_options(coreset_codec PRIVATE -fsanitize=fuzzer-no-link)
foreach(name difference modulo residual)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc)
  set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzz)
  target_compile_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name}_fuzzer PRIVATE coreset_codec)
endforeach()
