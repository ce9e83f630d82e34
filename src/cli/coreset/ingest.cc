#include "cli/coreset/ingest.h"

#include "base/error.h"
#include "cli/coreset/site_registry.h"
#include "formats/arrow/open_row_reader.h"
#include "testbed/synthetic_source.h"

namespace coreset {
namespace {

constexpr std::uintmax_t kMaxDescriptionSizeBytes = 1 << 20;

IngestInput make_input(const std::filesystem::path& path, const ReaderOptions& options) {
  // Checked for every file before the first is read, so that a mistyped name does not cost a long ingest.
  std::error_code error;
  const std::uintmax_t size_bytes = std::filesystem::file_size(path, error);
  check_argument(!error, "cannot ingest {}: {}; expected a regular file", path.string(), error.message());
  if (path.extension() != kRowSourceExtension) {
    return {.name = path.string(), .open_reader = [&path, &options] { return open_row_reader(path, options); }};
  }
  check_argument(size_bytes <= kMaxDescriptionSizeBytes, "cannot ingest {}: size_bytes={}, expected at most {}",
                 path.string(), size_bytes, kMaxDescriptionSizeBytes);
  return {.name = path.string(), .generator = read_whole_file(get_system_file_system(), path)};
}

}  // namespace

SegmentStore open_site_store(const ClusterConfig& config, const std::string& site, FileSystem& file_system) {
  return {file_system,
          config.get_node(NodeRole::kSite, site).directory,
          get_system_runtime(),
          {.open_row_source = open_synthetic_source, .retention = config.limits.get_retention()}};
}

IngestReport ingest_site(const ClusterConfig& config, ApiClient& client, const std::string& site,
                         const std::vector<std::filesystem::path>& files, const SiteIngestOptions& options) {
  SegmentStore store =
      open_site_store(config, site, options.is_temporary ? get_unsynced_file_system() : get_system_file_system());
  IngestRequest request{.options = static_cast<const IngestOptions&>(options)};
  for (const std::filesystem::path& path : files) request.inputs.push_back(make_input(path, options.reader));
  SiteRegistry registry(client, options.dataset, site);
  IngestReport report = store.ingest_rows(request, registry);
  report.version.set_site(site);
  return report;
}

}  // namespace coreset
