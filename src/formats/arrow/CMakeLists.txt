# Arrow triples the start time of a process, so only the coreset CLI links this library.
find_package(absl CONFIG REQUIRED)
find_package(Boost CONFIG REQUIRED)
find_package(Arrow CONFIG REQUIRED)
find_package(Parquet CONFIG REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
add_coreset_library(arrow_formats
                    LIBRARIES coreset_formats absl::strings Arrow::arrow_shared Boost::headers Parquet::parquet_shared
                              nlohmann_json::nlohmann_json)
