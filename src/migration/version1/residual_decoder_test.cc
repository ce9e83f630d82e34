#include <gtest/gtest.h>

#include "base/hash.h"
#include "migration/version1/residual_decoder.h"
#include "migration/version1/test_message.h"

namespace coreset::version1 {
namespace {

TEST(ResidualFormatTest, StoredVersion1BytesDecodeToTheSameRows) {
  const Matrix anchors(2, 4, 0.5F);
  const DecodedRows rows = ResidualDecoder(decode_hex(kModelHex), anchors).decode_rows(decode_hex(kRowsHex));
  EXPECT_EQ(compute_checksum(rows.points.get_view().get_values()), 0xdd0cdd0c68122cac);
  EXPECT_EQ(rows.weights, (std::vector<double>{40, 2.1, 24, 40, 40, 40}));
  EXPECT_EQ(rows.anchor_indexes, (std::vector<std::uint32_t>{0, 1, 1, 1, 1, 1}));
}

}  // namespace
}  // namespace coreset::version1
