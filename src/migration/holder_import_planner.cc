#include "migration/holder_import_planner.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "base/error.h"
#include "catalog/commands/synchronization.h"

namespace coreset {
namespace {

using HeldPartition = proto::HolderImport::Partition;
// A name and a digest.
using Identity = std::pair<std::string_view, std::string_view>;

Identity get_identity(const proto::CatalogPartition& partition) { return {partition.name(), partition.digest()}; }

bool is_in_version(const HeldPartition& held, std::uint64_t version) {
  return held.description().added_version() <= version &&
         (held.removed_version() == 0 || version < held.removed_version());
}

void validate_request(const proto::HolderImport& request) {
  const HeldPartition* previous = nullptr;
  for (const HeldPartition& held : request.partitions()) {
    const proto::CatalogPartition& partition = held.description();
    check_argument(!partition.name().empty() && partition.row_set_hash().empty() &&
                       std::isfinite(partition.max_magnitude()) && std::isfinite(partition.total_weight()),
                   "imported partition={:?} has no name, a row_set_hash, or totals that are not finite",
                   partition.name());
    check_argument(previous == nullptr || previous->description().name() < partition.name() ||
                       (previous->description().name() == partition.name() && previous->removed_version() != 0 &&
                        previous->removed_version() <= partition.added_version()),
                   "imported partition={:?} precedes or overlaps its predecessor", partition.name());
    check_argument(held.removed_version() == 0 || partition.added_version() <= held.removed_version(),
                   "imported partition={:?} has removed_version={}, expected at least added_version={}",
                   partition.name(), held.removed_version(), partition.added_version());
    previous = &held;
  }
}

bool has_same_file_names(const PartitionFiles& left, const PartitionFiles& right) {
  return std::ranges::equal(left, right, [](const proto::PartitionFile& first, const proto::PartitionFile& second) {
    return first.name() == second.name() && first.row_count() == second.row_count();
  });
}

// Adds the key and the checksums that `stored` lacks.
void complete_description(const proto::CatalogPartition& held, proto::CatalogPartition& stored) {
  if (stored.key_checksum() == 0) stored.set_key_checksum(held.key_checksum());
  if (stored.files().empty()) *stored.mutable_files() = held.files();
  if (!has_same_file_names(stored.files(), held.files())) return;
  for (auto [file, held_file] : std::views::zip(*stored.mutable_files(), held.files())) {
    proto::PartitionFile completed = held_file;
    completed.MergeFrom(file);
    file = std::move(completed);
  }
}

class ImportPlanner {
 public:
  ImportPlanner(const CatalogState& state, const RequestContext& context, const proto::HolderImport& request)
      : state_(state),
        context_(context),
        request_(request),
        site_(get_request_site(state, context)),
        partitions_(site_.partitions) {
    for (PartitionState& partition : partitions_) partition.description = describe_with_files(partition);
    const auto holder = site_.holders.find(context.holder);
    const proto::SiteVersion recorded =
        holder == site_.holders.end() ? proto::SiteVersion() : holder->second.imported_version;
    const auto newest_version = static_cast<std::uint64_t>(request.versions_size());
    const bool is_same_store = recorded.store_id() == request.store_id();
    has_recorded_version_ = recorded.version() == 0 ||
                            (is_same_store && recorded.version() <= newest_version &&
                             request.versions(static_cast<int>(recorded.version() - 1)).digest() == recorded.digest());
    if (has_recorded_version_ || (is_same_store && newest_version < recorded.version())) {
      recorded_version_ = std::min(recorded.version(), newest_version);
    }
    const auto rank_partition = [](const PartitionState& partition) {
      return std::pair(partition.is_current(), !partition.is_purged() && !partition.is_revoked);
    };
    for (const PartitionState& partition : site_.partitions) {
      PartitionNumber& number = numbers_[get_identity(partition.description)];
      if (number == 0 || rank_partition(partition) >= rank_partition(site_.get_partition(number))) {
        number = partition.get_number();
      }
    }
  }

  proto::CatalogEntry plan_entry(HolderPermission permission) && {
    if (has_recorded_version_) replace_placeholders();
    if (permission == HolderPermission::kOwnCopies) check_only_objects_are_left();
    if (has_recorded_version_ && permission == HolderPermission::kWholeSite) {
      for (const HeldPartition& held : request_.partitions() | std::views::reverse) {
        if (held.description().added_version() <= recorded_version_) add_removed_partition(held, nullptr);
      }
    }
    // Of a holder's objects with equal contents, the newest may repair the others.
    for (const HeldPartition& held : request_.partitions() | std::views::reverse) import_object(held);
    for (const ObjectId object_id : request_.collected_object_ids()) abort_object(object_id);
    // Unlisted files are those of an interrupted ingest, unless a newer manifest is lost.
    if (has_recorded_version_ && std::cmp_less_equal(request_.acknowledged_version(), request_.versions_size())) {
      for (const ObjectId object_id : request_.unlisted_object_ids()) abort_object(object_id);
    }
    if (permission == HolderPermission::kWholeSite) {
      add_partition_changes();
      add_keys();
      add_schema();
    }
    const auto holder = site_.holders.find(context_.holder);
    if (change_.ByteSizeLong() == 0 && holder != site_.holders.end() && !holder->second.needs_import) {
      return std::move(entry_);
    }
    change_.set_dataset(context_.dataset);
    change_.set_site(context_.site);
    change_.mutable_holder()->set_name(context_.holder);
    change_.mutable_holder()->set_needs_import(false);
    *entry_.add_site_changes() = std::move(change_);
    return std::move(entry_);
  }

 private:
  // Follows replace_placeholders().
  void check_only_objects_are_left() const {
    const auto holder = site_.holders.find(context_.holder);
    const bool had_manifest =
        holder != site_.holders.end() && (holder->second.needs_import || holder->second.imported_version.version() > 0);
    if (had_manifest && partitions_.size() == site_.partitions.size() && entry_.job_changes().empty()) return;
    throw Error(ErrorCode::kPermissionDenied,
                "holder={} may not import the partitions of site={}; start that site first, or list it in the holder's "
                "replica_of key in the coordinators' configuration",
                context_.holder, context_.site);
  }

  PartitionState& add_partition(const HeldPartition& held) {
    PartitionState& partition = partitions_.emplace_back(held.description());
    partition.description.set_number(static_cast<PartitionNumber>(partitions_.size()));
    partition.description.set_added_version(std::max<std::uint64_t>(site_.last_imported_version, 1));
    if (held.description().added_version() <= request_.format_1_version_count()) {
      partition.description.set_added_version(
          std::min(held.description().added_version(), partition.description.added_version()));
    }
    numbers_[get_identity(held.description())] = partition.get_number();
    return partition;
  }

  // Returns the number of the catalog's partition with these contents. A new one shares the fate of `placeholder`.
  PartitionNumber add_removed_partition(const HeldPartition& held, const PartitionState* placeholder) {
    if (const auto known = numbers_.find(get_identity(held.description())); known != numbers_.end()) {
      return known->second;
    }
    PartitionState& partition = add_partition(held);
    partition.removed_version = std::max<std::uint64_t>(site_.last_imported_version, 1);
    if (held.removed_version() != 0 && held.removed_version() <= request_.format_1_version_count()) {
      partition.removed_version = std::min(held.removed_version(), partition.removed_version);
    }
    const bool is_purged = held.is_purged() && held.removed_version() <= recorded_version_;
    if (is_purged || (placeholder != nullptr && placeholder->is_purged())) {
      change_.add_purged_partitions(partition.get_number());
    }
    return partition.get_number();
  }

  PartitionNumber add_current_partition(const HeldPartition& held, const PartitionState& placeholder) {
    const PartitionState* current = site_.find_current_partition(held.description().name());
    check_argument(current == nullptr || current == &placeholder, "site={} already has the imported partition={}",
                   context_.site, held.description().name());
    return add_partition(held).get_number();
  }

  void replace_placeholders() {
    std::map<std::string_view, std::uint64_t> versions;
    for (const auto& [index, version] : std::views::enumerate(request_.versions())) {
      versions[version.digest()] = index + 1;
    }
    // A current placeholder precedes the others, which may share its rows.
    for (const PartitionState& placeholder : site_.partitions) {
      const auto version = versions.find(placeholder.description.digest());
      if (version == versions.end()) continue;
      const bool is_current = placeholder.is_current();
      if (is_current && placeholder.description.digest() != site_.unlisted_version.digest()) continue;
      std::vector<PartitionNumber> numbers;
      std::uint64_t row_count = 0;
      for (const HeldPartition& held : request_.partitions()) {
        if (!is_in_version(held, version->second)) continue;
        numbers.push_back(is_current ? add_current_partition(held, placeholder)
                                     : add_removed_partition(held, &placeholder));
        row_count += held.description().row_count();
      }
      check_argument(row_count == placeholder.description.row_count(),
                     "imported version={} of site={} has row_count={}, expected {}", version->second, context_.site,
                     row_count, placeholder.description.row_count());
      if (is_current)
        partitions_[placeholder.get_number() - 1].removed_version = placeholder.description.added_version();
      if (!placeholder.is_purged() && !placeholder.is_revoked) replace_in_pins(placeholder.get_number(), numbers);
    }
  }

  void replace_in_pins(PartitionNumber placeholder, const std::vector<PartitionNumber>& replacements) {
    for (const JobPin& job : state_.get_jobs() | std::views::values) {
      const JobPin::Selection* selection =
          job.dataset == context_.dataset ? job.find_selection(context_.site) : nullptr;
      if (selection == nullptr || !contains_partition_number(*selection->runs, placeholder)) continue;
      std::vector<PartitionNumber> numbers = decode_partition_runs(*selection->runs, site_.partitions.size());
      std::erase(numbers, placeholder);
      numbers.append_range(replacements);
      const PartitionRuns runs = encode_partition_runs(std::move(numbers));
      proto::JobChange& change = *entry_.add_job_changes();
      change.set_kind(proto::JobChange::KIND_PIN);
      change.set_job_id(job.job_id);
      change.set_dataset(job.dataset);
      change.set_commit_unix_ms(job.pin_unix_ms);
      proto::SitePin& pin = *change.add_pins();
      pin.set_site(context_.site);
      pin.set_version(selection->version);
      pin.mutable_partition_runs()->Assign(runs.begin(), runs.end());
    }
  }

  // Whether the manifest's `version` is that of an acknowledged command that the earlier catalog did not record.
  [[nodiscard]] bool is_lost_command(std::uint64_t version) const {
    return version > recorded_version_ && version <= request_.acknowledged_version();
  }

  // Whether only the operator can decide on the object. `partition` has its contents, or is null.
  [[nodiscard]] bool needs_acceptance(const HeldPartition& held, const PartitionState* partition) const {
    if (partition != nullptr && partition->is_current()) {
      return has_recorded_version_ && is_lost_command(held.removed_version()) && !held.follows_drop();
    }
    const std::uint64_t acknowledged_version = std::max(recorded_version_, request_.acknowledged_version());
    if (!is_in_version(held, acknowledged_version)) return false;
    if (partition == nullptr) return true;
    // A lost command may have stored purged rows again, but not after the upgrade, nor on a disk that was replaced.
    if (partition->is_purged() && (!has_recorded_version_ || partition->purge_version > site_.last_imported_version)) {
      return false;
    }
    return is_lost_command(held.description().added_version());
  }

  void import_object(const HeldPartition& held) {
    if (!held.has_object_id()) return;
    const auto number = numbers_.find(get_identity(held.description()));
    PartitionState* partition = number == numbers_.end() ? nullptr : &partitions_[number->second - 1];
    if (partition != nullptr && held_numbers_.contains(number->second)) return abort_object(held.object_id());
    const bool is_decided = site_.objects.contains(held.object_id());
    if (!is_decided && needs_acceptance(held, partition)) return;
    if (partition == nullptr) return abort_object(held.object_id());
    held_numbers_.insert(number->second);
    if (is_decided) return;
    if (partition->description.row_set_hash().empty()) complete_description(held.description(), partition->description);
    proto::ObjectBinding& binding = *change_.add_objects();
    binding.set_object_id(held.object_id());
    binding.set_partition_number(number->second);
    const PartitionFiles& files = held.description().files();
    if (!has_same_file_names(files, partition->description.files()) ||
        !std::ranges::equal(files, partition->description.files(), {}, &proto::PartitionFile::path_checksum,
                            &proto::PartitionFile::path_checksum)) {
      *binding.mutable_files() = files;
    }
  }

  void abort_object(ObjectId object_id) {
    if (!site_.objects.contains(object_id)) change_.add_objects()->set_object_id(object_id);
  }

  void add_partition_changes() {
    static const PartitionState kNewPartition;
    for (const PartitionState& partition : partitions_) {
      const PartitionNumber number = partition.get_number();
      const PartitionState& stored = number <= site_.partitions.size() ? site_.get_partition(number) : kNewPartition;
      if (partition.description.SerializeAsString() != describe_with_files(stored).SerializeAsString()) {
        *change_.add_added_partitions() = partition.description;
      }
      if (partition.removed_version == stored.removed_version) continue;
      proto::PartitionRemoval& removal = *change_.add_removals();
      removal.set_number(number);
      removal.set_version(partition.removed_version);
    }
  }

  // The key of a command that the catalog lacks stays new, so that the command can be repeated.
  void add_keys() {
    for (const auto& version : request_.versions() | std::views::take(recorded_version_)) {
      if (version.key_checksum() == 0 || site_.key_checksums.contains(version.key_checksum())) continue;
      change_.add_used_key_checksums(version.key_checksum());
    }
  }

  // Job store version 1 stored only part of a schema, and version 2 none for a site that returned from its retirement.
  void add_schema() {
    const auto is_current = [&](PartitionNumber number) { return partitions_[number - 1].is_current(); };
    if (!site_.schema.has_id_type() && request_.schema().has_id_type() &&
        std::cmp_equal(recorded_version_, request_.versions_size()) && std::ranges::any_of(held_numbers_, is_current)) {
      check_argument(request_.schema().id_type() <= 2, "id_type={}, expected at most 2", request_.schema().id_type());
      *change_.mutable_schema() = request_.schema();
    }
  }

  const CatalogState& state_;
  const RequestContext& context_;
  const proto::HolderImport& request_;
  const SiteState& site_;
  // Whether the manifest has the holder's last version that the earlier catalog recorded, unlike an older or a foreign
  // disk. The catalog has applied the manifest's commands up to recorded_version_.
  bool has_recorded_version_ = false;
  std::uint64_t recorded_version_ = 0;
  // The site's partitions after the entry, with their files in `description`, and the one that each object with those
  // contents is bound to.
  std::vector<PartitionState> partitions_;
  std::map<Identity, PartitionNumber> numbers_;
  // Those that have an object of the request.
  std::set<PartitionNumber> held_numbers_;
  proto::SiteChange change_;
  proto::CatalogEntry entry_;
};

}  // namespace

proto::CatalogEntry plan_holder_import(const CatalogState& state, const RequestContext& context,
                                       const proto::HolderImport& request, HolderPermission permission) {
  validate_request(request);
  return ImportPlanner(state, context, request).plan_entry(permission);
}

proto::HolderImportReply commit_holder_import(CatalogLeader& catalog, const RequestContext& context,
                                              const proto::HolderImport& request, HolderPermission permission) {
  catalog.commit_entry(
      [&](const CatalogState& state) { return plan_holder_import(state, context, request, permission); });
  std::set<ObjectId> undecided_ids(std::from_range, request.unlisted_object_ids());
  for (const HeldPartition& held : request.partitions()) {
    if (held.has_object_id()) undecided_ids.insert(held.object_id());
  }
  const auto state = catalog.read_state();
  const SiteState& site = get_request_site(*state, context);
  std::erase_if(undecided_ids, [&](ObjectId object_id) { return site.objects.contains(object_id); });
  proto::HolderImportReply reply;
  reply.set_undecided_object_count(undecided_ids.size());
  return reply;
}

}  // namespace coreset
