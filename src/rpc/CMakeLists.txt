find_package(Boost CONFIG REQUIRED COMPONENTS url)
find_package(OpenSSL REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
find_package(tomlplusplus CONFIG REQUIRED)
add_coreset_library(rpc LIBRARIES coreset_formats coreset_proto Boost::url OpenSSL::SSL nlohmann_json::nlohmann_json
                                  tomlplusplus::tomlplusplus)
