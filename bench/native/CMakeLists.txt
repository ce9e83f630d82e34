# The inner loops of the accuracy checks, loaded by bench/harness/native.py. They must not use anything from src/.
find_package(hwy CONFIG REQUIRED)
add_library(harness_native MODULE row_passes.cc)
target_include_directories(harness_native PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(harness_native PRIVATE hwy::hwy)
set_target_properties(harness_native PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
# Python cannot load an instrumented library.
target_compile_options(harness_native PRIVATE -fno-sanitize=all -O3 -fvisibility-inlines-hidden)
target_link_options(harness_native PRIVATE -fno-sanitize=all)
