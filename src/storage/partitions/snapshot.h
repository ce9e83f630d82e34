#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "formats/row_reader.h"
#include "kernels/sketch/sketch_segment.h"
#include "proto/job.pb.h"

namespace coreset {

class VersionPart;

enum class SketchCheck : std::uint8_t {
  kStatus,    // Compares each file's size, inode and change time.
  kChecksum,  // Also reads all bytes, which detects damage that leaves the status unchanged.
};

// One immutable version of a dataset. Its files exist while a pin holds the version. Thread-safe.
//
// Every method throws kDataLoss, naming the file, if rows are missing, damaged or changed since ingest.
class Snapshot {
 public:
  // Called by SegmentStore::open_snapshot.
  Snapshot(proto::SiteVersion version, std::vector<std::unique_ptr<VersionPart>> parts);
  ~Snapshot();

  [[nodiscard]] const proto::SiteVersion& get_version() const { return version_; }

  // Returns the segments in row order, valid while the snapshot lives. The first call verifies their checksums and
  // rebuilds those that are missing or damaged.
  [[nodiscard]] std::vector<SketchSegment> get_sketches() const;

  // Sketch files are mapped, so a change to one shows in its segment. Returns whether those loaded so far are still as
  // they were verified. If not, results derived from them are invalid, and a new snapshot is needed.
  [[nodiscard]] bool are_sketches_intact(SketchCheck check) const;

  // Writes row `row_indexes[i]` to row i of `output`, and verifies each row. The indexes must not descend.
  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const;

  // Returns a reader of all rows, verified, and their IDs, in row order. The snapshot must outlive it.
  [[nodiscard]] std::unique_ptr<RowReader> open_reader() const;

 private:
  proto::SiteVersion version_;
  std::vector<std::unique_ptr<VersionPart>> parts_;
};

}  // namespace coreset
