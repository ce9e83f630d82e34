#include "job_store/testing/faulty_vfs.h"

#include <filesystem>
#include <fstream>

namespace coreset {
namespace {

FaultyVfs* instance = nullptr;

}  // namespace

FaultyVfs::FaultyVfs() : real_vfs_(sqlite3_vfs_find(nullptr)), vfs_(*real_vfs_) {
  instance = this;
  vfs_.zName = kName;
  vfs_.xOpen = open_file;
  sqlite3_vfs_register(&vfs_, 0);
}

FaultyVfs::~FaultyVfs() { sqlite3_vfs_unregister(&vfs_); }

void FaultyVfs::inject_faults(std::int64_t success_count, std::int64_t count, int status) {
  success_count_ = success_count;
  fault_count_ = count;
  fault_status_ = status;
  has_injected_fault_ = false;
}

int FaultyVfs::get_next_status() {
  if (success_count_-- > 0 || fault_count_-- <= 0) return SQLITE_OK;
  has_injected_fault_ = true;
  return fault_status_;
}

void FaultyVfs::simulate_power_loss() {
  for (const auto& [path, content] : synced_contents_) {
    if (std::filesystem::exists(path)) std::ofstream(path, std::ios::binary) << content;
  }
}

int FaultyVfs::open_file(sqlite3_vfs* /*vfs*/, const char* path, sqlite3_file* file, int flags, int* output_flags) {
  const int status = instance->real_vfs_->xOpen(instance->real_vfs_, path, file, flags, output_flags);
  if (status != SQLITE_OK || path == nullptr) return status;
  instance->synced_contents_.try_emplace(path);
  OpenFile& entry = instance->open_files_[file];
  entry = {.path = path, .real_methods = file->pMethods, .methods = *file->pMethods};
  entry.methods.xWrite = write_file;
  entry.methods.xTruncate = truncate_file;
  entry.methods.xSync = sync_file;
  file->pMethods = &entry.methods;
  return SQLITE_OK;
}

int FaultyVfs::write_file(sqlite3_file* file, const void* data, int size, sqlite3_int64 offset) {
  const int fault = instance->get_next_status();
  const int status =
      instance->open_files_.at(file).real_methods->xWrite(file, data, fault == SQLITE_OK ? size : size / 2, offset);
  return fault == SQLITE_OK ? status : fault;
}

int FaultyVfs::truncate_file(sqlite3_file* file, sqlite3_int64 size) {
  const int fault = instance->get_next_status();
  return fault == SQLITE_OK ? instance->open_files_.at(file).real_methods->xTruncate(file, size) : fault;
}

// Durability is simulated, so the real file is not synced.
int FaultyVfs::sync_file(sqlite3_file* file, int /*flags*/) {
  if (const int fault = instance->get_next_status(); fault != SQLITE_OK) return fault;
  const OpenFile& entry = instance->open_files_.at(file);
  std::string& content = instance->synced_contents_[entry.path];
  content.resize(std::filesystem::file_size(entry.path));
  return entry.real_methods->xRead(file, content.data(), static_cast<int>(content.size()), 0);
}

}  // namespace coreset
