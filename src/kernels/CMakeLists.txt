find_package(hwy CONFIG REQUIRED)
add_coreset_library(kernels SOURCES *.cc nearest/*.cc sketch/*.cc LIBRARIES coreset_base hwy::hwy)
# Highway compiles two targets: HWY_AVX2 and HWY_AVX3_DL (AVX-512 with VNNI).
target_compile_definitions(coreset_kernels PUBLIC "HWY_DISABLED_TARGETS=(~(HWY_AVX2|HWY_AVX3_DL))")
