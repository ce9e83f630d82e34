// The entry point of libcoreset_readers.so; see coresetd/reader_module.h.
#include "formats/arrow/open_row_reader.h"

extern "C" const auto kCoresetOpenRowReader = &coreset::open_row_reader;
