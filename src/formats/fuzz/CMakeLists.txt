target_compile_options(coreset_formats PRIVATE -fsanitize=fuzzer-no-link)
add_coreset_fuzzers(coreset_formats flat_file)
