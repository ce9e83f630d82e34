#include "relay/log_file.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>

#include "base/error.h"
#include "base/hash.h"

namespace coreset {
namespace {

constexpr std::array<char, 12> kMagic = {'c', 'o', 'r', 'e', 's', 'e', 't', ' ', 'l', 'o', 'g', '\n'};
// Versions 1 and 2 have the same layout, and no attachments.
constexpr std::uint32_t kFormatVersion = 3;
// Allocated beyond the file's end, so that a full disk still takes the thousands of drops and deletions that free it.
constexpr std::uint64_t kReserveSizeBytes = 1 << 20;
// What one call of compact_entries copies, and so adds to one commit.
constexpr std::uint64_t kCompactionStepBytes = 4 << 20;

struct FileHeader {
  std::array<char, 12> magic = kMagic;
  std::uint32_t version = kFormatVersion;
  std::uint64_t synced_size_bytes = 0;
  std::uint64_t checksum = 0;
};

struct RecordHeader {
  std::uint64_t size_bytes = 0;
  std::uint64_t checksum = 0;
};

static_assert(sizeof(FileHeader) == 32 && sizeof(RecordHeader) == 16);

template <typename Header>
std::string encode_header(const Header& header) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(Header)>>(header);
  return {bytes.begin(), bytes.end()};
}

template <typename Header>
Header read_header(File& file, std::uint64_t offset) {
  std::array<char, sizeof(Header)> bytes{};
  file.read_at(offset, bytes);
  return std::bit_cast<Header>(bytes);
}

std::uint64_t compute_header_checksum(const FileHeader& header) {
  return compute_checksum(encode_header(header).substr(0, offsetof(FileHeader, checksum)));
}

void write_file_header(File& file, std::uint64_t synced_size_bytes) {
  FileHeader header{.synced_size_bytes = synced_size_bytes};
  header.checksum = compute_header_checksum(header);
  file.write_at(0, encode_header(header));
}

// Returns false if the record is malformed.
bool apply_record(const std::string& bytes, ReplicaState& state) {
  proto::LogFileRecord record;
  if (!record.ParseFromString(bytes) || record.kept_count() > state.chain.get_entry_count()) return false;
  state.replica_id = record.replica_id();
  state.promised_epoch = record.promised_epoch();
  state.chain.truncate_entries(record.kept_count());
  try {
    for (std::string& entry : *record.mutable_entries()) state.chain.append_entry(std::move(entry));
  } catch (const Error&) {
    return false;
  }
  return true;
}

}  // namespace

LogFile::LogFile(FileSystem& file_system, std::filesystem::path directory)
    : file_system_(file_system), directory_(std::move(directory)), path_(directory_ / kFileName) {
  lock_directory();
}

void LogFile::lock_directory() {
  lock_.reset();
  create_durable_directory(file_system_, directory_);
  lock_ = file_system_.lock_path(directory_, false);
  if (!lock_) throw Error(ErrorCode::kConflict, "another process uses directory={}", directory_.string());
}

LogFile::End LogFile::read_records(File& file, ReplicaState& state) {
  const std::uint64_t file_size_bytes = file.get_status().size_bytes;
  End end{.size_bytes = sizeof(FileHeader)};
  while (end.size_bytes + sizeof(RecordHeader) <= file_size_bytes) {
    const auto header = read_header<RecordHeader>(file, end.size_bytes);
    const std::uint64_t offset = end.size_bytes + sizeof(RecordHeader);
    if (header.size_bytes > file_size_bytes - offset) break;
    std::string bytes(header.size_bytes, '\0');
    file.read_at(offset, bytes);
    if (compute_checksum(bytes, end.checksum) != header.checksum || !apply_record(bytes, state)) break;
    end = {offset + header.size_bytes, header.checksum};
  }
  return end;
}

ReplicaState LogFile::load_state() {
  // The directory may have been removed or replaced since the last load.
  lock_directory();
  file_.reset();
  rewrite_.reset();
  ReplicaState state;
  if (!std::ranges::contains(file_system_.list_directory(directory_), kFileName)) return state;
  file_ = file_system_.create_file(path_);
  status_ = file_->get_status();
  FileHeader header;
  try {
    if (file_->get_status().size_bytes >= sizeof(FileHeader)) header = read_header<FileHeader>(*file_, 0);
    const bool is_header_valid = header.magic == kMagic && header.checksum == compute_header_checksum(header);
    if (is_header_valid && header.version > kFormatVersion) {
      throw Error(ErrorCode::kConflict,
                  "cannot read {}: format_version={}, expected at most {}; run the release that wrote it",
                  path_.string(), header.version, kFormatVersion);
    }
    end_ = read_records(*file_, state);
    if (!is_header_valid || end_.size_bytes < header.synced_size_bytes) {
      state.damage = fmt::format("{} is damaged at offset={}", path_.string(), is_header_valid ? end_.size_bytes : 0);
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kUnavailable) throw;
    state.damage = error.what();
  }
  if (!state.damage.empty()) {
    state.replica_id = 0;
    return state;
  }
  // The previous process may have ended before its syncs.
  file_->sync_contents();
  file_system_.sync_directory(directory_);
  if (end_.size_bytes > header.synced_size_bytes) write_file_header(*file_, end_.size_bytes);
  finish_write();
  return state;
}

void LogFile::finish_write() {
  file_->reserve_space(end_.size_bytes, kReserveSizeBytes);
  status_ = file_->get_status();
}

void LogFile::check_ownership() {
  if (!file_) return;
  try {
    if (file_system_.open_file(path_)->get_status() == status_) return;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
  }
  throw Error(ErrorCode::kDataLoss, "{} was removed or changed by another program", path_.string());
}

LogFile::End LogFile::write_record(File& file, End end, const ReplicaState& state, std::uint64_t kept_count,
                                   SerializedEntries entries) {
  proto::LogFileRecord record;
  record.set_replica_id(state.replica_id);
  record.set_promised_epoch(state.promised_epoch);
  record.set_kept_count(kept_count);
  *record.mutable_entries() = std::move(entries);
  const std::string bytes = record.SerializeAsString();
  const RecordHeader header{.size_bytes = bytes.size(), .checksum = compute_checksum(bytes, end.checksum)};
  file.write_at(end.size_bytes, encode_header(header) + bytes);
  return {end.size_bytes + sizeof(header) + bytes.size(), header.checksum};
}

void LogFile::store_state(const ReplicaState& state, std::uint64_t kept_count) {
  if (kept_count == 0 || needs_rewrite_) {
    start_rewrite();
    continue_rewrite(state, UINT64_MAX);
  } else {
    if (rewrite_ && kept_count < rewrite_->entry_count) cancel_rewrite();
    append_record(state, kept_count);
  }
  // The file may have been removed during the write.
  check_ownership();
}

bool LogFile::compact_entries(const ReplicaState& state, std::span<const std::uint64_t> /*indexes*/) {
  if (!rewrite_ && 2 * end_.size_bytes < 3 * state.chain.get_size_bytes()) return true;
  try {
    if (!rewrite_) start_rewrite();
    std::unique_ptr<File> old_file = file_system_.open_file(path_);
    if (!continue_rewrite(state, kCompactionStepBytes)) return false;
    old_file_closing_ = std::async(std::launch::async, [file = std::move(old_file)]() mutable { file.reset(); });
    return true;
  } catch (const Error&) {
    cancel_rewrite();
    throw;
  }
}

void LogFile::append_record(const ReplicaState& state, std::uint64_t kept_count) {
  check_ownership();
  try {
    const End end = write_record(*file_, end_, state, kept_count,
                                 state.chain.list_entries(kept_count, state.chain.get_size_bytes()));
    file_->sync_contents();
    end_ = end;
    write_file_header(*file_, end_.size_bytes);
  } catch (const Error& error) {
    needs_rewrite_ = error.get_code() == ErrorCode::kUnavailable;
    status_ = file_->get_status();
    // It may have filled the disk.
    if (rewrite_) cancel_rewrite();
    throw;
  }
  finish_write();
}

void LogFile::start_rewrite() {
  if (!file_system_.has_directory(directory_)) lock_directory();
  cancel_rewrite();
  rewrite_ = {.file = file_system_.create_file(get_pending_path()), .end = {.size_bytes = sizeof(FileHeader)}};
}

void LogFile::cancel_rewrite() {
  rewrite_.reset();
  file_system_.remove_file(get_pending_path());
}

bool LogFile::continue_rewrite(const ReplicaState& state, std::uint64_t max_size_bytes) {
  // After an error, the pending file is not continued.
  Rewrite rewrite = std::exchange(rewrite_, std::nullopt).value();
  const std::uint64_t start_size_bytes = rewrite.end.size_bytes;
  const auto has_all_entries = [&] { return rewrite.entry_count == state.chain.get_entry_count(); };
  // The last record has the current ID and promise, even if it has no entries.
  do {
    SerializedEntries entries = state.chain.list_entries(rewrite.entry_count, kMaxLogBatchBytes);
    const std::uint64_t kept_count = std::exchange(rewrite.entry_count, rewrite.entry_count + entries.size());
    rewrite.end = write_record(*rewrite.file, rewrite.end, state, kept_count, std::move(entries));
  } while (!has_all_entries() && rewrite.end.size_bytes - start_size_bytes < max_size_bytes);
  write_file_header(*rewrite.file, rewrite.end.size_bytes);
  rewrite.file->sync_contents();
  if (!has_all_entries()) {
    rewrite_ = std::move(rewrite);
    return false;
  }
  file_system_.rename_file(get_pending_path(), path_);
  file_ = std::move(rewrite.file);
  end_ = rewrite.end;
  // Until the name is durable, a record must not be appended to this file.
  needs_rewrite_ = true;
  finish_write();
  file_system_.sync_directory(directory_);
  needs_rewrite_ = false;
  return true;
}

}  // namespace coreset
