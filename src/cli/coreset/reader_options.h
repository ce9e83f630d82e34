#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "formats/row_reader.h"

namespace coreset {

// Adds the input file options to `command`. Parsing stores them in `options`, which must outlive `command`.
void add_reader_options(CLI::App& command, ReaderOptions& options);

// Returns the line that names an input's feature columns.
[[nodiscard]] std::string describe_features(const std::vector<std::string>& names);

// Returns a function that prints each distinct list of feature columns that has been read with `options`.
[[nodiscard]] std::function<void()> record_features(ReaderOptions& options);

}  // namespace coreset
