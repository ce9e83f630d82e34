#include "model/model.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/hash.h"
#include "base/matrix_operations.h"
#include "features/row_values.h"
#include "formats/input_file.h"
#include "formats/output_file.h"

namespace coreset {
namespace {

using Document = nlohmann::json;

constexpr int kFormatVersion = 1;
// The CBOR text string "coreset-model".
constexpr std::string_view kMagic = "mcoreset-model";

// A CBOR unsigned integer of 8 bytes.
std::string encode_checksum(std::string_view bytes) {
  std::string item = "\x1b";
  append_value(item, std::byteswap(compute_checksum(bytes)));
  return item;
}

Model decode_model(std::string_view bytes) {
  constexpr std::size_t kChecksumSizeBytes = 9;
  const std::string_view body = bytes.substr(0, bytes.size() - std::min(bytes.size(), kChecksumSizeBytes));
  check_argument(bytes.ends_with(encode_checksum(body)), "its checksum does not match; it is truncated or damaged");
  const Document document = Document::from_cbor(body);
  check_argument(document.at("format_version") == kFormatVersion, "format_version={}, expected {}",
                 document.at("format_version").dump(), kFormatVersion);
  const std::vector<std::uint8_t>& centers = document.at("centers").get_binary();
  const std::size_t dimension = document.at("dimension");
  check_argument(dimension > 0 && dimension <= centers.size(), "dimension={}, expected 1 to {}", dimension,
                 centers.size());
  Model model{.centers = parse_matrix<double>(view_bytes(std::span(centers)), dimension, "centers"),
              .transform = {.means = document.at("feature_mean"),
                            .scales = document.at("feature_scale"),
                            .is_cosine = document.at("metric") == "cosine",
                            .skips_zero_vectors = document.at("skip_zero_vectors")},
              .feature_names = document.at("feature_names"),
              .vector_column = document.at("vector_column"),
              .tensor_layout = document.value("tensor_layout", ""),
              .job_id = document.at("job_id")};
  check_model(model);
  return model;
}

}  // namespace

void check_model(const Model& model) {
  const std::size_t dimension = model.centers.get_dimension();
  const ColumnTransform& transform = model.transform;
  check_argument(model.centers.get_row_count() > 0 && dimension > 0,
                 "the centers have shape=({}, {}), expected at least (1, 1)", model.centers.get_row_count(), dimension);
  check_argument((transform.means.empty() || transform.means.size() == dimension) &&
                     transform.scales.size() == transform.means.size() &&
                     (model.feature_names.empty() || model.feature_names.size() == dimension),
                 "mean_count={}, scale_count={} and feature_name_count={}, expected 0 or dimension={}",
                 transform.means.size(), transform.scales.size(), model.feature_names.size(), dimension);
  check_argument(
      std::isfinite(find_max_magnitude(model.centers.get_view().get_values())) &&
          std::isfinite(find_max_magnitude<double>(transform.means)) &&
          std::ranges::all_of(transform.scales, [](double scale) { return scale > 0 && std::isfinite(scale); }),
      "the centers and feature_mean must be finite in float32, and feature_scale positive");
}

void write_model(const std::filesystem::path& path, const Model& model) {
  check_model(model);
  const std::string_view centers = view_bytes(model.centers.get_view().get_values());
  Document document = {{"format_version", kFormatVersion},
                       {"dimension", model.centers.get_dimension()},
                       {"centers", Document::binary(std::vector<std::uint8_t>(centers.begin(), centers.end()))},
                       {"feature_mean", model.transform.means},
                       {"feature_scale", model.transform.scales},
                       {"metric", model.transform.is_cosine ? "cosine" : "euclidean"},
                       {"skip_zero_vectors", model.transform.skips_zero_vectors},
                       {"feature_names", model.feature_names},
                       {"vector_column", model.vector_column},
                       {"job_id", model.job_id}};
  if (!model.tensor_layout.empty()) document["tensor_layout"] = model.tensor_layout;
  std::string body;
  Document::to_cbor(document, body);
  OutputFile file(path);
  file.append_bytes(kMagic);
  file.append_bytes(body);
  file.append_bytes(encode_checksum(body));
  file.commit();
}

Model read_model(const std::filesystem::path& path) {
  std::error_code ignored_error;
  check_argument(std::filesystem::exists(path, ignored_error) ||
                     !std::filesystem::exists(path.parent_path() / kParentIdsFile, ignored_error),
                 "cannot read model={}: a nested job has none; predict with the model of its source job, and map each "
                 "label through {}",
                 path.string(), kParentIdsFile);
  const InputFile file(path);
  check_argument(
      std::ranges::equal(file.read_value<std::array<char, kMagic.size()>>(0), kMagic),
      "cannot read model={}: it is not a model, expected a file such as the model.cbor that run and fetch write",
      path.string());
  std::string bytes(file.get_size_bytes() - kMagic.size(), '\0');
  file.read_bytes(kMagic.size(), std::as_writable_bytes(std::span(bytes)));
  try {
    return decode_model(bytes);
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, "cannot read model={}: {}", path.string(), error.what());
  }
}

}  // namespace coreset
