add_coreset_library(storage LIBRARIES coreset_formats coreset_kernels coreset_proto
                    TEST_LIBRARIES coreset_memory_file_system)
add_subdirectory(job_store)
add_subdirectory(memory)
if(CORESET_FUZZ)
  add_subdirectory(fuzz)
endif()

# GCC cannot compile Abseil's hash tables with UBSan's null pointer checks.
set_source_files_properties(duplicate_detection.cc PROPERTIES
  COMPILE_OPTIONS -fno-sanitize=null,nonnull-attribute,returns-nonnull-attribute)
