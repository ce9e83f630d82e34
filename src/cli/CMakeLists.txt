find_package(CLI11 CONFIG REQUIRED)

file(GLOB command_sources CONFIGURE_DEPENDS coreset/*.cc)
add_executable(coreset ${command_sources})
target_link_libraries(coreset PRIVATE coreset_testbed coreset_arrow_formats CLI11::CLI11)

# The daemon does not link Arrow, which would triple its start time.
file(GLOB daemon_sources CONFIGURE_DEPENDS coresetd/*.cc)
add_executable(coresetd ${daemon_sources} coreset/interrupt.cc)
target_link_libraries(coresetd PRIVATE coreset_testbed CLI11::CLI11)

foreach(program coreset coresetd)
  target_compile_definitions(${program} PRIVATE CORESET_VERSION="${PROJECT_VERSION}")
endforeach()
