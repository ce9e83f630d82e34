#include "migration/earlier_manifest.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/error.h"
#include "base/partition_digest.h"
#include "storage/partitions/object_files.h"
#include "storage/partitions/partition_entry.h"

namespace coreset {
namespace {

using proto::earlier::Manifest;
using proto::earlier::ManifestFormat1;
using proto::earlier::ManifestPartition;

// A manifest is one of these lines, the protobuf message, and the digest of both.
constexpr std::array<std::string_view, 5> kFormatLines = {"coreset manifest 1\n", "coreset manifest 2\n",
                                                          "coreset manifest 3\n", "coreset manifest 4\n",
                                                          "coreset manifest 5\n"};
constexpr std::size_t kFormatLineSize = kFormatLines[0].size();
constexpr std::size_t kDigestSize = sizeof(XXH128_canonical_t);

class ManifestFile {
 public:
  ManifestFile(const DatasetDirectory& directory, std::uint64_t version)
      : path_(directory.get_path() / fmt::format("manifest-{:08}", version)) {
    try {
      bytes_ = read_whole_file(directory.get_file_system(), path_);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
      refuse_file("the file is missing");
    }
    if (bytes_.size() < kFormatLineSize + kDigestSize || compute_digest(get_body()) != get_digest()) {
      refuse_file("its digest does not match");
    }
    if (!std::ranges::contains(kFormatLines, get_body().substr(0, kFormatLineSize))) refuse_file("unknown format");
  }

  [[nodiscard]] bool has_format_1() const { return bytes_.starts_with(kFormatLines[0]); }
  [[nodiscard]] std::string_view get_digest() const { return std::string_view(bytes_).substr(get_body().size()); }

  template <typename Message>
  [[nodiscard]] Message parse_body() const {
    Message message;
    if (!message.ParseFromString(get_body().substr(kFormatLineSize))) refuse_file("the message is malformed");
    return message;
  }

  [[noreturn]] void refuse_file(std::string_view reason) const {
    throw Error(ErrorCode::kDataLoss,
                "cannot upgrade manifest {}: {}; restore its directory from a backup, or move that directory away and "
                "repeat its ingests",
                path_.string(), reason);
  }

 private:
  [[nodiscard]] std::string_view get_body() const { return {bytes_.data(), bytes_.size() - kDigestSize}; }

  std::filesystem::path path_;
  std::string bytes_;
};

ManifestPartition convert_rows(const ManifestFormat1& source) {
  ManifestPartition partition;
  proto::PartitionLayout& layout = *partition.mutable_layout();
  layout.set_dimension(source.dimension());
  layout.set_id_type(source.id_type());
  *layout.mutable_extents() = source.extents();
  *layout.mutable_runs() = source.runs();
  layout.set_attribute_checksum(source.id_checksum());
  std::string digested_bytes;
  append_value(digested_bytes, source.dimension());
  append_value(digested_bytes, source.id_checksum());
  for (const proto::RowRun& run : source.runs()) {
    digested_bytes += run.digest();
    partition.set_row_count(partition.row_count() + run.row_count());
  }
  partition.set_digest(compute_digest(digested_bytes));
  // An upper bound, since format 1 has only that of the whole version.
  partition.set_max_magnitude(source.max_magnitude());
  partition.set_total_weight(static_cast<double>(partition.row_count()));
  partition.set_file_id(source.file_id());
  partition.set_added_version(source.version());
  return partition;
}

// Each manifest's rows become an unnamed partition.
Manifest convert_format_1_chain(const DatasetDirectory& directory, const EarlierFiles& files) {
  Manifest manifest;
  ManifestFormat1 source;
  std::string parent_digest;
  int current_count = 0;
  for (std::uint64_t version = 1; version <= files.newest_version; ++version) {
    const ManifestFile file(directory, version);
    if (!file.has_format_1()) file.refuse_file("a manifest of format 1 follows it");
    source = file.parse_body<ManifestFormat1>();
    if (source.version() != version || source.parent_digest() != parent_digest) {
      file.refuse_file("it does not follow the previous manifest");
    }
    parent_digest = file.get_digest();
    proto::earlier::ManifestVersion& added = *manifest.add_versions();
    added.set_digest(parent_digest);
    added.set_key(source.key());
    if (source.base_version() == version) {
      for (auto& replaced : *manifest.mutable_partitions() | std::views::reverse | std::views::take(current_count)) {
        replaced.set_removed_version(version);
      }
      current_count = 0;
    }
    if (source.runs().empty()) continue;
    ManifestPartition& partition = *manifest.add_partitions() = convert_rows(source);
    partition.set_name(make_unnamed_partition_name(++current_count));
    if (files.collected_versions.contains(version)) partition.clear_layout();
  }
  std::ranges::stable_sort(*manifest.mutable_partitions(), {}, &ManifestPartition::name);
  manifest.set_dataset(source.dataset());
  manifest.set_store_id(source.store_id());
  manifest.set_format_1_version_count(files.newest_version);
  proto::DatasetSchema& schema = *manifest.mutable_schema();
  schema.set_dimension(source.dimension());
  schema.set_id_type(source.id_type());
  *schema.mutable_feature_names() = source.feature_names();
  schema.set_feature_name_checksum(compute_feature_name_checksum(schema));
  return manifest;
}

}  // namespace

EarlierFiles list_earlier_files(const DatasetDirectory& directory) {
  EarlierFiles files;
  std::set<std::uint64_t> header_ids;
  for (const std::string& name : directory.get_file_system().list_directory(directory.get_path())) {
    if (name == kDowngradeGuardName) continue;
    std::string_view suffix = name;
    std::uint64_t number = 0;
    if (consume_number(suffix, "data-", number, 16)) {
      if (suffix != ".collected" && !suffix.ends_with(".sketch")) {
        (suffix == kHeaderExtension ? header_ids : files.headerless_object_ids).insert(number);
        continue;
      }
      if (suffix == ".collected") files.collected_file_ids.insert(number);
    } else if (consume_number(suffix, "manifest-", number) && suffix.empty()) {
      files.newest_version = std::max(files.newest_version, number);
    } else if (consume_number(suffix, "acknowledged1-", number)) {
      files.acknowledged_version = std::max(files.acknowledged_version, number);
    } else if (consume_number(suffix, "collected-", number)) {
      files.collected_versions.insert(number);
    } else if (!name.starts_with("pin1-") && !name.starts_with("pin2-")) {
      continue;
    }
    files.names.push_back(name);
  }
  for (const std::uint64_t object_id : header_ids) files.headerless_object_ids.erase(object_id);
  return files;
}

Manifest read_earlier_manifest(const DatasetDirectory& directory, const EarlierFiles& files) {
  const ManifestFile file(directory, files.newest_version > 0 ? files.newest_version : files.acknowledged_version);
  Manifest manifest = file.has_format_1() ? convert_format_1_chain(directory, files) : file.parse_body<Manifest>();
  const DatasetDirectory expected =
      DatasetDirectory::locate_dataset(directory.get_file_system(), {}, manifest.dataset());
  if (std::cmp_not_equal(manifest.versions_size(), files.newest_version) ||
      expected.get_path().filename() != directory.get_path().filename()) {
    file.refuse_file(fmt::format("it has dataset={:?} and version={}", manifest.dataset(), manifest.versions_size()));
  }
  for (ManifestPartition& partition : *manifest.mutable_partitions()) {
    if (partition.added_version() == 0 || partition.added_version() > files.newest_version) {
      file.refuse_file(fmt::format("partition={} has added_version={}", partition.name(), partition.added_version()));
    }
    if (files.collected_file_ids.contains(partition.file_id())) partition.clear_layout();
  }
  return manifest;
}

}  // namespace coreset
