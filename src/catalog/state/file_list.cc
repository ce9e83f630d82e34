#include "catalog/state/file_list.h"

#include <zstd.h>

#include <array>
#include <cstring>

#include "base/bytes.h"
#include "base/message.h"

namespace coreset {
namespace {

constexpr int kCompressionLevel = 1;

// The row count, and the checksums in the order of their field numbers.
using FileRecord = std::array<std::uint64_t, 11>;

FileRecord encode_record(const proto::PartitionFile& file) {
  return {file.row_count(),       file.id_file_checksum(),     file.row_file_checksum(), file.feature_checksum(),
          file.source_checksum(), file.byte_checksum(),        file.row_set_checksum(),  file.feature_set_checksum(),
          file.path_checksum(),   file.float32_set_checksum(), file.id_set_checksum()};
}

void decode_record(const FileRecord& record, proto::PartitionFile& file) {
  file.set_row_count(record[0]);
  file.set_id_file_checksum(record[1]);
  file.set_row_file_checksum(record[2]);
  file.set_feature_checksum(record[3]);
  file.set_source_checksum(record[4]);
  file.set_byte_checksum(record[5]);
  file.set_row_set_checksum(record[6]);
  file.set_feature_set_checksum(record[7]);
  file.set_path_checksum(record[8]);
  file.set_float32_set_checksum(record[9]);
  file.set_id_set_checksum(record[10]);
}

FileRecord read_record(const std::string& records, std::size_t index) {
  FileRecord record;
  std::memcpy(record.data(), records.data() + index * sizeof(record), sizeof(record));
  return record;
}

std::string compress_names(const proto::FileList& names) {
  const std::string input = names.SerializeAsString();
  std::string frame(ZSTD_compressBound(input.size()), 0);
  const std::size_t size = ZSTD_compress(frame.data(), frame.size(), input.data(), input.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) throw Error(ErrorCode::kInternal, "cannot compress: {}", ZSTD_getErrorName(size));
  return frame.substr(0, size);
}

proto::FileList decompress_names(const std::string& frame) {
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  std::string output(size < ZSTD_CONTENTSIZE_ERROR ? size : 0, 0);
  check_argument(ZSTD_decompress(output.data(), output.size(), frame.data(), frame.size()) == size,
                 "cannot decompress a list of file names: size_bytes={} are malformed", frame.size());
  return parse_message<proto::FileList>(output);
}

// `files` is not empty.
proto::FileListReference attach_files(const PartitionFiles& files, std::vector<SharedBytes>& attachments) {
  proto::FileListReference reference;
  reference.set_first_ordinal(static_cast<std::uint32_t>(attachments.size()));
  reference.set_file_count(files.size());
  std::string records;
  records.reserve(files.size() * sizeof(FileRecord));
  proto::FileList names;
  for (const proto::PartitionFile& file : files) {
    append_value(records, encode_record(file));
    decode_record({file.row_count()}, *names.add_files() = file);
    reference.set_float32_set_checksum(reference.float32_set_checksum() + file.float32_set_checksum());
  }
  attachments.push_back(intern_bytes(std::move(records)));
  attachments.push_back(intern_bytes(compress_names(names)));
  return reference;
}

}  // namespace

std::vector<SharedBytes> detach_file_lists(proto::CatalogEntry& entry) {
  std::vector<SharedBytes> attachments;
  const auto detach_files = [&](auto& owner) {
    // A request may have one.
    owner.clear_file_list();
    if (!owner.files().empty()) *owner.mutable_file_list() = attach_files(owner.files(), attachments);
    owner.clear_files();
  };
  for (proto::SiteChange& change : *entry.mutable_site_changes()) {
    std::ranges::for_each(*change.mutable_added_partitions(), detach_files);
    std::ranges::for_each(*change.mutable_objects(), detach_files);
  }
  return attachments;
}

FileList::FileList(const PartitionFiles& files) {
  if (files.empty()) return;
  std::vector<SharedBytes> attachments;
  const proto::FileListReference reference = attach_files(files, attachments);
  *this = FileList(reference, 0, attachments);
}

FileList::FileList(const proto::FileListReference& reference, std::uint64_t index,
                   std::span<const SharedBytes> attachments)
    : float32_set_checksum_(reference.float32_set_checksum()),
      index_(index),
      first_ordinal_(reference.first_ordinal()),
      file_count_(reference.file_count()) {
  check_argument(first_ordinal_ + std::size_t{2} <= attachments.size(),
                 "a file list at index={} has first_ordinal={}, but attachment_count={}", index, first_ordinal_,
                 attachments.size());
  checksums_ = attachments[first_ordinal_];
  names_ = attachments[first_ordinal_ + 1];
  check_argument(!has_checksums() || checksums_->size() == file_count_ * sizeof(FileRecord),
                 "the checksums of a file list at index={} do not have file_count={}", index, file_count_);
}

proto::PartitionFile FileList::get_checksums(std::size_t index) const {
  proto::PartitionFile file;
  decode_record(read_record(*checksums_, index), file);
  return file;
}

PartitionFiles FileList::decode_files() const {
  if (!has_names()) return {};
  PartitionFiles files = std::move(*decompress_names(*names_).mutable_files());
  check_argument(std::cmp_equal(files.size(), file_count_), "a file list has name_count={}, expected {}", files.size(),
                 file_count_);
  if (!has_checksums()) return files;
  for (std::size_t index = 0; proto::PartitionFile& file : files)
    decode_record(read_record(*checksums_, index++), file);
  return files;
}

void FileList::list_checksum_attachment(std::vector<proto::AttachmentId>& attachments) const {
  if (has_checksums()) list_attachment(first_ordinal_, attachments);
}

void FileList::list_name_attachment(std::vector<proto::AttachmentId>& attachments) const {
  if (has_names()) list_attachment(first_ordinal_ + 1, attachments);
}

void FileList::list_attachment(std::uint32_t ordinal, std::vector<proto::AttachmentId>& attachments) const {
  if (index_ == 0) return;
  proto::AttachmentId& attachment = attachments.emplace_back();
  attachment.set_index(index_);
  attachment.set_ordinal(ordinal);
}

}  // namespace coreset
