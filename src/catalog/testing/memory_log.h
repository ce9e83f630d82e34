#pragma once

#include <ranges>
#include <vector>

#include "base/guarded.h"
#include "base/hash.h"
#include "catalog/catalog_log.h"

namespace coreset {

// A log whose entries commit at once and are not stored, for tests of the catalog's clients.
class MemoryLog : public CatalogLog {
 public:
  void replay_entries(const EntryVisitor& visit_entry) override {
    const auto entries = entries_.lock();
    std::vector<LogPayload> payloads(std::from_range, *entries | std::views::transform(&Entry::payload));
    for (const LogPayload& payload : payloads) {
      for (const proto::AttachmentId& removed : payload.removed_attachments)
        payloads.at(removed.index() - 1).attachments.at(removed.ordinal()).reset();
    }
    for (std::uint64_t index = 0; const LogPayload& payload : payloads) visit_entry(++index, payload);
  }
  proto::LogPosition append_entry(LogPayload payload) override {
    const auto entries = entries_.lock();
    proto::LogPosition position;
    position.set_index(entries->size() + 1);
    position.set_hash(compute_checksum(payload.bytes, entries->empty() ? 0 : entries->back().position.hash()));
    return entries->emplace_back(position, std::move(payload)).position;
  }
  void wait_for_commit(std::uint64_t /*index*/) override {}
  void confirm_leadership() override {}
  [[nodiscard]] proto::LogPosition get_committed_position() const override {
    const auto entries = entries_.lock();
    return entries->empty() ? proto::LogPosition() : entries->back().position;
  }
  [[nodiscard]] std::uint64_t get_first_epoch() const override { return 1; }
  [[nodiscard]] bool has_position(const proto::LogPosition& position) const override {
    const auto entries = entries_.lock();
    return position.index() == 0 ||
           (position.index() <= entries->size() && (*entries)[position.index() - 1].position.hash() == position.hash());
  }

  // Loses the entries after `index`, as a rollback of every replica does.
  void roll_back(std::uint64_t index) { entries_.lock()->resize(index); }

 private:
  struct Entry {
    proto::LogPosition position;
    LogPayload payload;
  };

  Guarded<std::vector<Entry>> entries_;
};

}  // namespace coreset
