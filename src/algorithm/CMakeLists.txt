pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
add_coreset_library(algorithm SOURCES */*.cc LIBRARIES coreset_catalog coreset_codec coreset_features coreset_proto coreset_sample_index PkgConfig::ZSTD)

if(CORESET_FUZZ)
  add_subdirectory(coreset/fuzz)
  add_subdirectory(reservoir/fuzz)
endif()
