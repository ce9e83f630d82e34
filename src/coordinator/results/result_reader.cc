#include "coordinator/results/result_reader.h"

#include <algorithm>

#include "algorithm/coreset/calibration.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "coordinator/results/stored_parts.h"
#include "coordinator/results/version1_reader.h"

namespace coreset {
namespace {

constexpr std::size_t kSliceValueCount = 1 << 18;

// Reads format versions 2 and 3.
class StoredCoresetReader final : public ResultReader {
 public:
  StoredCoresetReader(BlobReader& blobs, proto::StoredCoreset stored)
      : blobs_(blobs),
        stored_(std::move(stored)),
        calibration_{{std::from_range, stored_.weight_factors()},
                     {std::from_range, stored_.scales()},
                     parse_matrix<double>(stored_.offsets(), stored_.dimension(), "stored offsets"),
                     {std::from_range, stored_.appended_clusters()}} {
    for (const std::string& key : stored_.header_keys()) codecs_.push_back(load_codec(blobs, key, stored_.dimension()));
    check_tables();
  }

  [[nodiscard]] std::uint64_t get_row_count() const override {
    std::uint64_t row_count = calibration_.appended_clusters.size();
    for (const proto::CalibratedPart& part : stored_.parts()) row_count += part.attributes().row_count();
    return row_count;
  }

  // The last part holds the appended rows.
  [[nodiscard]] std::size_t get_part_count() const override { return stored_.parts_size() + 1; }

  [[nodiscard]] PartVisitor decode_part(std::size_t part_index) const override {
    const proto::CalibratedPart* part = find_part(part_index);
    if (part == nullptr) return [this](const auto& visit_rows) { visit_appended_rows(visit_rows); };
    return [this, clusters = decode_clusters(part_index), rows = load_rows(*part).rows](const auto& visit_rows) {
      const std::size_t max_row_count = kSliceValueCount / stored_.dimension() + 1;
      for (std::size_t first = 0; first < clusters.size(); first += max_row_count) {
        Matrix slice(std::min(max_row_count, clusters.size() - first), stored_.dimension());
        QuantizedRows quantized;
        for (std::size_t row = 0; row < slice.get_row_count(); ++row) quantized.append_row(rows, first + row);
        codecs_.front()->dequantize_rows(quantized, slice.get_mutable_view(),
                                         make_calibrator(std::span(clusters).subspan(first)));
        scale_values(slice.get_mutable_view(), 1 / stored_.value_scale());
        visit_rows(slice);
      }
    };
  }

  [[nodiscard]] std::vector<double> decode_weights(std::size_t part_index) const override {
    const std::vector<std::uint32_t> clusters = decode_clusters(part_index);
    std::vector<double> weights(clusters.size(), 1);
    if (const proto::CalibratedPart* part = find_part(part_index)) {
      const PartCodec& codec = *codecs_.at(part->region_index());
      weights = codec.rescale_weights(decode_attributes(part->attributes(), codec.get_anchors().row_count),
                                      get_range(*part).is_priority);
    }
    for (std::size_t row = 0; row < weights.size(); ++row) weights[row] *= calibration_.weight_factors[clusters[row]];
    return weights;
  }

  [[nodiscard]] CoresetSample read_rows(SampleRange sample_range) override {
    const auto [first_fraction, end_fraction, end_age] = sample_range;
    std::vector<SampledPart> parts;
    std::vector<std::uint32_t> clusters;
    for (int index = 0; index < stored_.parts_size(); ++index) {
      const PartRange part_range = get_range(stored_.parts(index));
      const PartRange range{part_range.is_priority, first_fraction, end_fraction};
      if (!range.is_priority && !range.overlaps(part_range)) continue;
      parts.push_back(sample_part(*codecs_.at(stored_.parts(index).region_index()), load_rows(stored_.parts(index)),
                                  decode_weights(index), range));
      const std::vector<std::uint32_t> part_clusters = decode_clusters(index);
      for (const std::size_t row : parts.back().row_indexes) clusters.push_back(part_clusters[row]);
    }
    WeightedPoints sample = assemble_sample(parts, stored_.dimension(), make_calibrator(clusters));
    // The anchors' weights precede calibration, and the whole coreset has no sampling error for them to correct.
    if (end_fraction - first_fraction == 1) {
      sample.weights.clear();
      for (const SampledPart& part : parts) sample.weights.append_range(part.weights);
      sample.points.resize_rows(sample.weights.size());
    }
    scale_values(sample.points.get_mutable_view(), 1 / stored_.value_scale());
    sample.weights.append_range(decode_weights(stored_.parts_size()));
    visit_appended_rows([&](MatrixView rows) {
      const std::size_t first_row = sample.points.get_row_count();
      sample.points.resize_rows(first_row + rows.row_count);
      copy_rows(rows, sample.points.get_mutable_view().slice_rows(first_row, rows.row_count));
    });
    return {.rows = sample, .roles = std::vector<RowRole>(sample.weights.size())};
  }

 private:
  void check_tables() const {
    const std::size_t cluster_count = calibration_.scales.size();
    check_stored_fields(
        calibration_.weight_factors.size() == cluster_count && calibration_.offsets.get_row_count() == cluster_count,
        "scales, weight_factors and offsets");
    for (const std::uint32_t cluster : calibration_.appended_clusters)
      check_stored_fields(cluster < cluster_count, "appended_clusters");
    for (const proto::CalibratedPart& part : stored_.parts())
      check_stored_fields(part.region_index() < codecs_.size(), "parts and header_keys");
  }

  // The result refers to `clusters`, which has each row's cluster.
  [[nodiscard]] UnroundedRowVisitor make_calibrator(std::span<const std::uint32_t> clusters) const {
    return [this, clusters](std::size_t row, std::span<double> values) {
      if (stored_.format_version() == 2) {
        for (double& value : values) value = static_cast<float>(value);
      }
      calibration_.transform_row(clusters[row], values);
    };
  }

  void visit_appended_rows(const std::function<void(MatrixView)>& visit_rows) const {
    const std::span<const std::uint32_t> clusters = calibration_.appended_clusters;
    if (clusters.empty()) return;
    Float64Matrix unrounded_rows(clusters.size(), stored_.dimension(), 0);
    for (std::size_t row = 0; row < clusters.size(); ++row)
      calibration_.transform_row(clusters[row], unrounded_rows.get_row(row));
    Matrix rows = convert_matrix<float>(unrounded_rows.get_view());
    scale_values(rows.get_mutable_view(), 1 / stored_.value_scale());
    visit_rows(rows);
  }

  // Returns null for the last part.
  [[nodiscard]] const proto::CalibratedPart* find_part(std::size_t part_index) const {
    return std::cmp_less(part_index, stored_.parts_size()) ? &stored_.parts(static_cast<int>(part_index)) : nullptr;
  }

  [[nodiscard]] PartRange get_range(const proto::CalibratedPart& part) const {
    return get_part_range(codecs_.at(part.region_index())->get_header().layout(), part.part_index());
  }

  [[nodiscard]] PartRows load_rows(const proto::CalibratedPart& part) const {
    PartRows rows = load_part(blobs_, part.key(), *codecs_.at(part.region_index()));
    check_stored_fields(rows.rows.get_row_count() == part.attributes().row_count(), "row counts");
    return rows;
  }

  [[nodiscard]] std::vector<std::uint32_t> decode_clusters(std::size_t part_index) const {
    const proto::CalibratedPart* part = find_part(part_index);
    if (part == nullptr) return calibration_.appended_clusters;
    return decompress_sequence(part->clusters(), part->attributes().row_count(), calibration_.scales.size());
  }

  BlobReader& blobs_;
  proto::StoredCoreset stored_;
  Calibration calibration_;
  std::vector<std::unique_ptr<const PartCodec>> codecs_;
};

}  // namespace

std::unique_ptr<ResultReader> open_result(BlobReader& blobs) {
  const std::string bytes = load_required_blob(blobs, kResultKey);
  const std::uint32_t version = parse_message<proto::FormatVersion>(bytes).format_version();
  if (version == 1) return open_version1_result(blobs, parse_message<proto::StoredResult>(bytes));
  check_argument(version >= 2 && version <= kResultFormatVersion,
                 "cannot read the stored result: format_version={}, expected 1 to {}; upgrade this program", version,
                 kResultFormatVersion);
  auto stored = parse_message<proto::StoredCoreset>(bytes);
  check_stored_fields(stored.dimension() > 0, "dimensions");
  return std::make_unique<StoredCoresetReader>(blobs, std::move(stored));
}

}  // namespace coreset
