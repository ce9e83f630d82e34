add_coreset_library(relay LIBRARIES coreset_algorithm coreset_catalog coreset_rpc coreset_storage
                    TEST_LIBRARIES coreset_memory_file_system)
if(CORESET_FUZZ)
  add_subdirectory(fuzz)
endif()
