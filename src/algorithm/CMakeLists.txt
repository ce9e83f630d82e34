add_coreset_library(algorithm SOURCES */*.cc LIBRARIES coreset_codec coreset_proto)
