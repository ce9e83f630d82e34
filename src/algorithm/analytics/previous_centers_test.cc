#include "algorithm/analytics/previous_centers.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace coreset {
namespace {

proto::AssignCenters encode_message(std::string_view rows, bool is_float64 = false) {
  proto::AssignCenters message;
  message.set_centers("aaaabbbbccccdddd");
  message.set_has_float64_previous_centers(is_float64);
  encode_previous_centers(rows, 1, message);
  return message;
}

TEST(PreviousCentersTest, OnlyChangedRowsAreSent) {
  const proto::AssignCenters message = encode_message("aaaaXbbbccccaaaaeeee");
  EXPECT_THAT(message.shared_center_indexes(), testing::ElementsAre(0, 2));
  EXPECT_EQ(message.previous_centers(), "Xbbbaaaaeeee");
}

TEST(PreviousCentersTest, DecodingRestoresRowsOfAnyCountAndType) {
  for (const char* rows :
       {"aaaabbbb", "aaaabbbbccccdddd", "XXXXbbbbccccdddd", "ddddccccbbbbaaaa", "aaaabbbbccccddddaaaabbbb"}) {
    for (const bool is_float64 : {false, true})
      EXPECT_EQ(decode_previous_centers(encode_message(rows, is_float64), 1), rows);
  }
}

TEST(PreviousCentersTest, MalformedIndexesAreRefused) {
  for (const std::vector<std::uint32_t>& indexes : {std::vector{1U, 1U}, {1U, 0U}, {3U}, {0U, 1U, 2U, 3U, 4U}}) {
    proto::AssignCenters message = encode_message("XXXXYYYY");
    message.mutable_shared_center_indexes()->Assign(indexes.begin(), indexes.end());
    EXPECT_THROW(std::ignore = decode_previous_centers(message, 1), Error);
  }
}

}  // namespace
}  // namespace coreset
