#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "kernels/sketch/sketch_segment.h"
#include "proto/manifest.pb.h"
#include "storage/file_system/file_system.h"
#include "storage/partitions/segment_scan.h"

namespace coreset {

// The sketches and row checksums of one segment. Both can be rebuilt from the rows, so the file is never synced.
// Immutable and thread-safe.
class SketchFile {
 public:
  // Throws kDataLoss unless `file` is undamaged and was written for this segment and the manifest's projection.
  SketchFile(File& file, const proto::Manifest& manifest, const proto::Segment& segment);

  // Returns the file's status just before it was verified.
  [[nodiscard]] const FileStatus& get_verified_status() const { return verified_status_; }
  // See MappedRegion.
  [[nodiscard]] bool has_faulted() const { return region_->has_faulted(); }
  // Reads the mapped bytes again. The arguments are the constructor's.
  [[nodiscard]] bool is_checksum_valid(const proto::Manifest& manifest, const proto::Segment& segment) const;

  [[nodiscard]] const SketchSegment& get_sketches() const { return sketches_; }

  // Whether `row` has the checksum that row `row_index` of the segment had at ingest. Always true if all the
  // manifest's rows are generated, since no row checksums are stored then.
  [[nodiscard]] bool is_row_intact(std::size_t row_index, std::span<const float> row) const;

 private:
  FileStatus verified_status_;
  std::unique_ptr<MappedRegion> region_;
  std::string_view row_checksums_;
  SketchSegment sketches_;
};

// Writes to an empty file. `scan` must have sketches.
void write_sketch_file(File& file, const proto::Manifest& manifest, const SegmentScan& scan);

}  // namespace coreset
