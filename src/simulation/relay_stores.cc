#include "simulation/relay_stores.h"

#include <algorithm>
#include <filesystem>

namespace coreset {
namespace {

constexpr Milliseconds kMaxFullDiskTime{20'000};

std::vector<std::filesystem::path> list_slice_files(MemoryFileSystem& disk) {
  std::vector<std::filesystem::path> paths;
  if (!disk.has_directory(kSliceDirectory)) return paths;
  for (const std::string& name : disk.list_directory(kSliceDirectory)) {
    if (!name.starts_with("retention")) paths.push_back(std::filesystem::path(kSliceDirectory) / name);
  }
  return paths;
}

}  // namespace

RelayStores::RelayStores(Scheduler& scheduler, SimulatedCluster& cluster, InvariantChecker& checker,
                         FaultInjector& faults)
    : scheduler_(scheduler),
      cluster_(cluster),
      checker_(checker),
      faults_(faults),
      relays_(cluster.get_workload().config.list_nodes()) {
  std::erase_if(relays_, [](const NodeConfig* node) { return node->role != NodeRole::kRelay; });
}

void RelayStores::damage_stores() {
  constexpr std::array kFaults{"emptied relay store", "overwritten slice", "swapped slice", "truncated slice"};
  RandomStream& random = scheduler_.get_random();
  for (const NodeConfig* relay : relays_) {
    DiskProcess& process = cluster_.get_server(relay->name);
    const std::vector<std::filesystem::path> paths = list_slice_files(process.get_disk());
    const std::uint64_t fault = random.draw_index(2 * kFaults.size());
    if (fault >= kFaults.size() || paths.empty()) continue;
    faults_.record_fault(kFaults.at(fault), relay->name);
    MemoryFileSystem disk = process.get_disk();
    for (const std::filesystem::path& path : paths) {
      std::string bytes = read_whole_file(disk, path);
      if (fault == 0) {
        disk.remove_file(path);
      } else if (bytes.empty() || random.draw_index(3) != 0) {
        continue;
      } else if (fault == 3) {
        process.get_disk().resize_file(path, random.draw_index(bytes.size()));
      } else {
        if (fault == 1) bytes[random.draw_index(bytes.size())] ^= 1;
        if (fault == 2) bytes = read_whole_file(disk, paths[random.draw_index(paths.size())]);
        disk.resize_file(path, 0);
        disk.create_file(path)->write_at(0, bytes);
      }
    }
    if (fault == 3) continue;
    process.kill_process();
    cluster_.start_process(*relay, &disk);
  }
}

void RelayStores::fill_disk() {
  const std::string& relay = relays_[scheduler_.get_random().draw_index(relays_.size())]->name;
  faults_.record_fault("full relay disk", relay);
  cluster_.get_server(relay).set_disk_full(true);
  scheduler_.start_task([this, &relay] {
    scheduler_.sleep_for(scheduler_.draw_delay(kMaxFullDiskTime));
    cluster_.get_server(relay).set_disk_full(false);
  });
}

std::vector<std::string> RelayStores::read_files() {
  std::vector<std::string> files;
  for (const NodeConfig* relay : relays_) {
    MemoryFileSystem disk = cluster_.get_server(relay->name).get_disk();
    const std::vector<std::filesystem::path> paths = list_slice_files(disk);
    for (const std::filesystem::path& path : paths) files.push_back(read_whole_file(disk, path));
    disk.simulate_crash();
    for (const std::filesystem::path& path : list_slice_files(disk)) {
      if (!std::ranges::contains(paths, path)) files.push_back(read_whole_file(disk, path));
    }
  }
  // A job that may not publish creates its file, and removes it before the first write.
  std::erase(files, "");
  return files;
}

std::size_t RelayStores::count_stored_rows(const std::vector<std::string>& rows) {
  std::vector<std::string> files = read_files();
  Scheduler::run_atomically([&] {
    cluster_.get_database().sqlite->run_transaction(Access::kRead, [&](Transaction& transaction) {
      for (const SqlRow& chunk : transaction.execute("SELECT value FROM chunks")) files.push_back(chunk.get_string(0));
    });
  });
  return std::ranges::count_if(rows, [&](const std::string& row) {
    return std::ranges::any_of(files, [&](const std::string& file) { return file.contains(row); });
  });
}

void RelayStores::check_empty(std::string_view occasion) {
  const std::size_t file_count = read_files().size();
  checker_.check_condition(file_count == 0, "the relays have file_count={} {}, expected 0", file_count, occasion);
}

}  // namespace coreset
