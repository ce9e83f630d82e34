find_package(Boost CONFIG REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
add_coreset_library(coordinator
  SOURCES *.cc admission/*.cc copies/*.cc leadership/*.cc lifecycle/*.cc operations/*.cc relay_client/*.cc results/*.cc
          routes/*.cc steps/*.cc
  LIBRARIES coreset_algorithm coreset_api coreset_catalog coreset_formats coreset_job_store coreset_migration coreset_rpc
            Boost::headers nlohmann_json::nlohmann_json
  TEST_LIBRARIES coreset_coordinator_testing)

add_coreset_library(coordinator_testing
  SOURCES testing/*.cc
  LIBRARIES coreset_coordinator coreset_relay coreset_site coreset_job_store_testing coreset_memory_file_system)
if(CORESET_FUZZ)
  add_subdirectory(fuzz)
endif()
