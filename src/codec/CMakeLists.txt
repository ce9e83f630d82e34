find_package(Eigen3 CONFIG REQUIRED)
add_coreset_library(codec LIBRARIES coreset_kernels)
target_link_libraries(coreset_codec PRIVATE Eigen3::Eigen)
# Eigen's summation order depends on cache sizes. Without CPUID it assumes the same sizes on every host.
target_compile_definitions(coreset_codec PRIVATE EIGEN_NO_CPUID EIGEN_DONT_PARALLELIZE)
# Changes no result, and lets the compiler vectorize loops that compare floating-point values.
target_compile_options(coreset_codec PRIVATE -fno-trapping-math)

if(CORESET_FUZZ)
  add_subdirectory(fuzz)
endif()
