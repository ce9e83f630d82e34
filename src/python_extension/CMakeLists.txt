# Builds coreset._native into python/coreset, so that the package imports from the checkout. -DPython_EXECUTABLE selects
# another interpreter than the environment's, which still supplies nanobind.
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
execute_process(COMMAND python -m nanobind --cmake_dir OUTPUT_VARIABLE nanobind_ROOT OUTPUT_STRIP_TRAILING_WHITESPACE)
find_package(nanobind CONFIG REQUIRED)

nanobind_add_module(python_extension NB_SUPPRESS_WARNINGS NOSTRIP native.cc)
target_link_libraries(python_extension PRIVATE coreset_model)
target_link_options(python_extension PRIVATE -Wl,--exclude-libs,ALL)
set_target_properties(python_extension PROPERTIES OUTPUT_NAME _native
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_SOURCE_DIR}/python/coreset)
