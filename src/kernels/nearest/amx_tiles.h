#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

// The int8 matrix product of Intel AMX, which Highway does not cover. Requires is_amx_enabled().
namespace coreset {

// With fewer columns, storing and loading the sums takes more time than AMX saves.
inline constexpr std::size_t kMinAmxColumnCount = 64;

// Configures this thread's eight tile registers while it exists, for the products of a block of rows with 32 centers.
// Registers 0 to 3 hold the sums, 4 and 5 the halves of the rows, and 6 and 7 those of the centers.
class AmxTiles {
 public:
  static constexpr std::size_t kMaxRowCount = 32;
  static constexpr std::size_t kColumnCount = 64;

  // `row_count` is even, and at most kMaxRowCount.
  explicit AmxTiles(std::size_t row_count) : half_row_count_(row_count / 2) {
    const auto half = static_cast<std::uint8_t>(half_row_count_);
    struct alignas(64) Configuration {
      std::array<std::uint8_t, 16> palette{1};
      std::array<std::uint16_t, 16> row_sizes_bytes{64, 64, 64, 64, 64, 64, 64, 64};
      std::array<std::uint8_t, 16> row_counts;
    };
    const Configuration configuration{.row_counts = {half, half, half, half, half, half, 16, 16}};
    asm volatile("ldtilecfg %0" : : "m"(configuration));
  }
  AmxTiles(const AmxTiles&) = delete;
  AmxTiles& operator=(const AmxTiles&) = delete;
  // Context switches save 8 KiB more while the registers are configured.
  ~AmxTiles() { asm volatile("tilerelease"); }

  static void reset_sums() { asm volatile("tilezero %tmm0; tilezero %tmm1; tilezero %tmm2; tilezero %tmm3"); }

  // Adds the products on kColumnCount columns of rows of unsigned codes, and of centers of signed codes that are
  // indexed by [column / 4][center][column % 4]. The strides are in bytes.
  void add_products(const std::uint8_t* rows, std::size_t row_stride, const std::uint8_t* centers,
                    std::size_t center_stride) const {
    asm volatile(
        "tileloadd (%0,%2), %%tmm4; tileloadd (%3,%4), %%tmm6; tdpbusd %%tmm6, %%tmm4, %%tmm0;"
        "tileloadd 64(%3,%4), %%tmm7; tdpbusd %%tmm7, %%tmm4, %%tmm1;"
        "tileloadd (%1,%2), %%tmm5; tdpbusd %%tmm6, %%tmm5, %%tmm2; tdpbusd %%tmm7, %%tmm5, %%tmm3"
        :
        : "r"(rows), "r"(rows + half_row_count_ * row_stride), "r"(row_stride), "r"(centers), "r"(center_stride)
        : "memory");
  }

  // Writes 32 sums to each row of `sums`, which are `stride` values apart.
  void store_sums(std::int32_t* sums, std::size_t stride) const {  // NOLINT(readability-non-const-parameter)
    asm volatile(
        "tilestored %%tmm0, (%0,%2,4); tilestored %%tmm1, 64(%0,%2,4);"
        "tilestored %%tmm2, (%1,%2,4); tilestored %%tmm3, 64(%1,%2,4)"
        :
        : "r"(sums), "r"(sums + half_row_count_ * stride), "r"(stride)
        : "memory");
  }

 private:
  std::size_t half_row_count_;
};

}  // namespace coreset
