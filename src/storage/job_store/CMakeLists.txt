pkg_check_modules(SQLITE REQUIRED IMPORTED_TARGET sqlite3)
pkg_check_modules(PQXX REQUIRED IMPORTED_TARGET libpqxx)
add_coreset_library(job_store LIBRARIES coreset_base coreset_proto PkgConfig::SQLITE PkgConfig::PQXX)
