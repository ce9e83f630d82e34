#include "relay/session_marks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"

namespace coreset {
namespace {

// A new session takes the oldest slot. The file has a fixed size, so a full disk does not fail a write.
constexpr std::size_t kSlotCount = 128;
constexpr std::uint64_t kFormatVersion = 1;

struct Slot {
  [[nodiscard]] std::uint64_t compute_slot_checksum() const {
    return compute_checksum(std::array{sequence_number, session_id, bound_bytes}, kFormatVersion);
  }

  std::uint64_t sequence_number = 0;
  std::uint64_t session_id = 0;
  std::uint64_t bound_bytes = 0;
  std::uint64_t checksum = 0;
};

}  // namespace

SessionMarks::SessionMarks(FileSystem& file_system, const std::filesystem::path& directory) {
  run_operation([&] {
    file_ = file_system.create_file(directory / "session-marks");
    std::array<Slot, kSlotCount> slots{};
    if (file_->get_status().size_bytes < sizeof(slots)) file_->write_at(0, view_bytes(slots));
    file_->read_at(0, {reinterpret_cast<char*>(slots.data()), sizeof(slots)});
    for (const Slot& slot : slots) {
      if (slot.checksum != slot.compute_slot_checksum()) continue;
      former_bounds_[slot.session_id] = slot.bound_bytes;
      last_sequence_number_ = std::max(last_sequence_number_.load(), slot.sequence_number);
    }
  });
}

void SessionMarks::run_operation(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const Error& error) {
    if (!has_failed_.exchange(true)) spdlog::warn("cannot record the sessions' byte counts: {}", error.what());
  }
}

void SessionMarks::write_bound(std::uint64_t sequence_number, std::uint64_t session_id, std::uint64_t bound_bytes,
                               bool is_synced) {
  Slot slot{sequence_number, session_id, bound_bytes};
  slot.checksum = slot.compute_slot_checksum();
  run_operation([&] {
    file_->write_at(sequence_number % kSlotCount * sizeof(Slot), view_bytes(std::span(&slot, 1)));
    if (is_synced) file_->sync_contents();
  });
}

std::optional<std::uint64_t> SessionMarks::find_former_bound(std::uint64_t session_id) const {
  const auto entry = former_bounds_.find(session_id);
  return entry == former_bounds_.end() ? std::nullopt : std::optional(entry->second);
}

SessionMarks::Mark::Mark(SessionMarks* marks, std::uint64_t session_id)
    : marks_(marks == nullptr || marks->has_failed_ ? nullptr : marks),
      session_id_(session_id),
      sequence_number_(marks_ == nullptr ? 0 : ++marks_->last_sequence_number_) {
  if (marks_ != nullptr) marks_->write_bound(sequence_number_, session_id_, 0, /*is_synced=*/false);
}

void SessionMarks::Mark::cover_bytes(const std::function<std::uint64_t()>& get_size_bytes, std::uint64_t step_bytes) {
  if (marks_ == nullptr) return;
  const auto bound_bytes = bound_bytes_.lock();
  const std::uint64_t size_bytes = get_size_bytes();
  // A lower bound needs no sync: if it is lost, the earlier one holds.
  if (const bool is_raised = size_bytes > *bound_bytes; is_raised || size_bytes + 2 * step_bytes < *bound_bytes)
    marks_->write_bound(sequence_number_, session_id_, *bound_bytes = size_bytes + step_bytes, is_raised);
  if (has_failed()) throw Error(ErrorCode::kUnavailable, "the relay cannot write its directory");
}

}  // namespace coreset
