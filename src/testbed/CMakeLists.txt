find_package(Boost CONFIG REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
add_coreset_library(testbed LIBRARIES coreset_site coreset_relay coreset_coordinator Boost::headers
                                      nlohmann_json::nlohmann_json)
add_dependencies(testbed_test coresetd)
target_compile_definitions(testbed_test PRIVATE CORESET_DAEMON_PATH="$<TARGET_FILE:coresetd>")
add_subdirectory(simulation)
add_subdirectory(log_simulation)
