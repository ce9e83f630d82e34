#include "storage/partitions/dataset_schema.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/partition_digest.h"
#include "base/source_format.h"
#include "base/tensor_layout.h"
#include "storage/partitions/partition_entry.h"

namespace coreset {

proto::DatasetSchema make_schema(std::string_view name, std::size_t dimension, const RowReader* reader) {
  check_argument(dimension >= 1 && dimension <= kMaxStoredDimension, "cannot ingest {}: dimension={}, expected 1 to {}",
                 name, dimension, kMaxStoredDimension);
  proto::DatasetSchema schema;
  schema.set_dimension(static_cast<std::uint32_t>(dimension));
  schema.set_id_type(0);
  if (reader == nullptr) return schema;
  schema.set_id_type(static_cast<std::uint32_t>(reader->get_id_type()));
  schema.set_id_format(reader->get_id_format());
  schema.set_column_order(reader->get_column_order());
  schema.set_has_weights(reader->has_weights());
  schema.set_vector_column(reader->get_vector_column_name());
  schema.set_tensor_layout(reader->get_tensor_layout());
  for (std::string& feature_name : reader->get_feature_names()) schema.add_feature_names(std::move(feature_name));
  return schema;
}

void check_tensor_order_is_known(const proto::DatasetSchema& schema, std::string_view input_name,
                                 std::string_view dataset) {
  check_argument(
      schema.vector_column().empty() || !schema.tensor_layout().empty(),
      "cannot ingest {}: its tensors are permuted, and the other rows of dataset={:?} have no tensor layout, "
      "so an earlier release may have read them in their stored order; ingest all rows again with --replace, "
      "or store the tensors without a permutation in the order of those rows",
      input_name, dataset);
}

void merge_schema(const proto::DatasetSchema& added, std::string_view input_name, std::string_view dataset,
                  proto::DatasetSchema& schema) {
  constexpr std::array<std::string_view, 3> kIdColumns{"no ID column", "an integer ID column", "a string ID column"};
  const auto check_match = [&](bool is_equal, const std::string& difference, std::string_view remedy) {
    check_argument(is_equal, "cannot ingest {}: {} as in the other rows of dataset={:?}; {}", input_name, difference,
                   dataset, remedy);
  };
  if (!added.has_id_type()) return;
  if (schema.dimension() == 0) schema.set_dimension(added.dimension());
  check_match(added.dimension() == schema.dimension(),
              fmt::format("dimension={}, expected {}", added.dimension(), schema.dimension()),
              "another dimension needs another dataset");
  if (!schema.has_id_type()) {
    schema.set_id_type(added.id_type());
    schema.set_id_format(added.id_format());
    schema.set_has_weights(added.has_weights());
  }
  merge_source_formats(added, schema);
  check_match(added.id_type() == schema.id_type(),
              fmt::format("it has {}, expected {}", kIdColumns.at(added.id_type()), kIdColumns.at(schema.id_type())),
              "check --id-column");
  check_match(added.has_weights() == schema.has_weights(),
              added.has_weights() ? "it has a weight column, expected none" : "it has no weight column, expected one",
              "check --weight-column");
  if (schema.vector_column().empty()) schema.set_vector_column(added.vector_column());
  check_match(added.vector_column().empty() || added.vector_column() == schema.vector_column(),
              fmt::format("the vector column is {:?}, expected {:?}", added.vector_column(), schema.vector_column()),
              "check --feature-columns");
  const std::string tensor_mismatch = describe_tensor_mismatch(added.tensor_layout(), schema.tensor_layout());
  check_match(tensor_mismatch.empty(), tensor_mismatch, "transpose them");
  schema.set_tensor_layout(merge_tensor_layouts(schema.tensor_layout(), added.tensor_layout()));
  if (schema.feature_names().empty()) {
    *schema.mutable_feature_names() = added.feature_names();
    schema.set_feature_name_checksum(compute_feature_name_checksum(schema));
  }
  const auto [actual, expected] = std::ranges::mismatch(added.feature_names(), schema.feature_names());
  if (actual == added.feature_names().end() || expected == schema.feature_names().end()) return;
  check_match(false,
              fmt::format("feature column {} is {:?}, expected {:?}", actual - added.feature_names().begin(), *actual,
                          *expected),
              "list the columns in the dataset's order with --feature-columns");
}

}  // namespace coreset
