#include "coordinator/results/stored_parts.h"

#include <algorithm>
#include <ranges>

#include "algorithm/coreset/coreset_selection.h"
#include "base/message.h"
#include "base/parallel.h"

namespace coreset {

std::string get_header_key(int attempt, const std::string& region) {
  return fmt::format("coreset/{}/header/{}", attempt, region);
}

std::string get_part_key(int attempt, const std::string& region, std::size_t part_index) {
  return fmt::format("coreset/{}/{}/{}", attempt, part_index, region);
}

void check_stored_fields(bool do_agree, std::string_view fields) {
  if (!do_agree) throw Error(ErrorCode::kDataLoss, "cannot read the stored result: it has inconsistent {}", fields);
}

std::string load_required_blob(BlobReader& blobs, const std::string& key) {
  std::optional<std::string> blob = blobs.load_blob(key);
  if (!blob) throw Error(ErrorCode::kDataLoss, "the job store lacks blob key={}", key);
  return std::move(*blob);
}

std::unique_ptr<const PartCodec> load_codec(BlobReader& blobs, const std::string& key, std::size_t dimension) {
  auto header = parse_message<proto::RegionHeader>(load_required_blob(blobs, key));
  check_stored_fields(header.dimension() == dimension, "dimensions");
  return std::make_unique<PartCodec>(std::move(header));
}

PartRows load_part(BlobReader& blobs, const std::string& key, const PartCodec& codec) {
  return codec.decode_part(parse_message<proto::EncodedPart>(load_required_blob(blobs, key)));
}

std::optional<proto::RegionHeader> load_plan_header(const SourceJob& source, bool is_rerun, const std::string& region) {
  const int attempt = is_rerun ? 0 : static_cast<int>(source.result.accuracy().attempt_count()) - 1;
  try {
    auto header =
        parse_message<proto::RegionHeader>(load_required_blob(source.coreset_blobs, get_header_key(attempt, region)));
    if (header.has_plan()) return header;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
  }
  return std::nullopt;
}

SampledPart sample_part(const PartCodec& codec, const PartRows& part, std::span<const double> weights,
                        PartRange range) {
  if (range.is_priority) range = {.is_priority = true};
  SampledPart sample{&codec};
  for (std::size_t row = 0; row < weights.size(); ++row) {
    if (!range.contains(part.rows.get_precision(row).dither_seed)) continue;
    sample.rows.append_row(part.rows, row);
    sample.weights.push_back(weights[row] / (range.end_fraction - range.first_fraction));
    sample.row_indexes.push_back(row);
    if (!range.is_priority) sample.ordinary_labels.push_back(part.attributes.labels[row]);
  }
  return sample;
}

WeightedPoints assemble_sample(std::span<const SampledPart> parts, std::size_t dimension,
                               const UnroundedRowVisitor& visit_row) {
  WeightedPoints sample;
  std::vector<std::size_t> first_rows;
  // Per anchor: the weight of its ordinary rows in `parts`, and then their factor.
  using RegionValues = std::pair<const PartCodec*, std::vector<double>>;
  std::vector<RegionValues> regions;
  const auto get_values = [&](const SampledPart& part) -> std::vector<double>& {
    auto region = std::ranges::find(regions, part.codec, &RegionValues::first);
    if (region == regions.end())
      region = regions.emplace(region, part.codec, std::vector<double>(part.codec->get_anchors().row_count));
    return region->second;
  };
  for (const SampledPart& part : parts) {
    first_rows.push_back(sample.weights.size());
    sample.weights.append_range(part.weights);
    std::vector<double>& weights = get_values(part);
    for (const auto [label, weight] : std::views::zip(part.ordinary_labels, part.weights)) weights[label] += weight;
  }
  const std::size_t first_anchor_row = sample.weights.size();
  std::vector<float> anchor_values;
  for (auto& [codec, values] : regions) {
    for (std::size_t anchor = 0; anchor < values.size(); ++anchor) {
      const double weight = codec->get_header().anchor_weights(static_cast<int>(anchor));
      const double missing_weight = weight - kMaxAnchorFactor * values[anchor];
      values[anchor] = weight > 0 && values[anchor] > 0 ? std::min(weight / values[anchor], kMaxAnchorFactor) : 1;
      if (missing_weight <= 0) continue;
      sample.weights.push_back(missing_weight);
      anchor_values.append_range(codec->get_anchors().get_row(anchor));
    }
  }
  for (const auto [part, first_row] : std::views::zip(parts, first_rows)) {
    const std::vector<double>& factors = get_values(part);
    for (std::size_t row = 0; row < part.ordinary_labels.size(); ++row)
      sample.weights[first_row + row] *= factors[part.ordinary_labels[row]];
  }

  sample.points = Matrix(sample.weights.size(), dimension);
  const MutableMatrixView points = sample.points.get_mutable_view();
  std::ranges::copy(anchor_values, points.data + first_anchor_row * dimension);
  run_parallel(parts.size(), [&](std::size_t index) {
    const SampledPart& part = parts[index];
    part.codec->dequantize_rows(part.rows, points.slice_rows(first_rows[index], part.weights.size()),
                                [&](std::size_t row, std::span<double> values) {
                                  if (visit_row) visit_row(first_rows[index] + row, values);
                                });
  });
  return sample;
}

}  // namespace coreset
