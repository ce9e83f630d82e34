#include "coordinator/results/result_reader.h"

#include "algorithm/coreset/calibration.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "coordinator/results/stored_parts.h"
#include "coordinator/results/version1_reader.h"

namespace coreset {
namespace {

constexpr std::size_t kSliceValueCount = 1 << 18;

class Version2Reader final : public ResultReader {
 public:
  Version2Reader(BlobReader& blobs, proto::StoredCoreset stored)
      : blobs_(blobs),
        stored_(std::move(stored)),
        calibration_{{std::from_range, stored_.weight_factors()},
                     {std::from_range, stored_.scales()},
                     parse_matrix<double>(stored_.offsets(), stored_.dimension(), "stored offsets"),
                     {std::from_range, stored_.appended_clusters()}} {
    for (const std::string& key : stored_.header_keys()) codecs_.push_back(load_codec(blobs, key));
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
    return [this, clusters = decode_clusters(part_index),
            rows = part != nullptr ? load_rows(*part).rows : QuantizedRows()](const auto& visit_rows) {
      const std::size_t max_row_count = kSliceValueCount / stored_.dimension() + 1;
      for (std::size_t first = 0; first < clusters.size(); first += max_row_count) {
        Matrix slice(std::min(max_row_count, clusters.size() - first), stored_.dimension(), 0);
        if (rows.get_row_count() > 0) {
          QuantizedRows quantized;
          for (std::size_t row = 0; row < slice.get_row_count(); ++row) quantized.append_row(rows, first + row);
          codecs_.front()->dequantize_rows(quantized, slice.get_mutable_view());
        }
        calibration_.transform_rows(std::span(clusters).subspan(first), slice.get_mutable_view());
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

  [[nodiscard]] WeightedPoints read_sample(double first_fraction, double end_fraction) override {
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
    WeightedPoints sample = assemble_sample(parts, stored_.dimension());
    calibration_.transform_rows(clusters, sample.points.get_mutable_view().slice_rows(0, clusters.size()));
    scale_values(sample.points.get_mutable_view(), 1 / stored_.value_scale());
    sample.weights.append_range(decode_weights(stored_.parts_size()));
    decode_part(stored_.parts_size())([&](MatrixView rows) {
      const std::size_t first_row = sample.points.get_row_count();
      sample.points.resize_rows(first_row + rows.row_count);
      copy_rows(rows, sample.points.get_mutable_view().slice_rows(first_row, rows.row_count));
    });
    return sample;
  }

 private:
  // Returns null for the last part.
  [[nodiscard]] const proto::CalibratedPart* find_part(std::size_t part_index) const {
    return std::cmp_less(part_index, stored_.parts_size()) ? &stored_.parts(static_cast<int>(part_index)) : nullptr;
  }

  [[nodiscard]] PartRange get_range(const proto::CalibratedPart& part) const {
    return get_part_range(codecs_.at(part.region_index())->get_header().layout(), part.part_index());
  }

  [[nodiscard]] PartRows load_rows(const proto::CalibratedPart& part) const {
    return load_part(blobs_, part.key(), *codecs_.at(part.region_index()));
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
  check_argument(version == kResultFormatVersion,
                 "cannot read the stored result: format_version={}, expected 1 to {}; upgrade this program", version,
                 kResultFormatVersion);
  return std::make_unique<Version2Reader>(blobs, parse_message<proto::StoredCoreset>(bytes));
}

}  // namespace coreset
