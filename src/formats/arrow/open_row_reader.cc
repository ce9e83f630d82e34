#include "formats/arrow/open_row_reader.h"

#include <absl/strings/ascii.h>

#include "base/error.h"
#include "formats/arrow/csv_reader.h"
#include "formats/arrow/parquet_reader.h"
#include "formats/fvecs_reader.h"
#include "formats/input_file.h"
#include "formats/npy_reader.h"

namespace coreset {

std::unique_ptr<RowReader> open_row_reader(const std::filesystem::path& path, const ReaderOptions& options) {
  const InputFile file(path);  // Reports a missing or unreadable file in the same way for every format.
  const std::string name = absl::AsciiStrToLower(path.filename().string());
  if (name.ends_with(".parquet") || name.ends_with(".pq")) return open_parquet_reader(path, options);
  const bool is_gzip = name.ends_with(".gz");
  if (name.ends_with(is_gzip ? ".csv.gz" : ".csv")) return open_csv_reader(path, options, {',', is_gzip});
  if (name.ends_with(is_gzip ? ".tsv.gz" : ".tsv")) return open_csv_reader(path, options, {'\t', is_gzip});

  check_argument(name.ends_with(".npy") || name.ends_with(".fvecs"),
                 "cannot read {}: extension={:?}, expected .npy, .fvecs, .parquet, .pq, .csv, .tsv, .csv.gz or .tsv.gz",
                 path.string(), path.extension().string());
  check_argument(
      options.feature_columns.empty() && options.ignored_columns.empty() && options.id_column.empty(),
      "cannot read {}: --feature-columns, --ignore-columns and --id-column apply only to Parquet and CSV files",
      path.string());
  return name.ends_with(".npy") ? open_npy_reader(path, options) : open_fvecs_reader(path, options);
}

}  // namespace coreset
