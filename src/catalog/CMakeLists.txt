add_coreset_library(catalog SOURCES *.cc commands/*.cc copies/*.cc log/*.cc state/*.cc LIBRARIES coreset_base coreset_proto)
