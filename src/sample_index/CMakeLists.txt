add_coreset_library(sample_index LIBRARIES coreset_kernels)

if(CORESET_FUZZ)
  add_subdirectory(fuzz)
endif()
