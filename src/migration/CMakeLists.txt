add_coreset_library(migration SOURCES *.cc version1/*.cc
                    LIBRARIES coreset_algorithm coreset_catalog coreset_job_store coreset_storage
                    TEST_LIBRARIES coreset_job_store_testing coreset_memory_file_system)
target_compile_definitions(migration_test PRIVATE FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/stored_formats")
if(CORESET_FUZZ)
  add_subdirectory(fuzz)
endif()
