#include "rpc/small_file.h"

#include <fstream>
#include <sstream>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "formats/output_file.h"

namespace coreset {

std::string read_small_file(const std::filesystem::path& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) check_error_number(errno, "read", path);
  return (std::ostringstream() << file.rdbuf()).str();
}

void replace_small_file(const std::filesystem::path& path, std::string_view contents, ReplaceOptions options) {
  OutputFile file(path, std::filesystem::perms{options.is_private ? 0600U : 0644U});
  file.append_bytes(contents);
  file.commit(options.is_durable ? OutputFile::Durability::kSynced : OutputFile::Durability::kUnsynced);
}

}  // namespace coreset
