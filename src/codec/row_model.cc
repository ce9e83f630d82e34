#include "codec/row_model.h"

#include <numeric>

#include "codec/entropy_coder.h"
#include "codec/row_coder.h"
#include "codec/row_lattice.h"

namespace coreset {
namespace {

constexpr std::uint8_t kFormatVersion = 2;  // Version 1 is the residual model of migration/version1/.

std::vector<std::int32_t> read_codes(ByteReader& reader, std::size_t count, int max_magnitude) {
  std::vector<std::int32_t> codes = read_integers(reader, count);
  for (const std::int32_t code : codes) {
    check_argument(code >= -max_magnitude && code <= max_magnitude,
                   "cannot decode row model: code={}, expected a magnitude of at most {}", code, max_magnitude);
  }
  return codes;
}

}  // namespace

std::size_t get_max_covariance_count(std::size_t dimension) {
  return dimension == 1 || dimension > 2'048 ? 0 : dimension > 512 ? 1 : kMaxCovarianceCount;
}

double CovarianceCodes::get_coefficient_step(std::size_t column) const {
  return estimate_exp2((variances[column] - coefficient_precision) * (0.5 / kCodesPerOctave));
}

RowPredictor::RowPredictor(const CovarianceCodes& codes) {
  const std::size_t dimension = codes.variances.size();
  const double mean_code = std::reduce(codes.variances.begin(), codes.variances.end()) / static_cast<double>(dimension);
  coefficients.resize(get_block_start((dimension + kBlockSize - 1) / kBlockSize * kBlockSize));
  auto code = codes.coefficients.begin();
  for (std::size_t column = 0; column < dimension; ++column) {
    const double exponent = (codes.variances[column] - mean_code) / CovarianceCodes::kCodesPerOctave;
    variances.push_back(static_cast<float>(estimate_exp2(exponent)));
    const double step = codes.get_coefficient_step(column);
    float* const destination = &coefficients[get_block_start(column - column % kBlockSize) + column % kBlockSize];
    for (std::size_t source = 0; source < column; ++source) {
      destination[source * kBlockSize] = static_cast<float>(step * *code++);
    }
  }
}

std::string serialize_row_model(std::span<const CovarianceCodes> covariances) {
  if (covariances.empty()) return {};
  std::string bytes;
  append_value(bytes, kFormatVersion);
  append_value(bytes, static_cast<std::uint8_t>(covariances.size()));
  for (const CovarianceCodes& codes : covariances) {
    append_value(bytes, codes.coefficient_precision);
    append_integers(codes.variances, bytes);
    append_integers(codes.coefficients, bytes);
  }
  return bytes;
}

std::vector<RowPredictor> parse_row_model(std::string_view model, std::size_t dimension) {
  std::vector<RowPredictor> predictors(1);
  if (model.empty()) return predictors;
  ByteReader reader(model, "row model");
  const auto version = reader.read_value<std::uint8_t>();
  check_argument(version == kFormatVersion, "cannot decode row model: format_version={}, expected {}", version,
                 kFormatVersion);
  const auto count = reader.read_value<std::uint8_t>();
  check_argument(count <= get_max_covariance_count(dimension),
                 "cannot decode row model: covariance_count={}, expected at most {} for dimension={}", count,
                 get_max_covariance_count(dimension), dimension);
  while (predictors.size() <= count) {
    CovarianceCodes codes;
    codes.coefficient_precision = reader.read_value<std::uint8_t>();
    codes.variances = read_codes(reader, dimension, CovarianceCodes::kMaxVarianceCode);
    codes.coefficients = read_codes(reader, dimension * (dimension - 1) / 2, CovarianceCodes::kMaxCoefficientCode);
    predictors.emplace_back(codes);
  }
  reader.check_end();
  return predictors;
}

std::size_t get_max_row_model_size(std::size_t dimension) {
  // Each of the dimension * (dimension + 1) / 2 codes takes at most 16 bits.
  return 2 + get_max_covariance_count(dimension) * (1 + 2 * kIntegersOverheadBytes + dimension * (dimension + 1));
}

}  // namespace coreset
