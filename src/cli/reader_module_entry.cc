// The entry points of libcoreset_readers.so; see coresetd/reader_module.h.
#include "formats/arrow/open_row_reader.h"
#include "formats/arrow/s3_object_store.h"

extern "C" const auto kCoresetOpenRowReader = &coreset::open_row_reader;
extern "C" const auto kCoresetGetObjectStore = &coreset::get_s3_object_store;
