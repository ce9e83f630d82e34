# Only libcoreset_readers.so links coreset_arrow_formats; see arrow_functions.h. The programs link coreset_input_formats.
find_package(absl CONFIG REQUIRED)
find_package(Boost CONFIG REQUIRED)
find_package(Arrow CONFIG REQUIRED)
find_package(Parquet CONFIG REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
add_coreset_library(input_formats SOURCES input_checks.cc open_row_reader.cc LIBRARIES coreset_formats Boost::headers)
add_coreset_library(arrow_formats SOURCES arrow_*.cc csv_*.cc dense_*.cc ipc_*.cc parquet_*.cc s3_*.cc table_*.cc
                    TEST_LIBRARIES coreset_input_formats
                    LIBRARIES coreset_formats absl::strings Arrow::arrow_shared Boost::headers Parquet::parquet_shared
                              nlohmann_json::nlohmann_json)
