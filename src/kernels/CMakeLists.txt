find_package(hwy CONFIG REQUIRED)
add_coreset_library(kernels LIBRARIES coreset_base hwy::hwy)
