add_coreset_fuzzers(coreset_coordinator stored_job)
target_compile_definitions(stored_job_fuzzer PRIVATE FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/stored_formats")
# Only these sources need coverage instrumentation.
target_sources(stored_job_fuzzer PRIVATE ../results/stored_coreset.cc ../../migration/version1/version1_reader.cc)
