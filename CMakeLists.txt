cmake_minimum_required(VERSION 3.29)
project(coreset VERSION 0.2.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

# Results must be bit-identical on every host, so the compiler may not fuse or reorder floating-point operations.
# Kernels select AVX-512 at run time.
add_compile_options(-march=x86-64-v3 -maes -mpclmul -ffp-contract=off -fno-math-errno -g1
                    -Wall -Wextra -Wno-missing-field-initializers)
add_link_options(-Wl,--as-needed)

option(CORESET_FUZZ "Build the libFuzzer targets; requires Clang" OFF)
set(CORESET_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")
if(CORESET_SANITIZERS)
  add_compile_options(-fsanitize=${CORESET_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer -O1)
  # NDEBUG_SANITIZER keeps Abseil's hash tables in the layout of the uninstrumented libraries.
  add_compile_definitions(_GLIBCXX_ASSERTIONS NDEBUG_SANITIZER)
  add_link_options(-fsanitize=${CORESET_SANITIZERS})
endif()

find_package(PkgConfig REQUIRED)
find_package(GTest CONFIG REQUIRED)
enable_testing()
# Sanitizers slow the tests several times.
find_package(Python 3 REQUIRED COMPONENTS Interpreter)
set(test_timeout_seconds 900)
if(CORESET_SANITIZERS)
  set(test_timeout_seconds 7200)
endif()
set(CMAKE_TEST_LAUNCHER ${Python_EXECUTABLE} ${PROJECT_SOURCE_DIR}/tests/process_stacks.py ${test_timeout_seconds})
include(cmake/add_coreset_library.cmake)

# Each directory depends only on those before it.
include(cmake/generate_protobuf.cmake)
foreach(directory base kernels codec sample_index features catalog algorithm formats model storage job_store rpc
                  api migration site relay coordinator local_cluster synthetic cli simulation)
  add_subdirectory(src/${directory})
endforeach()
add_subdirectory(bench/native)

# Shared modules link these libraries.
foreach(library base kernels features algorithm formats model)
  set_target_properties(coreset_${library} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_compile_options(coreset_${library} PRIVATE -fno-semantic-interposition)
endforeach()
# An uninstrumented interpreter cannot load a module with sanitizers.
if(NOT CORESET_SANITIZERS AND NOT CORESET_FUZZ)
  add_subdirectory(src/python_extension)
endif()
