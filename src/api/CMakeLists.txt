find_package(Boost CONFIG REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
add_coreset_library(api LIBRARIES coreset_algorithm coreset_job_store coreset_rpc Boost::headers
                                  nlohmann_json::nlohmann_json)
