#pragma once

#include <cstdint>
#include <ranges>
#include <span>
#include <vector>

#include "base/shared_bytes.h"
#include "proto/catalog_entry.pb.h"
#include "proto/catalog_log.pb.h"

namespace coreset {

using PartitionFiles = google::protobuf::RepeatedPtrField<proto::PartitionFile>;

// Moves the files of the entry's partitions and objects into the attachments that it returns; see FileListReference.
[[nodiscard]] std::vector<SharedBytes> detach_file_lists(proto::CatalogEntry& entry);

// The input files of one partition or object, in the order of the rows. Copies share their bytes with the log.
//
// Its checksums and its names expire separately, and only once the partition is dead; see file_list_expiry.h.
class FileList {
 public:
  FileList() = default;
  // For files that the log has inside their entry, as job store versions up to 10 stored them.
  explicit FileList(const PartitionFiles& files);
  // `attachments` are those of the entry at `index`. Throws kInvalidArgument if `reference` does not match them.
  FileList(const proto::FileListReference& reference, std::uint64_t index, std::span<const SharedBytes> attachments);

  // These three stay after an expiry.
  [[nodiscard]] std::size_t get_file_count() const { return file_count_; }
  [[nodiscard]] bool is_empty() const { return file_count_ == 0; }
  // See sum_float32_set_checksums.
  [[nodiscard]] std::uint64_t get_float32_set_checksum() const { return float32_set_checksum_; }

  // Both are false for an empty list.
  [[nodiscard]] bool has_checksums() const { return checksums_ != nullptr; }
  [[nodiscard]] bool has_names() const { return names_ != nullptr; }

  // Returns the row count and the checksums of the file at `index`, without its name. Requires has_checksums().
  [[nodiscard]] proto::PartitionFile get_checksums(std::size_t index) const;
  // The same for all files, or for none after an expiry. Allocates nothing.
  [[nodiscard]] auto view_checksums() const {
    return std::views::iota(std::size_t{0}, has_checksums() ? get_file_count() : 0) |
           std::views::transform([this](std::size_t index) { return get_checksums(index); });
  }
  // Returns the files with their names, and with their checksums unless those have expired. Requires a decompression.
  // Returns none once the names have expired.
  [[nodiscard]] PartitionFiles decode_files() const;

  // Both append the attachment that has those bytes, unless they have expired or the log has them inside an entry.
  void list_checksum_attachment(std::vector<proto::AttachmentId>& attachments) const;
  void list_name_attachment(std::vector<proto::AttachmentId>& attachments) const;
  void expire_checksums() { checksums_.reset(); }
  void expire_names() { names_.reset(); }

 private:
  void list_attachment(std::uint32_t ordinal, std::vector<proto::AttachmentId>& attachments) const;

  SharedBytes checksums_;
  SharedBytes names_;
  std::uint64_t float32_set_checksum_ = 0;
  // Of the entry with the attachments, or 0.
  std::uint64_t index_ = 0;
  std::uint32_t first_ordinal_ = 0;
  std::uint32_t file_count_ = 0;
};

}  // namespace coreset
