#include "coordinator/results/stored_coreset.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "algorithm/coreset/sample_assembly.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "base/parallel.h"
#include "coordinator/results/stored_calibration.h"
#include "coordinator/results/stored_parts.h"
#include "migration/version1/version1_reader.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockValueCount = 1 << 18;
// Consecutive stored parts form one part of the reader, and are decoded in parallel, until they have this many values.
constexpr std::size_t kGroupValueCount = 4 << 20;
// A sample decodes parts with this many values at once.
constexpr std::size_t kBatchValueCount = 64 << 20;

// Reads format versions 2 to 4.
class StoredCoresetReader final : public ResultReader {
 public:
  StoredCoresetReader(BlobReader& blobs, proto::StoredCoreset stored)
      : blobs_(blobs), stored_(std::move(stored)), calibration_(decode_calibration(stored_)) {
    check_stored_fields(!has_shared_parts() || stored_.regions_size() == stored_.header_keys_size(), "regions");
    for (int region = 0; region < stored_.header_keys_size(); ++region) regions_.push_back(load_region(region));
    std::size_t value_count = kGroupValueCount;
    for (const proto::CalibratedPart& part : stored_.parts()) {
      check_stored_fields(part.region_index() < regions_.size(), "parts and header_keys");
      if (value_count >= kGroupValueCount) {
        groups_.emplace_back();
        value_count = 0;
      }
      groups_.back().push_back(&part);
      value_count += std::size_t{part.attributes().row_count()} * stored_.dimension();
    }
  }

  [[nodiscard]] std::uint64_t get_row_count() const override {
    std::uint64_t row_count = calibration_.appended_clusters.size();
    for (const proto::CalibratedPart& part : stored_.parts()) row_count += part.attributes().row_count();
    return row_count;
  }

  // The last part holds the appended rows.
  [[nodiscard]] std::size_t get_part_count() const override { return groups_.size() + 1; }

  [[nodiscard]] PartVisitor decode_part(std::size_t part_index) const override {
    if (part_index == groups_.size()) return [this](const auto& visit_rows) { visit_appended_rows(visit_rows); };
    std::vector<QuantizedRows::RowReference> references;
    std::vector<std::uint32_t> clusters;
    auto parts = std::make_shared<const std::vector<LabeledPart>>(decode_parts(groups_[part_index]));
    for (const LabeledPart& part : *parts) {
      clusters.append_range(part.clusters);
      for (std::size_t row = 0; row < part.clusters.size(); ++row) references.push_back({&part.rows->rows, row});
    }
    return [this, parts, references = std::move(references), clusters = std::move(clusters)](const auto& visit_rows) {
      const std::size_t max_row_count = kBlockValueCount / stored_.dimension() + 1;
      for (std::size_t first = 0; first < clusters.size(); first += max_row_count) {
        Matrix block(std::min(max_row_count, clusters.size() - first), stored_.dimension());
        QuantizedRows quantized;
        quantized.append_scattered_rows(std::span(references).subspan(first, block.get_row_count()));
        regions_.front().codec->dequantize_rows(quantized, block.get_mutable_view(),
                                                make_calibrator(std::span(clusters).subspan(first)));
        scale_values(block.get_mutable_view(), 1 / stored_.value_scale());
        visit_rows(block);
      }
    };
  }

  [[nodiscard]] std::vector<double> decode_weights(std::size_t part_index) const override {
    std::vector<double> weights;
    if (part_index == groups_.size()) {
      for (const std::uint32_t cluster : calibration_.appended_clusters)
        weights.push_back(calibration_.weight_factors[cluster]);
      return weights;
    }
    for (const proto::CalibratedPart* part : groups_[part_index]) {
      const std::size_t anchor_count = regions_[part->region_index()].codec->get_anchors().row_count;
      RowAttributes attributes = decode_attributes(
          has_shared_parts() ? load_encoded_part(*part).attributes() : part->attributes(), anchor_count);
      if (has_shared_parts()) attributes.sort_rows();
      weights.append_range(calibrate_weights(*part, attributes, list_clusters(*part, attributes)));
    }
    return weights;
  }

  [[nodiscard]] CoresetSample read_rows(SampleRange range) override {
    std::vector<const proto::CalibratedPart*> parts;
    for (const proto::CalibratedPart& part : stored_.parts()) {
      if (is_part_sampled(get_range(part), range)) parts.push_back(&part);
    }
    std::vector<SampledPart> samples(parts.size());
    for (std::size_t first = 0; first < parts.size();) {
      std::size_t end = first;
      for (std::size_t row_count = 0; end < parts.size() && row_count * stored_.dimension() < kBatchValueCount; ++end)
        row_count += parts[end]->attributes().row_count();
      std::vector<LabeledPart> batch = decode_parts(std::span(parts).subspan(first, end - first));
      run_parallel(batch.size(), [&](std::size_t index) {
        const proto::CalibratedPart& part = *parts[first + index];
        const Region& region = regions_[part.region_index()];
        const auto [rows, clusters] = std::move(batch[index]);
        SampledPart& sampled = samples[first + index];
        sampled = {&region.weights, get_range(part).is_priority,
                   std::make_shared<CompactPart>(region.codec, *rows, make_calibrator(clusters))};
        sampled.select_rows(calibrate_weights(part, rows->attributes, clusters), range);
      });
      first = end;
    }
    // The anchors' weights precede calibration, and the whole coreset has no sampling error for them to correct.
    CoresetSample sample = assemble_sample(samples, stored_.dimension(), range.end_fraction - range.first_fraction < 1);
    CompactRows& points = sample.rows.points;
    points =
        CompactRows::concatenate_rows(std::array<CompactRows, 2>{points, decode_appended_rows()}, stored_.dimension());
    sample.rows.weights.append_range(decode_weights(groups_.size()));
    sample.roles.resize(sample.rows.weights.size(), RowRole::kCertain);
    points = points.scale_rows(1 / stored_.value_scale());
    return sample;
  }

 private:
  struct Region {
    std::shared_ptr<const PartCodec> codec;
    RegionWeights weights;
    std::vector<std::uint32_t> anchor_clusters;
  };

  struct LabeledPart {
    std::shared_ptr<const PartRows> rows;
    std::vector<std::uint32_t> clusters;
  };

  [[nodiscard]] bool has_shared_parts() const { return stored_.format_version() >= 4; }

  [[nodiscard]] Region load_region(int region) const {
    std::shared_ptr<const PartCodec> codec = load_codec(blobs_, stored_.header_keys(region), stored_.dimension());
    const std::size_t anchor_count = codec->get_anchors().row_count;
    if (has_shared_parts()) {
      const proto::CalibratedRegion& stored = stored_.regions(region);
      return {std::move(codec),
              {stored.anchor_weights(), anchor_count, {std::from_range, stored_.stratum_factors()}},
              decompress_sequence(stored.anchor_clusters(), anchor_count, calibration_.scales.size())};
    }
    proto::AnchorWeights anchor_weights;
    *anchor_weights.mutable_factors() = codec->get_header().anchor_factors();
    *anchor_weights.mutable_totals() = codec->get_header().anchor_weights();
    return {std::move(codec), {std::move(anchor_weights), anchor_count, {}}};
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

  // The rows have the stored value scale.
  [[nodiscard]] Matrix decode_appended_rows() const {
    const std::span<const std::uint32_t> clusters = calibration_.appended_clusters;
    Float64Matrix unrounded_rows(clusters.size(), stored_.dimension(), 0);
    for (std::size_t row = 0; row < clusters.size(); ++row)
      calibration_.transform_row(clusters[row], unrounded_rows.get_row(row));
    return convert_matrix<float>(unrounded_rows.get_view());
  }

  void visit_appended_rows(const std::function<void(MatrixView)>& visit_rows) const {
    Matrix rows = decode_appended_rows();
    scale_values(rows.get_mutable_view(), 1 / stored_.value_scale());
    if (rows.get_row_count() > 0) visit_rows(rows);
  }

  [[nodiscard]] PartRange get_range(const proto::CalibratedPart& part) const {
    return get_part_range(get_layout(regions_[part.region_index()].codec->get_header()), part.part_index());
  }

  [[nodiscard]] proto::EncodedPart load_encoded_part(const proto::CalibratedPart& part) const {
    auto encoded = parse_message<proto::EncodedPart>(load_required_blob(blobs_, part.key()));
    check_stored_fields(encoded.attributes().row_count() == part.attributes().row_count(), "row counts");
    check_stored_fields(encoded.digest() == part.digest(), "part digests");
    return encoded;
  }

  [[nodiscard]] std::vector<LabeledPart> decode_parts(std::span<const proto::CalibratedPart* const> parts) const {
    std::vector<proto::EncodedPart> encoded;
    for (const proto::CalibratedPart* part : parts) encoded.push_back(load_encoded_part(*part));
    std::vector<LabeledPart> decoded(parts.size());
    run_parallel(parts.size(), [&](std::size_t index) {
      const PartCodec& codec = *regions_[parts[index]->region_index()].codec;
      decoded[index].rows = std::make_shared<PartRows>(codec.decode_part(encoded[index]));
      decoded[index].clusters = list_clusters(*parts[index], decoded[index].rows->attributes);
    });
    return decoded;
  }

  // Both take the attributes of the part's sorted rows.
  [[nodiscard]] std::vector<std::uint32_t> list_clusters(const proto::CalibratedPart& part,
                                                         const RowAttributes& attributes) const {
    const std::size_t cluster_count = calibration_.scales.size();
    if (!has_shared_parts()) return decompress_sequence(part.clusters(), attributes.labels.size(), cluster_count);
    return decode_clusters(part, attributes.labels, regions_[part.region_index()].anchor_clusters, cluster_count);
  }

  [[nodiscard]] std::vector<double> calibrate_weights(const proto::CalibratedPart& part,
                                                      const RowAttributes& attributes,
                                                      std::span<const std::uint32_t> clusters) const {
    std::vector<double> weights =
        regions_[part.region_index()].weights.rescale_weights(attributes, get_range(part).is_priority);
    for (std::size_t row = 0; row < weights.size(); ++row) weights[row] *= calibration_.weight_factors[clusters[row]];
    return weights;
  }

  BlobReader& blobs_;
  proto::StoredCoreset stored_;
  Calibration calibration_;
  std::vector<Region> regions_;
  std::vector<std::vector<const proto::CalibratedPart*>> groups_;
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
