target_compile_options(coreset_relay PRIVATE -fsanitize=fuzzer-no-link)
target_compile_options(coreset_catalog PRIVATE -fsanitize=fuzzer-no-link)
add_coreset_fuzzers(coreset_relay log_file)
target_link_libraries(log_file_fuzzer PRIVATE coreset_memory_file_system)
