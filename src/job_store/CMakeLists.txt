pkg_check_modules(SQLITE REQUIRED IMPORTED_TARGET sqlite3)
pkg_check_modules(LIBPQ REQUIRED IMPORTED_TARGET libpq)
add_coreset_library(job_store LIBRARIES coreset_catalog PkgConfig::SQLITE PkgConfig::LIBPQ
                    TEST_LIBRARIES coreset_job_store_testing)

# Test support, which the coordinator's tests use too.
find_program(INITDB_PROGRAM initdb REQUIRED)
add_coreset_library(job_store_testing SOURCES testing/*.cc LIBRARIES coreset_job_store GTest::gmock)
target_compile_definitions(coreset_job_store_testing PRIVATE INITDB_PROGRAM="${INITDB_PROGRAM}")

add_executable(job_store_benchmark EXCLUDE_FROM_ALL program/job_store_benchmark.cc)
target_link_libraries(job_store_benchmark PRIVATE coreset_job_store)
