#include "cli/coreset/initial_centers.h"

#include <fstream>

#include "features/original_units.h"
#include "formats/npy.h"
#include "model/model.h"

namespace coreset {
namespace {

// Only the centers and the column names of the result apply.
Model read_original_centers(std::filesystem::path path) {
  constexpr std::string_view kCentersFile = "centers.npy";
  if (std::filesystem::is_directory(path))
    path /= std::filesystem::exists(path / kCentersFile) ? kCentersFile : "model.cbor";
  if (path.extension() == ".cbor") {
    Model model = read_model(path);
    restore_original_centers(model.transform.means, model.transform.scales, model.transform.is_cosine, model.centers);
    return model;
  }
  Model model{.centers = read_npy_float64_matrix(path)};
  if (std::ifstream file(path.parent_path() / "report.json"); file && path.filename() == kCentersFile) {
    const Json report = Json::parse(file, nullptr, false);
    check_argument(report.is_object(), "cannot read the units of {}: report.json beside it is not a JSON object",
                   path.string());
    if (report.value("feature_mean", Json()).is_array()) {
      restore_original_centers(report.at("feature_mean").get<std::vector<double>>(),
                               report.at("feature_scale").get<std::vector<double>>(),
                               report.value(Json::json_pointer("/parameters/metric"), "") == "cosine", model.centers);
    }
    if (report.value("feature_names", Json()).is_array()) model.feature_names = report.at("feature_names");
    if (report.value("vector_column", Json()).is_string()) model.vector_column = report.at("vector_column");
  }
  return model;
}

}  // namespace

Json read_initial_centers(const std::filesystem::path& path) {
  const Model model = read_original_centers(path);
  const Float64Matrix& centers = model.centers;
  Json rows = Json::array();
  for (std::size_t row = 0; row < centers.get_row_count(); ++row) rows.push_back(centers.get_row(row));
  return {{"initial_centers", std::move(rows)}, {"initial_feature_names", model.list_feature_columns()}};
}

}  // namespace coreset
