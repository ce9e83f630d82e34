#pragma once

#include <cstddef>
#include <string_view>

#include "formats/row_reader.h"
#include "proto/catalog.pb.h"

namespace coreset {

// Describes the input `name`. `reader` is null for generated rows. Throws kInvalidArgument if `dimension` is out of
// range.
proto::DatasetSchema make_schema(std::string_view name, std::size_t dimension, const RowReader* reader);

// Adds to `schema` what `added` defines and it does not. Throws kInvalidArgument, naming `input_name`, if they
// contradict each other. A schema without an ID type constrains only the dimension.
void merge_schema(const proto::DatasetSchema& added, std::string_view input_name, std::string_view dataset,
                  proto::DatasetSchema& schema);

// For an input with permuted tensors. Throws kInvalidArgument unless the rows of `schema` are in logical order too.
void check_tensor_order_is_known(const proto::DatasetSchema& schema, std::string_view input_name,
                                 std::string_view dataset);

}  // namespace coreset
