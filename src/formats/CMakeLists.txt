add_coreset_library(formats LIBRARIES coreset_base)
add_subdirectory(arrow)
