# Arrow triples the start time of a process, so only the coreset CLI links this library.
find_package(Arrow CONFIG REQUIRED)
find_package(Parquet CONFIG REQUIRED)
add_coreset_library(arrow_formats LIBRARIES coreset_formats Arrow::arrow_shared Parquet::parquet_shared)
