// Mutates a saved model's map, stores it with a correct checksum, and labels a row with every model that loads.
#include <sys/mman.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/fuzz_input.h"
#include "base/hash.h"
#include "model/predictor.h"

namespace coreset {
namespace {

std::string make_message(bool is_standardized, bool is_cosine) {
  const std::array centers{1.0, 2.0, 0.0, -1.0, 1e9, 1e-9};
  std::string body;
  nlohmann::json::to_cbor(
      {{"format_version", 1},
       {"dimension", 2},
       {"centers", nlohmann::json::binary(std::vector<std::uint8_t>(std::from_range, view_bytes(centers)))},
       {"feature_mean", std::vector(is_standardized ? 2 : 0, 0.1)},
       {"feature_scale", std::vector(is_standardized ? 2 : 0, 0.3)},
       {"metric", is_cosine ? "cosine" : "euclidean"},
       {"skip_zero_vectors", is_cosine},
       {"feature_names", std::array{"x", "y"}},
       {"vector_column", ""},
       {"job_id", "job"}},
      body);
  return body;
}

Model read_model_body(const std::string& body) {
  std::string bytes = "mcoreset-model" + body + "\x1b";
  append_value(bytes, std::byteswap(compute_checksum(body)));
  static const int descriptor = ::memfd_create("input", 0);
  check_invariant(::ftruncate(descriptor, 0) == 0);
  check_invariant(::pwrite(descriptor, bytes.data(), bytes.size(), 0) == std::ssize(bytes));
  return read_model(fmt::format("/proc/self/fd/{}", descriptor));
}

}  // namespace
}  // namespace coreset

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace coreset;
  const FuzzInput input(data, size);
  static const std::array messages{make_message(false, false), make_message(true, false), make_message(true, true)};
  try {
    const Predictor predictor(read_model_body(input.mutate_message(messages[input.message_index % messages.size()])));
    const Float64Matrix& centers = predictor.get_model().centers;
    const Matrix rows(1, centers.get_dimension(), 1);
    std::int64_t label = 0;
    double cost = 0;
    predictor.find_labels<float>({rows}, {&label, 1}, {&cost, 1});
    check_invariant(label >= -1 && std::cmp_less(label, centers.get_row_count()));
  } catch (const Error& error) {
    check_invariant(error.get_code() == ErrorCode::kInvalidArgument && !input.edits.empty());
  }
  return 0;
}
