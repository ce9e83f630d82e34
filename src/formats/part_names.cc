#include "formats/part_names.h"

#include <algorithm>
#include <map>
#include <optional>
#include <regex>
#include <set>
#include <string>

#include "base/error.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

struct ShardName {
  std::string series;  // The name without the two numbers, and without a hash of the contents.
  std::size_t index = 0;
  std::size_t count = 0;
};

std::optional<ShardName> parse_shard_name(const fs::path& path) {
  static const std::regex kPattern(R"((.*\D|)(\d{1,9})[-_]of[-_](\d{1,9})(?:-[0-9a-f]{16})?(\D.*))");
  static const std::regex kShardPrefix(".*(part|shard|chunk).?", std::regex::icase);
  const std::string name = path.filename();
  std::smatch match;
  if (!name.contains("of") || !std::regex_match(name, match, kPattern)) return std::nullopt;
  // Names such as week_1_of_52 and top_10_of_2030 count no shards.
  if (!match.str(3).starts_with('0') && !std::regex_match(match.str(1), kShardPrefix)) return std::nullopt;
  return ShardName{match.str(1) + '/' + match.str(4), std::stoul(match.str(2)), std::stoul(match.str(3))};
}

bool is_cache_file(const fs::path& path) {
  static const std::regex kPattern(R"(cache-[0-9a-f]{8,}(_\d+_of_\d+)?\.arrow)");
  return path.extension() == ".arrow" && std::regex_match(path.filename().string(), kPattern);
}

}  // namespace

void check_parts_are_of_one_write(std::span<const fs::path> files) {
  const auto cache_file = std::ranges::find_if(files, is_cache_file);
  if (cache_file != files.end() && files.size() > 1) {
    throw Error(ErrorCode::kInvalidArgument,
                "cannot read path={}: it is a Hugging Face cache file, which repeats rows of the files beside it; "
                "remove it, or pass the data files by name",
                cache_file->string());
  }
  std::map<std::string, std::pair<std::size_t, const fs::path*>> first_shards;  // By series: the count and the path.
  std::map<std::pair<std::string, std::size_t>, const fs::path*> paths;         // By series and index.
  for (const fs::path& path : files) {
    const std::optional<ShardName> shard = parse_shard_name(path);
    if (!shard) continue;
    const auto [count, first_path] = first_shards.try_emplace(shard->series, shard->count, &path).first->second;
    const fs::path* other_path =
        count != shard->count ? first_path : paths.try_emplace({shard->series, shard->index}, &path).first->second;
    check_argument(other_path == &path,
                   "cannot read path={}: it and path={} are shards of different writes; remove the stale files",
                   path.string(), other_path->string());
  }
}

void check_has_every_shard(std::span<const fs::path> files) {
  struct Series {
    const fs::path* first_path = nullptr;
    std::set<std::size_t> indexes;
    std::size_t file_count = 0;
  };
  std::map<std::pair<std::string, std::size_t>, Series> series;  // By name and shard count.
  for (const fs::path& path : files) {
    const std::optional<ShardName> shard = parse_shard_name(path);
    if (!shard || shard->count == 0) continue;
    Series& entry = series.try_emplace({shard->series, shard->count}, &path).first->second;
    entry.indexes.insert(shard->index);
    ++entry.file_count;
  }
  for (const auto& [key, entry] : series) {
    check_argument(entry.indexes.size() >= key.second && entry.file_count % entry.indexes.size() == 0,
                   "cannot read the shards like path={}: their names give shard_count={}, but file_count={}; add the "
                   "missing shards, or pass the files by name to read only some",
                   entry.first_path->string(), key.second, entry.file_count);
  }
}

}  // namespace coreset
