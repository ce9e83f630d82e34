find_package(CLI11 CONFIG REQUIRED)

file(GLOB command_sources CONFIGURE_DEPENDS coreset/*.cc)
add_executable(coreset ${command_sources})
target_link_libraries(coreset PRIVATE coreset_api coreset_migration coreset_site coreset_local_cluster coreset_synthetic
                                      coreset_input_formats coreset_model CLI11::CLI11)

# See formats/arrow/arrow_functions.h. The programs export their symbols, so that the module shares their state, such
# as the thread limit and the confinement of files.
add_library(coreset_readers MODULE ../formats/arrow/arrow_functions.cc)
target_link_libraries(coreset_readers PRIVATE coreset_arrow_formats)
set_target_properties(coreset_readers PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_target_properties(coreset_arrow_formats PROPERTIES POSITION_INDEPENDENT_CODE ON)

file(GLOB daemon_sources CONFIGURE_DEPENDS coresetd/*.cc)
add_executable(coresetd ${daemon_sources} coreset/interrupt.cc)
target_link_libraries(coresetd PRIVATE coreset_coordinator coreset_relay coreset_site coreset_synthetic
                                       coreset_input_formats CLI11::CLI11)

set_source_files_properties(check_processor.cc PROPERTIES COMPILE_OPTIONS -march=x86-64)
foreach(program coreset coresetd)
  target_sources(${program} PRIVATE check_processor.cc reader_module.cc)
  target_link_libraries(${program} PRIVATE ${CMAKE_DL_LIBS})
  set_target_properties(${program} PROPERTIES ENABLE_EXPORTS ON)
  add_dependencies(${program} coreset_readers)
  target_compile_definitions(${program} PRIVATE CORESET_VERSION="${PROJECT_VERSION}")
endforeach()
