find_package(CLI11 CONFIG REQUIRED)

file(GLOB command_sources CONFIGURE_DEPENDS coreset/*.cc)
add_executable(coreset ${command_sources})
target_link_libraries(coreset PRIVATE coreset_api coreset_migration coreset_site coreset_local_cluster coreset_synthetic
                                      coreset_arrow_formats coreset_model CLI11::CLI11)

# The daemon does not link Arrow, which would triple its start time. A site loads this module when it first reads a
# registered Parquet file. The daemon exports its symbols, so that the module shares its thread limit.
add_library(coreset_readers MODULE reader_module_entry.cc)
target_link_libraries(coreset_readers PRIVATE coreset_arrow_formats)
set_target_properties(coreset_readers PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_target_properties(coreset_arrow_formats PROPERTIES POSITION_INDEPENDENT_CODE ON)

file(GLOB daemon_sources CONFIGURE_DEPENDS coresetd/*.cc)
add_executable(coresetd ${daemon_sources} coreset/interrupt.cc)
target_link_libraries(coresetd PRIVATE coreset_coordinator coreset_relay coreset_site coreset_synthetic
                                       CLI11::CLI11 ${CMAKE_DL_LIBS})
set_target_properties(coresetd PROPERTIES ENABLE_EXPORTS ON)
add_dependencies(coresetd coreset_readers)

set_source_files_properties(check_processor.cc PROPERTIES COMPILE_OPTIONS -march=x86-64)
foreach(program coreset coresetd)
  target_sources(${program} PRIVATE check_processor.cc)
  target_compile_definitions(${program} PRIVATE CORESET_VERSION="${PROJECT_VERSION}")
endforeach()
