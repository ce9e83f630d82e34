pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
add_coreset_library(catalog SOURCES *.cc commands/*.cc copies/*.cc log/*.cc state/*.cc LIBRARIES coreset_base coreset_proto PkgConfig::ZSTD)
