#include "base/input_text.h"

#include <fmt/format.h>

#include <atomic>

namespace coreset {
namespace {

constexpr std::size_t kMaxQuotedBytes = 40;

std::atomic<bool> is_withheld = false;

}  // namespace

std::string quote_input(std::string_view text) {
  return is_withheld ? "<shown only at the site>" : fmt::format("{:?}", text.substr(0, kMaxQuotedBytes));
}

void withhold_input_text() { is_withheld = true; }

}  // namespace coreset
