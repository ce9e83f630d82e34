#pragma once

#include <arrow/io/interfaces.h>

#include <memory>

#include "formats/input_file.h"

namespace coreset {

// Lets Arrow read `file`. check_read_status rethrows the file's errors.
[[nodiscard]] std::shared_ptr<arrow::io::RandomAccessFile> make_arrow_file(std::shared_ptr<const InputFile> file);

}  // namespace coreset
