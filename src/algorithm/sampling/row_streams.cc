#include "algorithm/sampling/row_streams.h"

#include <algorithm>
#include <ranges>

#include "base/parallel.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxStreamsPerSite = 8;
// A site gets one stream for each 1 / kRegionStreamCount of the rows. A batch of rows waits for its longest stream, and
// a page's round trip and decoding take several times as long as the site's own work.
constexpr std::size_t kRegionStreamCount = 64;
// Each stream costs a connection, so it has at least the mean site's rows, or this many pages.
constexpr std::size_t kMinStreamPageCount = 8;

}  // namespace

std::vector<RowStream> plan_row_streams(std::span<const RowOrigin> origins, std::size_t page_row_count,
                                        const std::function<bool(std::size_t)>& is_requested) {
  std::vector<std::vector<std::uint64_t>> site_keys;  // A sample index, then a row.
  std::size_t row_count = 0;
  for (std::size_t row = 0; row < origins.size(); ++row) {
    if (is_requested && !is_requested(row)) continue;
    if (origins[row].site_index >= site_keys.size()) site_keys.resize(origins[row].site_index + 1);
    site_keys[origins[row].site_index].push_back(std::uint64_t{origins[row].sample_index} << 32 | row);
    ++row_count;
  }
  run_parallel(site_keys.size(), [&](std::size_t site) { std::ranges::sort(site_keys[site]); });

  const std::size_t mean_row_count = row_count / std::max<std::size_t>(site_keys.size(), 1);
  const std::size_t stream_row_count = std::max(
      row_count / kRegionStreamCount, std::clamp(mean_row_count, page_row_count, kMinStreamPageCount * page_row_count));
  std::vector<RowStream> streams;
  for (std::size_t site = 0; site < site_keys.size(); ++site) {
    const std::span<const std::uint64_t> keys = site_keys[site];
    const std::size_t stream_count = std::clamp<std::size_t>(keys.size() / stream_row_count, 1, kMaxStreamsPerSite);
    // Whole pages, so that the streams need no more requests than a single one.
    const std::size_t page_count = keys.size() / (stream_count * page_row_count) + 1;
    for (const auto stream_keys : keys | std::views::chunk(page_count * page_row_count)) {
      streams.push_back({site, std::vector<std::uint32_t>(stream_keys.size())});
      std::ranges::transform(stream_keys, streams.back().rows.begin(),
                             [](std::uint64_t key) { return static_cast<std::uint32_t>(key); });
    }
  }
  // The longest start first.
  std::ranges::stable_sort(streams, std::greater(), [](const RowStream& stream) { return stream.rows.size(); });
  return streams;
}

}  // namespace coreset
