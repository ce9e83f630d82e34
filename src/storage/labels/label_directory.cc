#include "storage/labels/label_directory.h"

#include <utility>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "storage/partitions/dataset_directory.h"
#include "storage/partitions/id_file.h"
#include "storage/partitions/manifest.h"

namespace coreset {
namespace {

// The first block is the IdType. Each further one is a 64-bit row count, then the rows' labels, distances and IDs. The
// last block has a row count of 0.
constexpr BlockFileFormat kFormat{
    .header = "coreset labels 1\n", .name = "label file", .remedy = "run `coreset assign` again"};

// A file's name is <job digest>-<unix_ms>-<random value> and one of these.
constexpr std::string_view kCompleteExtension = ".labels";
constexpr std::string_view kTemporaryExtension = ".tmp";

std::string encode_batch(const LabelBatch& batch) {
  std::string block;
  append_value(block, std::uint64_t{batch.labels.size()});
  block += view_bytes(batch.labels);
  block += view_bytes(batch.distances);
  append_encoded_ids(block, batch.ids);
  return block;
}

}  // namespace

LabelReader::LabelReader(BlockFileReader file)
    : file_(std::move(file)), id_type_(ByteReader(file_.read_block(), "label file header").read_value<IdType>()) {}

bool LabelReader::read_batch(LabelBatch& batch) {
  const std::string block = file_.read_block();
  ByteReader reader(block, "label block");
  const auto row_count = reader.read_value<std::uint64_t>();
  batch.labels = reader.read_vector<std::int32_t>(row_count);
  batch.distances = reader.read_vector<float>(row_count);
  batch.ids.resize(id_type_ == IdType::kNone ? 0 : row_count);
  for (std::string& id : batch.ids) id = read_encoded_id(reader);
  reader.check_end();
  return row_count > 0;
}

std::vector<std::string> LabelDirectory::list_files(const std::string& prefix) const {
  if (!file_system_.has_directory(path_)) return {};
  std::vector<std::string> names = file_system_.list_directory(path_);
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
  return names;
}

void LabelDirectory::write_labels(const std::string& job_id, IdType id_type,
                                  const std::function<void(const BatchSink&)>& produce_batches) const {
  create_durable_directory(file_system_, path_);
  std::ignore = remove_expired_labels();
  const std::string prefix = format_digest(compute_digest(job_id));
  // A complete file may already have been acknowledged, so it stays until its replacement is durable.
  const std::vector<std::string> earlier_names = list_files(prefix);
  for (const std::string& name : earlier_names) {
    if (name.ends_with(kTemporaryExtension)) file_system_.remove_file(path_ / name);
  }
  const std::filesystem::path temporary_path =
      path_ / fmt::format("{}-{}-{:016x}{}", prefix, runtime_.get_unix_time().count(), runtime_.generate_identifier(),
                          kTemporaryExtension);
  try {
    BlockFileWriter file(file_system_, temporary_path, kFormat, compute_checksum(job_id));
    file.append_block(view_bytes(std::span(&id_type, 1)));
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

LabelReader LabelDirectory::open_labels(const std::string& job_id) const {
  for (const std::string& name : list_files(format_digest(compute_digest(job_id)))) {
    if (!name.ends_with(kCompleteExtension)) continue;
    return LabelReader(BlockFileReader(file_system_, path_ / name, kFormat, compute_checksum(job_id)));
  }
  throw Error(ErrorCode::kNotFound,
              "directory {} has no labels of job_id={}: they have expired, or this is not the site's host or disk; {}",
              path_.string(), job_id, kFormat.remedy);
}

void LabelDirectory::remove_labels(const std::string& job_id) const {
  for (const std::string& name : list_files(format_digest(compute_digest(job_id)))) {
    file_system_.remove_file(path_ / name);
  }
}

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
