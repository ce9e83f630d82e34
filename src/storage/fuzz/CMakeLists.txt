target_compile_options(coreset_storage PRIVATE -fsanitize=fuzzer-no-link)
target_compile_options(coreset_kernels PRIVATE -fsanitize=fuzzer-no-link)
add_coreset_fuzzers(coreset_memory_file_system label_file manifest)
