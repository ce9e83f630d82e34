#pragma once

#include <CLI/CLI.hpp>

#include "formats/row_reader.h"

namespace coreset {

// Adds the input file options to `command`. Parsing stores them in `options`, which must outlive `command`.
void add_reader_options(CLI::App& command, ReaderOptions& options);

}  // namespace coreset
