#include <cmath>
#include <memory>

#include "base/parallel.h"
#include "base/source_format.h"
#include "base/tensor_layout.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/fetch.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/label_file_export.h"
#include "cli/coreset/progress.h"
#include "cli/coreset/reader_options.h"
#include "cli/coreset/run_input.h"
#include "formats/arrow/arrow_functions.h"
#include "formats/arrow/input_checks.h"
#include "formats/arrow/open_row_reader.h"
#include "formats/source_rows.h"
#include "model/predictor.h"

namespace coreset {
namespace {

// The compute threads search one chunk while the next is read.
constexpr std::size_t kChunkValueCount = std::size_t{1} << 21U;
constexpr std::size_t kMaxChunkRowCount = std::size_t{1} << 17U;

struct PredictOptions {
  std::filesystem::path model_path;
  std::vector<std::filesystem::path> input_paths;
  std::filesystem::path output_path;
  ReaderOptions reader;
  std::size_t thread_count = 0;
  bool is_json = false;
};

// Writes the labels of one file after another.
class FileLabeler {
 public:
  explicit FileLabeler(const PredictOptions& options)
      : output_path_(options.output_path), predictor_(read_model(options.model_path)), reader_options_(options.reader) {
    reader_options_.default_feature_columns = predictor_.get_model().list_feature_columns();
    reader_options_.model_tensor_layout = predictor_.get_model().find_tensor_layout();
  }

  // The output's ID type must hold the IDs of all files, so each is opened before the first label is written.
  void merge_id_format(const std::filesystem::path& path) {
    if (reader_options_.id_column.empty() || id_format_ == "") return;
    const std::unique_ptr<RowReader> reader = open_row_reader(path, reader_options_);
    const std::string format = merge_id_formats(id_format_.value_or(reader->get_id_format()), reader->get_id_format());
    if (RowBatch batch; format != id_format_ && reader->read_batch(batch)) id_format_ = format;
  }

  void label_file(const std::string& site, const std::filesystem::path& path, const std::stop_token& stop_token) {
    const std::unique_ptr<RowReader> reader = open_row_reader(path, reader_options_);
    const auto read_chunk = [&] {
      return read_source_rows(*reader, std::min(kChunkValueCount, kMaxChunkRowCount * reader->get_dimension()));
    };
    SourceRows chunk = read_chunk();
    // As in an ingest, the columns of a file without rows do not count: a writer had no values to infer their types.
    if (!writer_) id_type_ = reader->get_id_type();
    if (path == kStandardInputPath && !id_format_) id_format_ = reader->get_id_format();
    if (!chunk.file_row_indexes.empty()) {
      open_writer();
      check_same_columns(*reader, path);
    }
    while (!chunk.file_row_indexes.empty()) {
      if (stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the prediction was interrupted");
      const SourceRows current_chunk = std::exchange(chunk, {});
      run_parallel(2, [&](std::size_t task_index) {
        if (task_index == 0) chunk = read_chunk();
        if (task_index == 1) label_chunk(site, path.native(), current_chunk);
      });
    }
    if (skipped_row_count_ == 0)
      skipped_row_description_ = fmt::format("{}: {}", path.string(), reader->describe_skipped_row());
    skipped_row_count_ += reader->get_skipped_row_count();
  }

  // Returns the totals.
  Json commit_labels() {
    check_argument(row_count_ > 0 || skipped_row_count_ == 0, "all {} rows are invalid, such as {}", skipped_row_count_,
                   skipped_row_description_);
    if (skipped_row_count_ > 0)
      fmt::print(stderr, "warning: skipped {} invalid rows, such as {}\n", skipped_row_count_,
                 skipped_row_description_);
    open_writer().commit({});
    return {{"row_count", row_count_}, {"skipped_row_count", skipped_row_count_}, {"cost", cost_}};
  }

 private:
  AssignmentWriter& open_writer() {
    if (writer_) return *writer_;
    writer_ = get_arrow_functions().create_assignment_writer(
        output_path_, id_type_, ParquetMetadata{{"source_job_id", predictor_.get_model().job_id}},
        /*has_partitions=*/false, id_format_.value_or(""));
    return *writer_;
  }

  // A model without names takes the columns by position.
  void check_same_columns(const RowReader& reader, const std::filesystem::path& path) {
    check_argument(reader.get_id_type() == id_type_,
                   "cannot label {}: --id-column={:?} has integers in some files and strings in others", path.string(),
                   reader_options_.id_column);
    const std::string mismatch = describe_tensor_mismatch(reader.get_tensor_layout(), tensor_layout_);
    check_argument(mismatch.empty(), "cannot label {}: {} as in an earlier file; transpose them", path.string(),
                   mismatch);
    tensor_layout_ = merge_tensor_layouts(tensor_layout_, reader.get_tensor_layout());
    std::vector<std::string> names = reader.get_feature_names();
    if (!reader.get_vector_column_name().empty()) names = {reader.get_vector_column_name()};
    if (!reader_options_.default_feature_columns.empty() || names.empty()) return;
    if (column_names_.empty()) column_names_ = names;
    const auto [name, expected_name] = std::ranges::mismatch(names, column_names_);
    if (names.size() != column_names_.size() || name == names.end()) return;
    throw Error(ErrorCode::kInvalidArgument,
                "cannot label {}: it has column={:?} where an earlier file has {:?}, and the model has no feature "
                "names; give their order with --feature-columns",
                path.string(), *name, *expected_name);
  }

  void label_chunk(std::string_view site, std::string_view file, const SourceRows& chunk) {
    const std::size_t row_count = chunk.file_row_indexes.size();
    Buffer<std::int64_t> labels(row_count);
    Buffer<double> costs(row_count);
    try {
      std::visit(
          [&]<typename T>(const BasicMatrix<T>& rows) {
            predictor_.find_labels<T>({rows, chunk.file_row_indexes}, labels, costs);
          },
          chunk.rows);
    } catch (const Error& error) {
      throw Error(error.get_code(), "cannot label {}: {}", file, error.what());
    }
    Buffer<float> distances(row_count);
    for (std::size_t row = 0; row < row_count; ++row) {
      distances[row] =
          static_cast<float>(predictor_.get_model().transform.is_cosine ? costs[row] : std::sqrt(costs[row]));
      if (labels[row] >= 0) cost_ += costs[row] * (chunk.weights.empty() ? 1 : chunk.weights[row]);
    }
    writer_->append_rows({.site = site,
                          .first_row_index = site_row_counts_[std::string(site)],
                          .ids = chunk.ids,
                          .labels = std::vector<std::int32_t>(labels.begin(), labels.end()),
                          .distances = distances,
                          .file = file,
                          .file_row_indexes = chunk.file_row_indexes});
    site_row_counts_[std::string(site)] += row_count;
    row_count_ += row_count;
  }

  std::filesystem::path output_path_;
  Predictor predictor_;
  ReaderOptions reader_options_;
  std::unique_ptr<AssignmentWriter> writer_;
  IdType id_type_ = IdType::kNone;
  std::optional<std::string> id_format_;
  std::string tensor_layout_;
  std::vector<std::string> column_names_;  // Of the first file that has names.
  std::map<std::string, std::uint64_t> site_row_counts_;
  std::uint64_t row_count_ = 0;
  std::uint64_t skipped_row_count_ = 0;
  std::string skipped_row_description_;
  double cost_ = 0;
};

void run_predict(PredictOptions options) {
  if (std::error_code ignored; std::filesystem::is_directory(options.model_path, ignored))
    options.model_path /= kModelFile;
  check_output_is_not_input(options.output_path, options.model_path);
  check_labels_path(options.output_path);
  set_thread_count(options.thread_count);
  const auto print_features = record_features(options.reader);
  FileLabeler labeler(options);
  const RunInput input = scan_run_input(options.input_paths, {}, options.reader);
  print_ignored_files(input);
  std::vector<std::pair<std::string, std::filesystem::path>> files;
  for (const SiteInput& site : input.sites) {
    check_files_are_no_copies(site.files, options.reader);
    for (const std::filesystem::path& path : site.files) {
      check_output_is_not_input(options.output_path, path);
      files.emplace_back(site.site, path);
      if (path != kStandardInputPath) labeler.merge_id_format(path);
    }
  }
  const std::stop_token interrupt = watch_interrupts();
  {
    ProgressLine progress;
    for (std::size_t index = 0; index < files.size(); ++index) {
      progress.show_progress(static_cast<double>(index) / static_cast<double>(files.size()), "labels");
      labeler.label_file(files[index].first, files[index].second, interrupt);
    }
  }
  const Json totals = labeler.commit_labels();
  if (options.is_json) {
    fmt::print("{}\n", format_json(totals, 2));
  } else {
    print_features();
    fmt::print("wrote {} labels to {}, cost {}\n", totals.at("row_count").dump(), options.output_path.string(),
               totals.at("cost").dump());
  }
}

const CommandRegistration kPredict("predict", [](CLI::App& command) {
  command.description("Label the rows of files with a saved model, without a cluster");
  const auto options = std::make_shared<PredictOptions>();
  command
      .add_option("INPUT", options->input_paths, "Files and directories, or - for an Arrow stream on standard input")
      ->required();
  command.add_option("--model", options->model_path, "A saved model, or the output directory of run or fetch")
      ->required();
  command.add_option("--output", options->output_path, "Parquet file for the labels")->required();
  command.add_option("--threads", options->thread_count, "Compute threads; by default one per core")
      ->check(CLI::Range(0, 4096));
  command.add_flag("--json", options->is_json, "Print the row counts and the cost as JSON");
  add_reader_options(command, options->reader);
  command.callback([options] { run_predict(*options); });
});

}  // namespace
}  // namespace coreset
