target_compile_options(coreset_model PRIVATE -fsanitize=fuzzer-no-link)
add_coreset_fuzzers(coreset_model model)
