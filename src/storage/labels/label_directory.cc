#include "storage/labels/label_directory.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/message.h"
#include "storage/partitions/dataset_directory.h"
#include "storage/partitions/id_file.h"
#include "storage/partitions/partition_entry.h"

namespace coreset {
namespace {

// The first block is a LabelHeader. Each further one is a 64-bit row count, the rows' labels, costs, weights and IDs,
// the file's name encoded like an ID, and a 64-bit count of row indexes followed by those; the remaining rows are
// consecutive. The last block has a row count of 0.
constexpr int kFormatVersion = 3;
// Format 2 has distances in place of costs and weights. In format 1, the first block is also just the IdType, and the
// others end after the IDs.
constexpr std::array<std::string_view, kFormatVersion> kFirstLines = {"coreset labels 1\n", "coreset labels 2\n",
                                                                      "coreset labels 3\n"};
constexpr std::string_view kRemedy = "run `coreset assign` again";

BlockFileFormat get_format(int version) {
  return {.header = kFirstLines.at(version - 1), .name = "label file", .remedy = kRemedy};
}

// A file's name is <job digest>-<unix_ms>-<random value> and one of these.
constexpr std::string_view kCompleteExtension = ".labels";
constexpr std::string_view kIncompleteExtension = ".tmp";

std::string encode_batch(const LabelBatch& batch) {
  std::string block;
  append_value(block, std::uint64_t{batch.labels.size()});
  block += view_bytes(batch.labels);
  block += view_bytes(batch.costs);
  block += view_bytes(batch.weights);
  append_encoded_ids(block, batch.ids);
  append_encoded_ids(block, {&batch.file, 1});
  std::span<const std::uint64_t> indexes = batch.file_row_indexes;
  while (indexes.size() > 1 && indexes.back() == indexes[indexes.size() - 2] + 1) {
    indexes = indexes.first(indexes.size() - 1);
  }
  append_value(block, std::uint64_t{indexes.size()});
  block += view_bytes(indexes);
  return block;
}

std::string get_job_digest(const std::string& file_name) { return file_name.substr(0, file_name.find('-')); }

// BlockFileReader refuses a file of an unknown version.
int read_format_version(FileSystem& file_system, const std::filesystem::path& path) {
  std::string line(kFirstLines.front().size(), '\0');
  file_system.open_file(path)->read_at(0, line);
  int version = 1;
  while (version < kFormatVersion && line != get_format(version).header) ++version;
  return version;
}

}  // namespace

LabelReader::LabelReader(FileSystem& file_system, const std::filesystem::path& path, const std::string& job_id)
    : format_version_(read_format_version(file_system, path)),
      file_(file_system, path, get_format(format_version_),
            compute_checksum(format_version_ == 1 ? job_id : get_job_digest(path.filename()))) {
  const std::string block = file_.read_block();
  id_type_ = format_version_ == 1
                 ? ByteReader(block, "label file header").read_value<IdType>()
                 : static_cast<IdType>(header_.emplace(parse_message<proto::LabelHeader>(block)).id_type());
}

bool LabelReader::read_batch(LabelBatch& batch) {
  const std::string block = file_.read_block();
  ByteReader reader(block, "label block");
  const auto row_count = reader.read_value<std::uint64_t>();
  batch.labels = reader.read_vector<std::int32_t>(row_count);
  const proto::LabelHeader& header = header_ ? *header_ : proto::LabelHeader::default_instance();
  const bool has_costs = format_version_ >= 3;
  batch.costs = reader.read_vector<double>(has_costs ? row_count : 0);
  batch.weights = reader.read_vector<double>(has_costs && header.has_weights() ? row_count : 0);
  batch.distances = reader.read_vector<float>(has_costs ? 0 : row_count);
  batch.distances.resize(row_count);
  std::ranges::transform(batch.costs, batch.distances.begin(),
                         [&](double cost) { return convert_to_distance(cost, header.is_cosine()); });
  batch.ids.resize(id_type_ == IdType::kNone ? 0 : row_count);
  for (std::string& id : batch.ids) id = read_encoded_id(reader);
  batch.file.clear();
  std::vector<std::uint64_t>& indexes = batch.file_row_indexes;
  indexes.clear();
  if (format_version_ > 1) {
    batch.file = read_encoded_id(reader);
    indexes = reader.read_vector<std::uint64_t>(reader.read_value<std::uint64_t>());
    if (indexes.size() > row_count) {
      throw Error(ErrorCode::kDataLoss, "label block has row_index_count={}, expected at most row_count={}; {}",
                  indexes.size(), row_count, kRemedy);
    }
    while (!indexes.empty() && indexes.size() < row_count) indexes.push_back(indexes.back() + 1);
  }
  reader.check_end();
  return row_count > 0;
}

std::vector<std::string> LabelDirectory::list_files(const std::string& prefix) const {
  if (!file_system_.has_directory(path_)) return {};
  std::vector<std::string> names = file_system_.list_directory(path_);
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
  return names;
}

void LabelDirectory::write_labels(const std::string& job_id, const proto::LabelHeader& header,
                                  const std::function<void(const BatchSink&)>& produce_batches) const {
  create_durable_directory(file_system_, path_);
  std::ignore = remove_expired_labels();
  const std::string prefix = format_digest(compute_digest(job_id));
  // A complete file may already have been acknowledged, so it stays until its replacement is durable.
  const std::vector<std::string> earlier_names = list_files(prefix);
  for (const std::string& name : earlier_names) {
    if (name.ends_with(kIncompleteExtension)) file_system_.remove_file(path_ / name);
  }
  const std::filesystem::path temporary_path =
      path_ / fmt::format("{}-{}-{:016x}{}", prefix, runtime_.get_unix_time().count(), runtime_.generate_identifier(),
                          kIncompleteExtension);
  try {
    BlockFileWriter file(file_system_, temporary_path, get_format(kFormatVersion), compute_checksum(prefix));
    file.append_block(header.SerializeAsString());
    produce_batches([&](const LabelBatch& batch) { file.append_block(encode_batch(batch)); });
    file.append_block(encode_batch({}));
    file.sync_contents();
    file_system_.rename_file(temporary_path,
                             std::filesystem::path(temporary_path).replace_extension(kCompleteExtension));
  } catch (const Error&) {
    file_system_.remove_file(temporary_path);
    throw;
  }
  file_system_.sync_directory(path_);
  for (const std::string& name : earlier_names) file_system_.remove_file(path_ / name);
}

bool LabelDirectory::has_labels(const std::string& job_id) const {
  const bool has_file = std::ranges::any_of(list_files(format_digest(compute_digest(job_id))),
                                            [](const std::string& name) { return name.ends_with(kCompleteExtension); });
  // The process that wrote the file may have died before it synced the name.
  if (has_file) file_system_.sync_directory(path_);
  return has_file;
}

LabelReader LabelDirectory::open_labels(const std::string& job_id) const {
  for (const std::string& name : list_files(format_digest(compute_digest(job_id)))) {
    if (!name.ends_with(kCompleteExtension)) continue;
    LabelReader reader(file_system_, path_ / name, job_id);
    if (const auto& header = reader.get_header(); header && header->site() != site_) {
      throw Error(ErrorCode::kDataLoss,
                  "label file {} belongs to site={}, expected {}; restore this site's own directory",
                  (path_ / name).string(), header->site(), site_);
    }
    return reader;
  }
  throw Error(ErrorCode::kNotFound,
              "directory {} has no labels of job_id={}: they have expired, or this is not the site's host or disk; {}",
              path_.string(), job_id, kRemedy);
}

void LabelDirectory::visit_files(const std::function<void(LabelReader)>& visit_file) const {
  for (const std::string& name : list_files("")) {
    if (!name.ends_with(kCompleteExtension)) continue;
    std::optional<LabelReader> reader;
    try {
      reader.emplace(file_system_, path_ / name, "");
    } catch (const Error&) {
      continue;
    }
    if (const auto& header = reader->get_header(); header && header->site() == site_) visit_file(std::move(*reader));
  }
}

std::vector<std::string> LabelDirectory::list_job_digests() const {
  std::vector<std::string> digests;
  for (const std::string& name : list_files("")) {
    std::string digest;
    std::string_view text = name;
    for (std::uint64_t byte = 0; text.size() > 2; text.remove_prefix(2)) {
      std::string_view digits = text.substr(0, 2);
      if (!consume_number(digits, "", byte, 16)) break;
      digest.push_back(static_cast<char>(byte));
    }
    if (text.starts_with('-') && (digests.empty() || digests.back() != digest)) digests.push_back(digest);
  }
  return digests;
}

std::vector<std::optional<proto::LabelHeader>> LabelDirectory::read_headers(std::string_view job_digest) const {
  std::vector<std::optional<proto::LabelHeader>> headers;
  for (const std::string& name : list_files(format_digest(job_digest) + '-')) {
    try {
      headers.push_back(LabelReader(file_system_, path_ / name, "").get_header());
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kUnavailable) throw;
      headers.emplace_back();
    }
  }
  return headers;
}

void LabelDirectory::sync_entries() const {
  if (file_system_.has_directory(path_)) file_system_.sync_directory(path_);
}

std::size_t LabelDirectory::remove_files(std::string_view job_digest) const {
  const std::vector<std::string> names = list_files(format_digest(job_digest) + '-');
  for (const std::string& name : names) file_system_.remove_file(path_ / name);
  return names.size();
}

void LabelDirectory::remove_labels(const std::string& job_id) const { remove_files(compute_digest(job_id)); }

std::size_t LabelDirectory::remove_expired_labels() const {
  const Milliseconds expiry_unix_time = runtime_.get_unix_time() - retention_;
  std::size_t file_count = 0;
  for (const std::string& name : list_files("")) {
    std::string_view suffix = std::string_view(name).substr(std::min(name.find('-'), name.size()));
    std::uint64_t unix_ms = 0;
    if (!consume_number(suffix, "-", unix_ms) || std::cmp_greater(unix_ms, expiry_unix_time.count())) continue;
    file_system_.remove_file(path_ / name);
    ++file_count;
  }
  return file_count;
}

}  // namespace coreset
