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
constexpr std::uint64_t kFormatVersion = 2;

struct Slot {
  [[nodiscard]] std::uint64_t compute_slot_checksum() const {
    return compute_checksum(std::array<std::uint64_t, 4>{sequence_number, raise_count, session_id, bound_bytes},
                            kFormatVersion);
  }

  std::uint32_t sequence_number = 0;
  std::uint32_t raise_count = 0;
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
      former_bounds_[slot.session_id] = {slot.bound_bytes, slot.raise_count};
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

void SessionMarks::write_bound(std::uint32_t sequence_number, std::uint64_t session_id, const Bound& bound,
                               bool is_synced) {
  Slot slot{sequence_number, bound.raise_count, session_id, bound.size_bytes};
  slot.checksum = slot.compute_slot_checksum();
  run_operation([&] {
    file_->write_at(sequence_number % kSlotCount * sizeof(Slot), view_bytes(std::span(&slot, 1)));
    if (is_synced) file_->sync_contents();
  });
}

std::optional<SessionMarks::Bound> SessionMarks::find_former_bound(std::uint64_t session_id) const {
  const auto entry = former_bounds_.find(session_id);
  return entry == former_bounds_.end() ? std::nullopt : std::optional(entry->second);
}

SessionMarks::Mark::Mark(SessionMarks* marks, std::uint64_t session_id)
    : marks_(marks == nullptr || marks->has_failed_ ? nullptr : marks),
      session_id_(session_id),
      sequence_number_(marks_ == nullptr ? 0 : ++marks_->last_sequence_number_) {
  if (marks_ != nullptr) marks_->write_bound(sequence_number_, session_id_, {}, /*is_synced=*/false);
}

proto::MarkVersion SessionMarks::Mark::cover_bytes(const std::function<std::uint64_t()>& get_size_bytes,
                                                   std::uint64_t step_bytes) {
  if (marks_ == nullptr) return {};
  const auto bound = bound_.lock();
  const std::uint64_t size_bytes = get_size_bytes();
  // A lower bound needs no sync: if it is lost, the earlier one holds.
  if (const bool is_raised = size_bytes > bound->size_bytes;
      is_raised || size_bytes + 2 * step_bytes < bound->size_bytes) {
    *bound = {size_bytes + step_bytes, bound->raise_count + (is_raised ? 1 : 0)};
    marks_->write_bound(sequence_number_, session_id_, *bound, is_raised);
  }
  if (has_failed()) throw Error(ErrorCode::kUnavailable, "the relay cannot write its directory");
  proto::MarkVersion version;
  version.set_session_id(session_id_);
  version.set_raise_count(bound->raise_count);
  return version;
}

}  // namespace coreset
