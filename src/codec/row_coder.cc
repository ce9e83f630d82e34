#include "codec/row_coder.h"

#include <numeric>
#include <ranges>

#include "base/parallel.h"
#include "codec/bit_packing.h"
#include "codec/entropy_coder.h"
#include "codec/logarithmic_code.h"
#include "codec/row_lattice.h"
#include "codec/row_origins.h"

namespace coreset {

struct RowCoder::State {
  RowAnchors anchors;
  std::vector<RowPredictor> predictors;
};

namespace {

constexpr std::uint8_t kFormatVersion = 2;  // Version 1 is the residual code of migration/version1/.
constexpr std::size_t kMaxBlockRowCount = 3'072;

// A call's rows form independent blocks of equal size.
std::size_t count_blocks(std::size_t row_count) { return (row_count + kMaxBlockRowCount - 1) / kMaxBlockRowCount; }
std::size_t get_first_row(std::size_t block, std::size_t row_count) {
  return block * row_count / count_blocks(row_count);
}

std::int32_t add_wrapping(std::int32_t left, std::int64_t right) { return static_cast<std::int32_t>(left + right); }

// Subtracts the mean, so that the values have the entropy coder's direct tokens.
void append_centered(std::vector<std::int32_t> values, std::string& bytes) {
  if (values.empty()) return;
  const auto mean = static_cast<std::int16_t>(std::reduce(values.begin(), values.end()) / std::ssize(values));
  for (std::int32_t& value : values) value -= mean;
  append_value(bytes, mean);
  append_integers(values, bytes);
}

std::vector<std::int32_t> read_centered(ByteReader& reader, std::size_t count, std::string_view name,
                                        std::int64_t min_value, std::int64_t max_value) {
  if (count == 0) return {};
  const auto mean = reader.read_value<std::int16_t>();
  std::vector<std::int32_t> values = read_integers(reader, count);
  for (std::int32_t& value : values) {
    value = add_wrapping(value, mean);
    check_argument(value >= min_value && value <= max_value, "cannot decode coded rows: {}={}, expected {} to {}", name,
                   value, min_value, max_value);
  }
  return values;
}

void append_dither_seeds(std::vector<std::int32_t> seeds, std::string& bytes) {
  const auto [lowest, highest] = std::ranges::minmax(seeds);
  const auto middle = static_cast<std::uint16_t>((lowest + highest + 1) / 2);
  for (std::int32_t& seed : seeds) seed -= middle;
  const int width = compute_packed_width(seeds);
  append_value(bytes, middle);
  append_value(bytes, static_cast<std::uint8_t>(width));
  append_packed(seeds, width, bytes);
}

std::vector<std::int32_t> read_dither_seeds(ByteReader& reader, std::size_t count) {
  const auto middle = reader.read_value<std::uint16_t>();
  const int width = reader.read_value<std::uint8_t>();
  std::vector<std::int32_t> seeds(count);
  read_packed(reader.read_bytes(get_packed_size(count, width)).begin(), width, seeds);
  for (std::int32_t& seed : seeds) seed = add_wrapping(seed, middle);
  return seeds;
}

// What the decoder needs before a row's points.
struct RowHeader {
  RowPrecision precision;
  bool has_offset_differences = false;  // From the anchor's offsets.
  std::size_t predictor = 0;            // An exact row has no predictor and no scale.
  std::int32_t scale = 0;
};

// A row's mode is 2 * (0 if it is exact, otherwise 1 + predictor) + has_offset_differences.
void append_headers(std::span<const RowHeader> headers, std::string& bytes) {
  std::vector<std::int32_t> seeds;
  std::vector<std::int32_t> modes;
  std::vector<std::int32_t> exponents;
  std::vector<std::int32_t> scales;
  for (const RowHeader& header : headers) {
    const std::size_t kind = header.precision.is_exact() ? 0 : 1 + header.predictor;
    seeds.push_back(header.precision.dither_seed);
    modes.push_back(static_cast<std::int32_t>(2 * kind + (header.has_offset_differences ? 1 : 0)));
    if (header.precision.is_exact()) continue;
    exponents.push_back(header.precision.step_exponent);
    scales.push_back(header.scale);
  }
  append_dither_seeds(std::move(seeds), bytes);
  append_centered(std::move(modes), bytes);
  append_centered(std::move(exponents), bytes);
  append_centered(std::move(scales), bytes);
}

std::vector<RowHeader> read_headers(ByteReader& reader, std::size_t row_count, std::int64_t predictor_count) {
  const auto seeds = read_dither_seeds(reader, row_count);
  const auto modes = read_centered(reader, row_count, "mode", 0, 2 * predictor_count + 1);
  const std::size_t inexact_count = std::ranges::count_if(modes, [](std::int32_t mode) { return mode >= 2; });
  const auto exponents = read_centered(reader, inexact_count, "step_exponent", kMinStepExponent, kMaxStepExponent);
  const auto scales = read_centered(reader, inexact_count, "scale", kMinRowScale, kMaxRowScale);
  std::vector<RowHeader> headers(row_count);
  for (std::size_t row = 0, index = 0; row < row_count; ++row) {
    headers[row] = {{static_cast<std::uint16_t>(seeds[row]), kExactStepExponent}, modes[row] % 2 != 0};
    if (modes[row] < 2) continue;
    headers[row].precision.step_exponent = static_cast<std::int16_t>(exponents[index]);
    headers[row].predictor = modes[row] / 2 - 1;
    headers[row].scale = scales[index++];
  }
  return headers;
}

struct TileLayout {
  std::size_t predictor = 0;
  std::size_t row_count = 0;
  TileColumn<std::size_t> rows{};
  TileColumn<std::int32_t> scales{};

  [[nodiscard]] std::span<const std::size_t> get_rows() const { return std::span(rows).first(row_count); }
};

// Returns the tiles in decoding order: by predictor, then by row. headers[0] is that of `first_row`.
std::vector<TileLayout> arrange_tiles(std::span<const RowHeader> headers, std::size_t first_row,
                                      std::size_t predictor_count) {
  std::vector<TileLayout> tiles;
  for (std::size_t predictor = 0; predictor < predictor_count; ++predictor) {
    for (std::size_t index = 0; index < headers.size(); ++index) {
      if (headers[index].precision.is_exact() || headers[index].predictor != predictor) continue;
      if (tiles.empty() || tiles.back().predictor != predictor || tiles.back().row_count == kTileLaneCount) {
        tiles.push_back({predictor});
      }
      TileLayout& tile = tiles.back();
      tile.rows[tile.row_count] = first_row + index;
      tile.scales[tile.row_count++] = headers[index].scale;
    }
  }
  return tiles;
}

std::uint32_t compute_block_checksum(const QuantizedRows& rows, std::size_t begin, std::size_t end) {
  std::uint64_t checksum = 0;
  for (std::size_t row = begin; row < end; ++row) checksum = mix_bits(checksum + rows.compute_hash(row));
  return static_cast<std::uint32_t>(checksum);
}

// Sets each header's precision and has_offset_differences, and returns those differences.
std::vector<std::int32_t> subtract_offsets(const RowAnchors& anchors, const QuantizedRows& rows,
                                           std::span<const std::uint32_t> labels, std::size_t first_row,
                                           std::span<RowHeader> headers) {
  std::vector<std::int32_t> differences;
  std::vector<std::int32_t> offsets(rows.get_dimension());
  std::vector<std::int32_t> predicted(rows.get_dimension());
  for (std::size_t row = first_row; row < first_row + headers.size(); ++row) {
    RowHeader& header = headers[row - first_row];
    header.precision = rows.get_precision(row);
    if (!rows.has_offsets(row) && !anchors.may_have_offsets(labels[row], header.precision)) continue;
    rows.read_offsets(row, offsets);
    anchors.predict_offsets(labels[row], header.precision, predicted);
    header.has_offset_differences = offsets != predicted;
    for (std::size_t column = 0; column < offsets.size() && header.has_offset_differences; ++column) {
      differences.push_back(add_wrapping(offsets[column], -std::int64_t{predicted[column]}));
    }
  }
  return differences;
}

// Returns each row's offsets, or none if they are known to be zeros.
std::vector<std::vector<std::int32_t>> read_offsets(ByteReader& reader, const RowAnchors& anchors,
                                                    std::span<const std::uint32_t> labels,
                                                    std::span<const RowHeader> headers) {
  const std::size_t dimension = anchors.get_quantizer().get_dimension();
  const auto differences =
      read_integers(reader, dimension * std::ranges::count(headers, true, &RowHeader::has_offset_differences));
  auto difference = differences.begin();
  std::vector<std::vector<std::int32_t>> offsets(headers.size());
  for (std::size_t row = 0; row < headers.size(); ++row) {
    const RowHeader& header = headers[row];
    if (!header.has_offset_differences && !anchors.may_have_offsets(labels[row], header.precision)) continue;
    offsets[row].resize(dimension);
    anchors.predict_offsets(labels[row], header.precision, offsets[row]);
    if (!header.has_offset_differences) continue;
    for (std::int32_t& offset : offsets[row]) offset = add_wrapping(offset, *difference++);
  }
  return offsets;
}

std::string encode_block(const RowAnchors& anchors, std::span<const RowPredictor> predictors, const QuantizedRows& rows,
                         std::span<const std::uint32_t> labels, std::size_t begin, std::size_t end) {
  std::vector<RowHeader> headers(end - begin);
  const std::vector<std::int32_t> offset_differences = subtract_offsets(anchors, rows, labels, begin, headers);
  PointTileLoader loader(anchors);
  PointStream stream(headers.size());
  const bool has_one_predictor = predictors.size() == 1;  // Then the first arrangement is final.
  for (TileLayout& layout : arrange_tiles(headers, begin, 1) | std::views::reverse) {
    PointTile& tile = loader.load_rows(rows, labels, layout.get_rows());
    const PredictorChoices choices = choose_predictors(predictors, tile.residuals);
    for (std::size_t lane = 0; lane < layout.row_count; ++lane) {
      const double scale = std::floor(4 * estimate_log2(choices.costs[lane]) + 0.5);
      layout.scales[lane] = std::clamp(static_cast<std::int32_t>(scale), kMinRowScale, kMaxRowScale);
      headers[layout.rows[lane] - begin].scale = layout.scales[lane];
      headers[layout.rows[lane] - begin].predictor = choices.predictors[lane];
    }
    if (has_one_predictor) stream.push_tile(predictors[0], layout.scales, tile);
  }
  if (!has_one_predictor) {
    for (const TileLayout& layout : arrange_tiles(headers, begin, predictors.size()) | std::views::reverse) {
      stream.push_tile(predictors[layout.predictor], layout.scales, loader.load_rows(rows, labels, layout.get_rows()));
    }
  }
  std::string bytes;
  append_headers(headers, bytes);
  append_integers(offset_differences, bytes);
  stream.append_to(bytes);
  append_value(bytes, compute_block_checksum(rows, begin, end));
  return bytes;
}

QuantizedRows decode_block(const RowAnchors& anchors, std::span<const RowPredictor> predictors, std::string_view bytes,
                           std::span<const std::uint32_t> labels) {
  const std::size_t dimension = anchors.get_quantizer().get_dimension();
  ByteReader reader(bytes, "coded rows");
  const std::vector<RowHeader> headers = read_headers(reader, labels.size(), std::ssize(predictors));
  const auto offsets = read_offsets(reader, anchors, labels, headers);
  PointStream stream(labels.size(), labels.size() * dimension, reader);
  const auto expected_checksum = reader.read_value<std::uint32_t>();
  reader.check_end();

  QuantizedRows rows(dimension, anchors.get_quantizer().get_seed());
  std::vector<std::size_t> positions(labels.size());  // Of each row in decoding order.
  const auto append_row = [&](std::size_t row, std::span<const std::int32_t> points) {
    positions[row] = rows.get_row_count();
    rows.append_integers(headers[row].precision, points, offsets[row]);
  };
  PointTileLoader loader(anchors);
  BasicMatrix<std::int32_t> points(kTileLaneCount, dimension);
  for (const TileLayout& layout : arrange_tiles(headers, 0, predictors.size())) {
    for (const std::size_t row : layout.get_rows()) loader.add_row(headers[row].precision, labels[row], offsets[row]);
    PointTile& tile = loader.load_origins();
    stream.pop_tile(predictors[layout.predictor], layout.scales, tile);
    store_tile(tile.points, layout.row_count, points.get_row(0).data());
    for (std::size_t lane = 0; lane < layout.row_count; ++lane) append_row(layout.rows[lane], points.get_row(lane));
  }
  stream.check_end();
  for (std::size_t row = 0; row < headers.size(); ++row) {
    if (headers[row].precision.is_exact()) append_row(row, {});
  }
  if (!std::ranges::is_sorted(positions)) {
    const QuantizedRows unordered = std::exchange(rows, {});
    for (const std::size_t position : positions) rows.append_row(unordered, position);
  }
  const std::uint32_t checksum = compute_block_checksum(rows, 0, labels.size());
  check_argument(checksum == expected_checksum, "cannot decode coded rows: checksum={:08x}, expected {:08x}", checksum,
                 expected_checksum);
  return rows;
}

}  // namespace

RowCoder::RowCoder(const RowQuantizer& quantizer, RowView anchors, std::string_view model)
    : state_(
          std::make_shared<State>(RowAnchors(quantizer, anchors), parse_row_model(model, quantizer.get_dimension()))) {}

std::string RowCoder::encode_rows(const QuantizedRows& rows, std::span<const std::uint32_t> labels) const {
  const RowQuantizer& quantizer = state_->anchors.get_quantizer();
  rows.check_quantizer(quantizer.get_dimension(), quantizer.get_seed());
  state_->anchors.check_labels(labels, rows.get_row_count());
  std::vector<std::string> blocks(count_blocks(labels.size()));
  run_parallel(blocks.size(), [&](std::size_t block) {
    blocks[block] = encode_block(state_->anchors, state_->predictors, rows, labels, get_first_row(block, labels.size()),
                                 get_first_row(block + 1, labels.size()));
  });
  std::string bytes;
  append_value(bytes, kFormatVersion);
  append_value(bytes, static_cast<std::uint32_t>(labels.size()));
  for (const std::string& block : blocks) {
    append_value(bytes, std::uint64_t{block.size()});
    bytes.append(block);
  }
  return bytes;
}

QuantizedRows RowCoder::decode_rows(std::string_view bytes, std::span<const std::uint32_t> labels) const {
  ByteReader reader(bytes, "coded rows");
  const auto version = reader.read_value<std::uint8_t>();
  check_argument(version == kFormatVersion, "cannot decode coded rows: format_version={}, expected {}", version,
                 kFormatVersion);
  state_->anchors.check_labels(labels, reader.read_value<std::uint32_t>());
  std::vector<std::string_view> coded_blocks(count_blocks(labels.size()));
  for (std::string_view& block : coded_blocks) block = reader.read_bytes(reader.read_value<std::uint64_t>());
  reader.check_end();
  std::vector<QuantizedRows> blocks(coded_blocks.size());
  run_parallel(blocks.size(), [&](std::size_t block) {
    const auto block_labels =
        labels.first(get_first_row(block + 1, labels.size())).subspan(get_first_row(block, labels.size()));
    blocks[block] = decode_block(state_->anchors, state_->predictors, coded_blocks[block], block_labels);
  });
  const RowQuantizer& quantizer = state_->anchors.get_quantizer();
  QuantizedRows rows(quantizer.get_dimension(), quantizer.get_seed());
  rows.append_blocks(blocks);
  return rows;
}

// docs/encodings.md derives the terms.
std::size_t get_max_coded_row_size(std::size_t dimension, double distortion) {
  constexpr double kExactValueBits = 33;
  constexpr double kExcessValueBits = 0.5;
  constexpr double kExcessShare = 1.0 / 16;
  constexpr std::size_t kHeaderBytes = 8;
  const double value_bits =
      distortion > 0 ? estimate_log2(1 + 1 / distortion) / 2 * (1 + kExcessShare) + kExcessValueBits : kExactValueBits;
  return kHeaderBytes + static_cast<std::size_t>(std::ceil(static_cast<double>(dimension) * value_bits / 8));
}

}  // namespace coreset
