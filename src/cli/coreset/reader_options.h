#pragma once

#include <CLI/CLI.hpp>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "formats/row_reader.h"

namespace coreset {

// Adds the input file options to `command`. Parsing stores them in `options`, which must outlive `command`.
void add_reader_options(CLI::App& command, ReaderOptions& options);

// Collects the feature columns of the tables that are read with some options. Thread-safe.
class FeatureSummary {
 public:
  // Must outlive the readers that are opened with `options`.
  explicit FeatureSummary(ReaderOptions& options);

  // Prints one line per distinct list of columns.
  void print_features() const;

 private:
  mutable std::mutex mutex_;
  std::set<std::vector<std::string>> name_lists_;
};

}  // namespace coreset
