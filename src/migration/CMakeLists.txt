add_coreset_library(migration LIBRARIES coreset_catalog coreset_job_store coreset_storage
                    TEST_LIBRARIES coreset_job_store_testing coreset_memory_file_system)
target_compile_definitions(migration_test PRIVATE FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/stored_formats")
