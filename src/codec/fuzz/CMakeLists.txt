target_compile_options(coreset_codec PRIVATE -fsanitize=fuzzer-no-link)
add_coreset_fuzzers(coreset_codec difference modulo quantized_rows row_coder)
