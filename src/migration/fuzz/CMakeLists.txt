target_compile_options(coreset_migration PRIVATE -fsanitize=fuzzer-no-link)
add_coreset_fuzzers(coreset_migration residual)
