add_coreset_library(storage SOURCES file_system/*.cc partitions/*.cc labels/*.cc store/*.cc
                    LIBRARIES coreset_catalog coreset_features coreset_formats coreset_kernels coreset_proto coreset_sample_index
                    TEST_LIBRARIES coreset_memory_file_system)
add_subdirectory(file_system/memory)
if(CORESET_FUZZ)
  add_subdirectory(fuzz)
endif()

# GCC cannot compile Abseil's hash tables with UBSan's null pointer checks.
set_source_files_properties(store/ingest.cc store/locked_dataset.cc PROPERTIES
  COMPILE_OPTIONS -fno-sanitize=null,nonnull-attribute,returns-nonnull-attribute)
