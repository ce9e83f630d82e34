find_package(nlohmann_json CONFIG REQUIRED)
add_coreset_library(model LIBRARIES coreset_algorithm coreset_formats nlohmann_json::nlohmann_json)

if(CORESET_FUZZ)
  add_subdirectory(fuzz)
endif()
