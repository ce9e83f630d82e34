add_coreset_fuzzers(coreset_algorithm slice)
# Only these sources need coverage instrumentation.
target_sources(slice_fuzzer PRIVATE ../slice_labels.cc ../slice_reader.cc)
