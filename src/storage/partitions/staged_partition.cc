#include "storage/partitions/staged_partition.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <optional>
#include <ranges>

#include "base/bytes.h"
#include "base/error.h"
#include "base/object_uri.h"
#include "base/parallel.h"
#include "base/partition_digest.h"
#include "formats/byte_checksum.h"
#include "storage/partitions/dataset_schema.h"
#include "storage/partitions/extent_scan.h"
#include "storage/partitions/id_file.h"
#include "storage/partitions/index_file.h"
#include "storage/partitions/partition_entry.h"
#include "storage/partitions/prefetcher.h"
#include "storage/partitions/rounding_recorder.h"
#include "storage/partitions/row_checksum.h"
#include "storage/partitions/row_table.h"
#include "storage/partitions/source_file.h"
#include "storage/partitions/value_file.h"

namespace coreset {
namespace {

constexpr std::string_view kErrorExtension = ".errors";

// Returns the largest absolute value. Throws kInvalidArgument if a value is not finite.
float validate_rows(MatrixView rows, std::string_view name, std::uint64_t first_row) {
  const std::span<const float> values = rows.get_values();
  const float max_magnitude = find_max_magnitude(values);
  if (std::isfinite(max_magnitude)) return max_magnitude;
  const auto invalid = std::ranges::find_if_not(values, [](float value) { return std::isfinite(value); });
  const auto index = static_cast<std::size_t>(invalid - values.begin());
  throw Error(ErrorCode::kInvalidArgument,
              "cannot ingest {}: row {}, column {} is {}, expected a finite value; correct the file, or pass "
              "--skip-invalid-rows",
              name, first_row + index / rows.dimension, index % rows.dimension, *invalid);
}

// What has been opened ahead of an input's turn.
struct OpenedInput {
  std::optional<proto::SourceFile> file;
  std::unique_ptr<RowReader> reader;
};

class PartitionWriter {
 public:
  PartitionWriter(const StoreContext& context, const IngestOptions& options, const RowCounter& count_rows,
                  bool is_generated, Matrix& segment_buffer, OverlapFinder* overlap_finder, StagedPartition& result)
      : context_(context),
        options_(options),
        count_rows_(count_rows),
        is_generated_(is_generated),
        overlap_finder_(overlap_finder),
        result_(result),
        entry_(result.entry),
        layout_(*result.entry.mutable_layout()),
        segment_rows_(segment_buffer) {}

  void add_inputs(std::span<const IngestInput> inputs) {
    const auto is_object = [](const IngestInput& input) { return is_object_uri(input.path); };
    const bool has_objects = std::ranges::any_of(inputs, is_object);
    Prefetcher<OpenedInput> opened(context_.runtime, inputs.size(), [&](std::size_t index) -> OpenedInput {
      if (!is_object(inputs[index])) return {};
      const proto::SourceFile file = describe_source_file(context_.get_file_system(), inputs[index].path);
      return {file, file.size_bytes() <= kMaxPrefetchedSizeBytes ? inputs[index].open_reader() : nullptr};
    });
    for (const IngestInput& input : inputs) add_input(input, has_objects ? opened.take_next() : OpenedInput());
    if (!has_objects) return;
    run_source_checks(context_, inputs.size(), has_objects, [&](std::size_t index) {
      const IngestInput& input = inputs[index];
      if (is_object(input))
        check_unchanged(input.name, input.path, get_source_file(layout_.extents(static_cast<int>(index))));
    });
  }

  void add_input(const IngestInput& input, OpenedInput opened) {
    check_not_cancelled();
    proto::Extent& extent = *layout_.add_extents();
    extent.set_name(input.name);
    row_term_sum_ = 0;
    const RowSetHash earlier = row_set_hash_;
    input.open_reader ? add_file(input, std::move(opened), extent) : add_generator(input, extent);
    extent.set_row_set_checksum(row_set_hash_.lanes[0] - earlier.lanes[0]);
    extent.set_feature_set_checksum(row_set_hash_.feature_lane - earlier.feature_lane);
    extent.set_id_set_checksum(row_set_hash_.id_lane - earlier.id_lane);
    extent.set_float32_set_checksum(row_set_hash_.float32_lane - earlier.float32_lane);
  }

  void finish_partition() {
    if (buffered_row_count_ > 0) flush_segment();
    if (index_writer_) finish_index();
    if (weight_writer_) weight_writer_->finish_file();
    if (position_writer_) position_writer_->finish_file();
    if (!layout_.has_weights()) entry_.set_total_weight(static_cast<double>(entry_.row_count()));
    *layout_.mutable_reader_options() = encode_reader_options(options_.reader, options_.should_register);
    entry_.set_float32_digest(compute_partition_digest(layout_));
    std::string source_bytes = entry_.float32_digest();
    append_value(source_bytes, rounded_term_sum_);
    entry_.set_digest(rounded_term_sum_ == 0 ? entry_.float32_digest() : compute_digest(source_bytes));
    entry_.set_row_set_hash(view_bytes(row_set_hash_.lanes));
    layout_.set_allows_precision_loss(options_.reader.allow_precision_loss);
    if (!rounding_) return;
    if (!rounding_->choose_origin().empty()) apply_origin(*rounding_);
    for (proto::StoredRounding& column : rounding_->finish_rows()) {
      if (!layout_.allows_precision_loss()) *layout_.add_column_rounding() = std::move(column);
    }
  }

 private:
  using RangeReader = std::function<void(std::uint64_t first_row, MutableMatrixView output)>;

  void check_not_cancelled() const {
    if (options_.stop_token.stop_requested()) {
      throw Error(ErrorCode::kCancelled, "ingest into dataset={:?} was cancelled", options_.dataset);
    }
  }

  [[nodiscard]] std::filesystem::path get_path(std::string_view extension) const {
    return context_.directory.get_data_path(entry_.file_id(), extension);
  }

  void check_unchanged(std::string_view name, const std::filesystem::path& path, const proto::SourceFile& file) const {
    check_argument(read_source_status(context_.get_file_system(), path) == get_recorded_status(file),
                   "cannot ingest {}: the file changed while it was read; retry once it is complete", name);
  }

  void add_generator(const IngestInput& input, proto::Extent& extent) {
    extent.set_generator(input.generator);
    const std::unique_ptr<RowSource> source = open_generator(context_.options.open_row_source, extent);
    if (source->get_row_count() == 0) return;
    begin_extent(extent, make_schema(input.name, source->get_dimension(), nullptr));
    const ExtentReader reader(*source);
    append_rows(extent, source->get_row_count(), std::bind_front(&ExtentReader::read_range, &reader));
  }

  void add_file(const IngestInput& input, OpenedInput opened, proto::Extent& extent) {
    FileSystem& file_system = context_.get_file_system();
    const bool is_stream = input.path.empty();
    if (!opened.file && !is_stream) opened.file = describe_source_file(file_system, input.path);
    proto::SourceFile file = opened.file.value_or(proto::SourceFile());
    const std::unique_ptr<RowReader> reader = opened.reader ? std::move(opened.reader) : input.open_reader();
    const bool is_object = is_object_uri(input.path);
    const std::optional<FlatLayout> flat_layout = is_stream || is_object ? std::nullopt : reader->get_flat_layout();
    const auto group_sizes = reader->get_row_group_sizes();
    if (!is_stream) *extent.mutable_source() = file;
    if (flat_layout) {
      file.set_offset_bytes(flat_layout->offset_bytes);
      file.set_row_stride_bytes(flat_layout->row_stride_bytes);
      file.set_value_type(static_cast<std::uint32_t>(flat_layout->value_type));
    } else if (group_sizes) {
      for (std::uint64_t end = 0; const std::uint64_t size : *group_sizes) file.add_row_group_ends(end += size);
      file.set_has_nearest_decimals(true);
    }
    if (options_.should_register && !is_stream && (flat_layout || group_sizes)) *extent.mutable_registered() = file;

    if (!flat_layout) {
      add_batches(*reader, extent);
      // An object's version follows from its bytes, which need not be fetched again.
      if (!is_stream)
        extent.set_byte_checksum(is_object ? file.inode()
                                           : compute_byte_checksum(*file_system.open_file(input.path), *reader));
    } else if (flat_layout->row_count > 0) {
      begin_extent(extent, make_schema(input.name, reader->get_dimension(), reader.get()));
      // Only the reader can validate the bytes between the rows.
      const bool has_gaps =
          file.row_stride_bytes() != reader->get_dimension() * get_value_size_bytes(flat_layout->value_type);
      for (RowBatch batch; has_gaps && reader->read_batch(batch);) check_not_cancelled();
      const ExtentReader rows(file_system.open_file(file.path()), file);
      append_rows(extent, flat_layout->row_count, std::bind_front(&ExtentReader::read_range, &rows));
    }
    if (!is_stream && !is_object) check_unchanged(input.name, input.path, file);
    if (extent.row_count() == 0) extent.clear_storage();
    if (extent.has_registered()) extent.clear_source();
    add_reader_totals(input.name, *reader);
  }

  [[nodiscard]] std::uint64_t compute_byte_checksum(File& file, const RowReader& reader) const {
    const std::uint64_t size_bytes = file.get_status().size_bytes;
    std::vector<std::uint64_t> checksums((size_bytes + kByteChecksumBlockSizeBytes - 1) / kByteChecksumBlockSizeBytes);
    run_parallel_in_order(checksums.size(), checksums.size(), [&](std::size_t index, std::size_t /*worker_index*/) {
      check_not_cancelled();
      if (const auto checksum = reader.find_block_checksum(index)) {
        checksums[index] = *checksum;
        return;
      }
      const std::uint64_t offset_bytes = index * kByteChecksumBlockSizeBytes;
      Buffer<char> block(std::min(kByteChecksumBlockSizeBytes, size_bytes - offset_bytes));
      file.read_at(offset_bytes, block);
      checksums[index] = compute_checksum(block);
    });
    return compute_checksum(checksums);
  }

  void add_reader_totals(std::string_view name, const RowReader& reader) {
    if (result_.skipped_row_count == 0 && reader.get_skipped_row_count() > 0) {
      result_.skipped_row_description = fmt::format("{}: {}", name, reader.describe_skipped_row());
    }
    result_.skipped_row_count += reader.get_skipped_row_count();
  }

  void start_index() {
    index_file_ = context_.get_file_system().create_file(get_path(kIndexExtension));
    index_writer_ = std::make_unique<IndexFileWriter>(context_, entry_, !is_generated_, *index_file_);
  }

  void finish_index() {
    layout_.clear_runs();
    for (proto::RowRun& run : index_writer_->finish_file()) *layout_.add_runs() = std::move(run);
  }

  // Call before the extent's first row. An extent without storage becomes a copied one.
  void begin_extent(proto::Extent& extent, const proto::DatasetSchema& schema) {
    merge_schema(schema, extent.name(), options_.dataset, result_.schema);
    if (!index_writer_) {
      layout_.set_dimension(schema.dimension());
      layout_.set_id_type(schema.id_type());
      layout_.set_has_weights(schema.has_weights());
      layout_.set_allows_narrow_index(true);
      if (segment_rows_.get_dimension() != schema.dimension()) {
        segment_rows_ = Matrix(context_.get_segment_size(schema.dimension()), schema.dimension());
      }
      row_checksums_.resize(segment_rows_.get_row_count());
      start_index();
    }
    if (extent.storage_case() != proto::Extent::STORAGE_NOT_SET) return;
    if (!row_file_) row_file_.emplace(context_.get_file_system().create_file(get_path(kRowExtension)), layout_);
    extent.set_copy_offset_bytes(row_file_->get_end_offset());
  }

  void add_batches(RowReader& reader, proto::Extent& extent) {
    std::uint64_t attribute_term_sum = 0;
    for (RowBatch batch; reader.read_batch(batch);) {
      if (extent.row_count() == 0) {
        if (reader.is_tensor_permuted()) check_tensor_order_is_known(result_.schema, extent.name(), options_.dataset);
        begin_extent(extent, make_schema(extent.name(), batch.rows.get_dimension(), &reader));
      }
      attribute_term_sum += sum_attribute_terms(batch, extent.row_count());
      layout_.set_attribute_checksum(layout_.attribute_checksum() + sum_attribute_terms(batch, entry_.row_count()));
      store_attributes(batch, extent);
      const std::span<const double> errors = reader.get_batch_rounding_errors();
      if (!errors.empty()) {
        if (!rounding_) rounding_.emplace(context_.get_file_system(), get_path(kErrorExtension), layout_.dimension());
        rounding_->add_batch(entry_.row_count(), batch.rows, errors, batch.weights);
      }
      const auto copy_rows = [&](std::uint64_t first_row, MutableMatrixView output) {
        std::ranges::copy(batch.rows.get_view().slice_rows(first_row, output.row_count).get_values(), output.data);
      };
      append_rows(extent, batch.rows.get_row_count(), copy_rows, batch, errors);
    }
    extent.set_content_checksum(compute_content_checksum(row_term_sum_, attribute_term_sum));
    if (attribute_term_sum != 0) extent.set_feature_checksum(compute_content_checksum(row_term_sum_, 0));
  }

  // Reads the staged rows into the segment buffer. Calls visit_chunk(range, first_row, rows) for consecutive parts of
  // each segment that lie in one extent, and then finish_segment(first_row, rows).
  void scan_segments(const auto& visit_chunk, const auto& finish_segment) {
    DecodedFilePool decoded_files(context_, result_.schema, std::array<const proto::PartitionEntry*, 1>{&entry_});
    const RowTable table(context_, entry_, decoded_files);
    for (std::uint64_t first_row = 0; first_row < entry_.row_count(); first_row += segment_rows_.get_row_count()) {
      check_not_cancelled();
      std::vector<std::uint64_t> row_indexes(std::min(segment_rows_.get_row_count(), entry_.row_count() - first_row));
      std::ranges::iota(row_indexes, first_row);
      const MutableMatrixView rows = segment_rows_.get_mutable_view().slice_rows(0, row_indexes.size());
      table.read_rows(row_indexes, rows);
      for (std::size_t row = 0; row < rows.row_count;) {
        const ExtentRange range =
            table.locate_rows(first_row + row, std::min(rows.row_count - row, get_chunk_row_count(rows.dimension)));
        validate_rows(rows.slice_rows(row, range.row_count), table.get_extent(range.extent_index).name(),
                      range.first_row);
        visit_chunk(range, first_row + row, rows.slice_rows(row, range.row_count));
        row += range.row_count;
      }
      finish_segment(first_row, rows);
    }
    for (const proto::Extent& extent : layout_.extents()) {
      if (extent.has_registered()) check_unchanged(extent.name(), extent.registered().path(), extent.registered());
    }
  }

  [[nodiscard]] std::vector<double> read_weights(std::uint64_t first_row, std::size_t row_count) const {
    if (!layout_.has_weights()) return {};
    return ValueFileReader(context_.directory, entry_.file_id(), kWeightExtension, entry_.row_count())
        .read_values<double>(first_row, row_count);
  }

  // Writes the row file and the index again, relative to the origin.
  void apply_origin(RoundingRecorder& rounding) {
    if (rounding.get_row_count() < entry_.row_count()) {
      scan_segments([&](const ExtentRange&, std::uint64_t first_row,
                        MatrixView rows) { rounding.extend_ranges(first_row, rows); },
                    [](std::uint64_t, MatrixView) {});
    }
    const std::vector<double> origin = rounding.choose_origin();
    if (origin.empty()) return;
    context_.get_file_system().remove_file(get_path(kIndexExtension));
    start_index();
    const auto rewrite_chunk = [&](const ExtentRange& range, std::uint64_t first_row, MutableMatrixView rows) {
      rounding.apply_origin(first_row, rows, read_weights(first_row, rows.row_count), origin);
      for (std::size_t row = 0; row < rows.row_count; ++row)
        row_checksums_[first_row % row_checksums_.size() + row] = compute_checksum(rows.get_row(row));
      const proto::Extent& extent = layout_.extents(static_cast<int>(range.extent_index));
      if (extent.has_copy_offset_bytes()) row_file_.value().replace_rows(extent, range.first_row, rows);
    };
    scan_segments(rewrite_chunk, [&](std::uint64_t first_row, MatrixView rows) {
      index_writer_->add_segment(rows, std::span(row_checksums_).first(rows.row_count),
                                 read_weights(first_row, rows.row_count));
    });
    finish_index();
    layout_.mutable_origin()->Assign(origin.begin(), origin.end());
  }

  void store_attributes(const RowBatch& batch, proto::Extent& extent) {
    if (!batch.ids.empty() && !extent.has_registered()) {
      if (!id_writer_) id_writer_.emplace(context_.get_file_system(), get_path(kIdExtension), entry_.file_id());
      id_writer_->append_ids(batch.ids);
    }
    if (!batch.weights.empty()) {
      if (!weight_writer_) weight_writer_.emplace(context_.directory, entry_.file_id(), kWeightExtension);
      weight_writer_->append_values(view_bytes(batch.weights));
      pending_weights_.append_range(batch.weights);
    }
    std::span<const std::uint64_t> positions = batch.file_row_indexes;
    for (std::uint64_t row = extent.row_count(); !positions.empty() && positions.front() == row; ++row) {
      positions = positions.subspan(1);
    }
    if (positions.empty()) return;
    if (!position_writer_) position_writer_.emplace(context_.directory, entry_.file_id(), kPositionExtension);
    position_writer_->append_values(view_bytes(positions));
    extent.set_position_checksum(extent.position_checksum() + sum_row_terms(positions, extent.displaced_row_count()));
    extent.set_displaced_row_count(extent.displaced_row_count() + positions.size());
  }

  // Appends the rows 0 to `row_count` of `read_range`, which is called concurrently. They are a whole input, or else
  // those of `batch`, which has the rounding `errors`.
  void append_rows(proto::Extent& extent, std::uint64_t row_count, const RangeReader& read_range,
                   const RowBatch& batch = {}, std::span<const double> errors = {}) {
    const bool is_whole_input = batch.rows.get_row_count() == 0;
    const std::size_t chunk_row_count = get_chunk_row_count(layout_.dimension());
    for (std::uint64_t first_row = 0; first_row < row_count;) {
      const std::size_t count = std::min(row_count - first_row, segment_rows_.get_row_count() - buffered_row_count_);
      const MutableMatrixView rows = segment_rows_.get_mutable_view().slice_rows(buffered_row_count_, count);
      const std::span<std::uint64_t> checksums = std::span(row_checksums_).subspan(buffered_row_count_, count);
      std::vector<float> magnitudes((count + chunk_row_count - 1) / chunk_row_count);
      const auto fill_chunk = [&](std::size_t index) {
        check_not_cancelled();
        const std::size_t begin = index * chunk_row_count;
        const MutableMatrixView chunk = rows.slice_rows(begin, std::min(chunk_row_count, count - begin));
        read_range(first_row + begin, chunk);
        magnitudes[index] = validate_rows(chunk, extent.name(), extent.row_count() + begin);
        for (std::size_t row = 0; row < chunk.row_count; ++row)
          checksums[begin + row] = compute_checksum(chunk.get_row(row));
        count_rows_(chunk.row_count, is_whole_input ? row_count : 0);
      };
      if (extent.has_copy_offset_bytes()) {
        row_file_.value().append_rows(rows, fill_chunk);
      } else {
        run_parallel_in_order(magnitudes.size(), magnitudes.size(),
                              [&](std::size_t index, std::size_t /*worker_index*/) { fill_chunk(index); });
      }
      row_term_sum_ += sum_row_terms(checksums, extent.row_count());
      hash_source_rows(checksums, first_row, batch, errors);
      const InputRows input{rows, extent.row_count(), entry_.row_count(), checksums,
                            std::span(batch.ids).subspan(batch.ids.empty() ? 0 : first_row)};
      update_row_probe(input, extent);
      if (overlap_finder_ != nullptr) overlap_finder_->add_rows(input);
      entry_.set_max_magnitude(std::max(entry_.max_magnitude(), std::ranges::max(magnitudes)));
      entry_.set_row_count(entry_.row_count() + count);
      extent.set_row_count(extent.row_count() + count);
      first_row += count;
      buffered_row_count_ += count;
      if (buffered_row_count_ == segment_rows_.get_row_count()) flush_segment();
    }
    extent.set_content_checksum(compute_content_checksum(row_term_sum_, 0));
  }

  // `checksums` are those of the partition's next rows, which start at `first_row` of `batch` and `errors`.
  void hash_source_rows(std::span<const std::uint64_t> checksums, std::size_t first_row, const RowBatch& batch,
                        std::span<const double> errors) {
    const std::size_t error_count = errors.empty() ? 0 : layout_.dimension();
    RowSetHash sums = row_set_hash_;
    for (std::size_t row = 0; row < checksums.size(); ++row) {
      const std::uint64_t hash =
          compute_source_hash(checksums[row], errors.subspan((first_row + row) * error_count, error_count));
      if (hash != checksums[row]) rounded_term_sum_ += compute_checksum_term(hash, entry_.row_count() + row);
      sums.add_row(hash, checksums[row], batch, first_row + row);
    }
    row_set_hash_ = sums;
  }

  void flush_segment() {
    const std::size_t row_count = std::exchange(buffered_row_count_, 0);
    const std::span<const double> weights = std::span(pending_weights_).first(layout_.has_weights() ? row_count : 0);
    index_writer_->add_segment(segment_rows_.get_view().slice_rows(0, row_count),
                               std::span(row_checksums_).first(row_count), weights);
    entry_.set_total_weight(entry_.total_weight() +
                            static_cast<double>(std::accumulate(weights.begin(), weights.end(), 0.0L)));
    pending_weights_.erase(pending_weights_.begin(), pending_weights_.begin() + std::ssize(weights));
  }

  const StoreContext& context_;
  const IngestOptions& options_;
  const RowCounter& count_rows_;
  bool is_generated_;
  OverlapFinder* overlap_finder_;
  StagedPartition& result_;
  proto::PartitionEntry& entry_;
  proto::PartitionLayout& layout_;

  // The segment in progress. The weights may extend into the next one.
  Matrix& segment_rows_;
  Buffer<std::uint64_t> row_checksums_;
  std::vector<double> pending_weights_;
  std::size_t buffered_row_count_ = 0;

  std::uint64_t row_term_sum_ = 0;      // Of the extent in progress.
  std::uint64_t rounded_term_sum_ = 0;  // Of the source hashes of the rows that float32 does not hold exactly.
  RowSetHash row_set_hash_;
  std::optional<RoundingRecorder> rounding_;
  std::unique_ptr<File> index_file_;
  std::unique_ptr<IndexFileWriter> index_writer_;
  std::optional<RowFileWriter> row_file_;
  std::optional<IdFileWriter> id_writer_;
  std::optional<ValueFileWriter> weight_writer_;
  std::optional<ValueFileWriter> position_writer_;
};

}  // namespace

StagedPartition stage_partition(const StoreContext& context, const IngestOptions& options,
                                const PartitionInput& partition, std::uint64_t file_id,
                                const proto::DatasetSchema& expected_schema, const RowCounter& count_rows,
                                Matrix& segment_buffer, OverlapFinder* overlap_finder) {
  StagedPartition result{.schema = expected_schema};
  result.entry.set_name(partition.name);
  result.entry.set_file_id(file_id);
  const bool is_generated =
      std::ranges::all_of(partition.inputs, [](const IngestInput& input) { return input.open_reader == nullptr; });
  PartitionWriter writer(context, options, count_rows, is_generated, segment_buffer, overlap_finder, result);
  writer.add_inputs(partition.inputs);
  writer.finish_partition();
  return result;
}

}  // namespace coreset
