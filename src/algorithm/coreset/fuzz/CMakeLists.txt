add_coreset_fuzzers(coreset_algorithm coreset_part)
# Only these sources need coverage instrumentation.
target_sources(coreset_part_fuzzer PRIVATE ../coreset_part.cc ../row_attributes.cc)
