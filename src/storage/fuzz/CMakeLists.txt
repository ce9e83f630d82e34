target_compile_options(coreset_catalog PRIVATE -fsanitize=fuzzer-no-link)
target_compile_options(coreset_storage PRIVATE -fsanitize=fuzzer-no-link)
target_compile_options(coreset_kernels PRIVATE -fsanitize=fuzzer-no-link)
add_coreset_fuzzers(coreset_memory_file_system catalog_request copy_chunk index_file label_file object_files)
foreach(fuzzer catalog_request_fuzzer copy_chunk_fuzzer index_file_fuzzer object_files_fuzzer)
  target_link_libraries(${fuzzer} PRIVATE GTest::gmock)  # For test_fixture.h.
endforeach()
