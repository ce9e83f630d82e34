#include "formats/arrow/open_row_reader.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "formats/arrow/arrow_functions.h"
#include "formats/input_file.h"
#include "formats/npy_reader.h"
#include "formats/table/csv_reader.h"
#include "formats/vector_files.h"

namespace coreset {

std::unique_ptr<RowReader> open_row_reader(const std::filesystem::path& path, const ReaderOptions& options) {
  if (path == kStandardInputPath) return get_arrow_functions().open_ipc_reader(path, options);
  const std::string name =
      boost::algorithm::to_lower_copy((options.link_path.empty() ? path : options.link_path).filename().string());
  if (!options.table_columns.empty() || name.ends_with(".parquet") || name.ends_with(".pq"))
    return get_arrow_functions().open_parquet_reader(path, options);
  if (name.ends_with(".arrow") || name.ends_with(".arrows") || name.ends_with(".feather"))
    return get_arrow_functions().open_ipc_reader(path, options);
  const bool is_gzip = name.ends_with(".gz");
  if (name.ends_with(is_gzip ? ".csv.gz" : ".csv"))
    return open_csv_reader(get_arrow_functions().open_text(path, is_gzip), path, options, ',');
  if (name.ends_with(is_gzip ? ".tsv.gz" : ".tsv"))
    return open_csv_reader(get_arrow_functions().open_text(path, is_gzip), path, options, '\t');

  const std::string extension = name.substr(std::min(name.rfind('.'), name.size()));
  check_argument(
      extension == ".npy" || is_vector_file_extension(extension),
      "cannot read {}: extension={:?}, expected .npy, .fvecs, .bvecs, .fbin, .f16bin, .u8bin, .i8bin, .parquet, .pq, "
      ".arrow, .arrows, .feather, .csv, .tsv, .csv.gz or .tsv.gz",
      path.string(), path.extension().string());
  check_argument(options.feature_columns.empty() && options.ignored_columns.empty() && options.id_column.empty() &&
                     options.weight_column.empty(),
                 "cannot read {}: --feature-columns, --ignore-columns, --id-column and --weight-column apply only to "
                 "Parquet, Arrow and CSV files",
                 path.string());
  return extension == ".npy" ? open_npy_reader(path, options) : open_vector_file_reader(path, extension, options);
}

}  // namespace coreset
