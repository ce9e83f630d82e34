#include "coordinator/api/dataset_routes.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <cmath>
#include <set>

#include "base/message.h"
#include "base/partition_digest.h"
#include "coordinator/lifecycle/job_admission.h"
#include "coordinator/lifecycle/version_selection.h"
#include "job_store/holder_removals.h"
#include "job_store/partition_history.h"

namespace coreset {
namespace {

const std::string& get_site(const Call& call) { return call.parameters.at("site"); }
Catalog& get_catalog(const Call& call) { return call.get_store().get_catalog(); }

const NodeConfig& get_holder(const Call& call) {
  return call.context.config.get_node(NodeRole::kSite, call.parameters.at("holder"));
}

bool has_write_permission(const Call& call) {
  return call.context.caller.is_operator || call.context.caller.can_hold_site(get_site(call));
}

// Every node that is notified of a site's purges may read them. Its record or reservation needed write permission.
bool has_read_permission(const Call& call) {
  if (has_write_permission(call)) return true;
  const std::string& holder = get_holder(call).name;
  const auto site = get_catalog(call).find_site(call.get_dataset(), get_site(call));
  return site && (find_holder(*site, holder) != nullptr ||
                  get_catalog(call).get_reserved_orders(call.get_dataset())[get_site(call)].contains(holder));
}

void check_read_permission(const Call& call) {
  if (!has_read_permission(call)) call.context.caller.check_permission(Audience::kHolder, call.parameters);
}

// A site whose own node has left the configuration continues at its other holders.
void check_holder_region(const Call& call) {
  const NodeConfig& holder = get_holder(call);
  if (holder.name == get_site(call)) return;
  CatalogSnapshot catalog;
  if (auto site = get_catalog(call).find_site(call.get_dataset(), get_site(call))) {
    // A holder that a move of the site has left behind must still apply its drops and purges.
    if (site->is_retired() || find_holder(*site, holder.name) != nullptr) return;
    catalog.emplace(get_site(call), std::move(site));
  }
  const SiteRegions sites = locate_sites(call.context.config, catalog);
  if (!sites.contains(get_site(call))) {
    throw Error(ErrorCode::kNotFound, "site={} is not in the coordinator's configuration", get_site(call));
  }
  const std::string& region = sites.at(get_site(call))->name;
  check_argument(holder.region == region, "holder={} is in region={}, expected {}, the region of site={}", holder.name,
                 holder.region, region, get_site(call));
}

proto::SiteRecord parse_record(const Call& call) {
  check_read_permission(call);
  check_holder_region(call);
  auto record = parse_message<proto::SiteRecord>(call.request.body);
  check_argument(record.has_version(), "the request body has no version, expected a SiteRecord message");
  record.mutable_version()->set_site(get_site(call));
  record.set_holder(get_holder(call).name);
  std::string_view previous_name;
  for (const proto::Partition& partition : record.partitions()) {
    validate_name("partition", partition.name());
    check_argument(partition.name() > previous_name, "partition={} follows partition={}, expected ascending names",
                   partition.name(), previous_name);
    check_argument(std::isfinite(partition.max_magnitude()) && std::isfinite(partition.total_weight()),
                   "partition={} has max_magnitude={} and total_weight={}, expected finite values", partition.name(),
                   partition.max_magnitude(), partition.total_weight());
    previous_name = partition.name();
  }
  const auto site = get_catalog(call).find_site(call.get_dataset(), get_site(call));
  if (!site || !has_only_followed_removals(*site, record)) {
    call.context.caller.check_permission(Audience::kHolder, call.parameters);
  }
  return record;
}

// A restore may have lost the reservation that gave the holder its read permission. The digest of one of the site's
// partitions stands in for it, since a node without that permission can compute the digest only from the rows.
bool try_restore_reservation(const Call& call) {
  if (has_read_permission(call) || !call.get_lifecycle().has_been_restored(call.get_dataset())) return false;
  const auto request = parse_message<proto::SiteRecord>(call.request.body);
  const std::set<std::string> digests = get_catalog(call).load_row_digests(call.get_dataset(), get_site(call));
  const auto is_known = [&](const proto::Partition& partition) { return digests.contains(partition.digest()); };
  if (std::ranges::none_of(request.former_partitions(), is_known)) return false;
  check_holder_region(call);
  proto::SiteRecord record;
  record.mutable_version()->set_site(get_site(call));
  record.set_holder(get_holder(call).name);
  get_catalog(call).store_reservation(call.get_dataset(), record);
  return true;
}

Json encode_partition(const proto::Partition& partition) {
  return {{"name", partition.name()},
          {"digest", boost::algorithm::hex_lower(partition.digest())},
          {"row_count", partition.row_count()}};
}

Json encode_site(const std::string& name, const proto::CatalogSite& site, const SiteRegions& regions) {
  Json partitions = Json::array();
  for (const proto::Partition& partition : site.partitions()) {
    Json& holders = partitions.emplace_back(encode_partition(partition))["holders"] = Json::array();
    for (const proto::CatalogHolder& holder : site.holders()) {
      if (contains_partition(holder.partitions(), partition)) holders.push_back(holder.name());
    }
  }
  return {{"site", name},
          {"region", regions.contains(name) ? Json(regions.at(name)->name) : Json()},
          {"version", site.version().version()},
          {"commit_unix_ms", site.has_version() ? Json(site.version().commit_unix_ms()) : Json()},
          {"row_count", select_partitions(site, "", "").row_count()},
          {"partitions", std::move(partitions)}};
}

Json encode_newest_version(const proto::CatalogSite& site) {
  proto::SiteVersion version = select_partitions(site, "", "");
  // A version from job store version 1 keeps its recorded digest once its partitions are listed.
  if (version.version() > 0 && version.version() == site.last_unlisted_version())
    version.set_digest(site.version().digest());
  return encode_site_version(version);
}

}  // namespace

HttpResponse list_datasets(const Call& call) {
  return make_json_response({{"datasets", get_catalog(call).list_datasets()}});
}

HttpResponse get_dataset(const Call& call) {
  Json versions = Json::array();
  for (const auto& [name, site] : get_catalog(call).get_snapshot(call.get_dataset())) {
    if (!site->is_retired()) versions.push_back(encode_newest_version(*site));
  }
  return make_json_response({{"versions", versions}});
}

HttpResponse list_partitions(const Call& call) {
  CatalogSnapshot catalog = get_catalog(call).get_snapshot(call.get_dataset());
  const SiteRegions regions = locate_sites(call.context.config, catalog);
  for (const auto& [name, region] : regions) catalog.try_emplace(name, std::make_shared<proto::CatalogSite>());
  Json sites = Json::array();
  for (const auto& [name, site] : catalog) {
    if (!site->is_retired()) sites.push_back(encode_site(name, *site, regions));
  }
  return make_json_response({{"sites", sites}});
}

HttpResponse get_site_version(const Call& call) {
  const auto site = get_catalog(call).find_site(call.get_dataset(), get_site(call));
  if (!site) std::ignore = call.context.config.get_node(NodeRole::kSite, get_site(call));
  return make_json_response({{"version", site && !site->is_retired() ? encode_newest_version(*site) : Json()}});
}

HttpResponse retire_site(const Call& call) {
  const JsonRequest body(call.request.body, {"dataset", "purge"});
  const bool should_purge = body.get_boolean("purge");
  std::vector<std::string> datasets = get_catalog(call).list_datasets();
  // A configured site without a version would block the dataset's jobs, so it is retired too.
  const bool is_configured = locate_sites(call.context.config, {}).contains(get_site(call));
  std::erase_if(datasets, [&](const std::string& dataset) {
    return dataset != body.get_string("dataset", dataset) ||
           (!is_configured && !get_catalog(call).find_site(dataset, get_site(call)));
  });
  if (datasets.empty()) {
    throw Error(ErrorCode::kNotFound, "cannot retire site={}: it is not part of {}", get_site(call),
                body.has_member("dataset") ? "dataset=" + body.get_string("dataset") : "any dataset");
  }
  std::vector<std::string> job_ids;
  for (const std::string& dataset : datasets) {
    job_ids.append_range(call.get_lifecycle().retire_site(dataset, get_site(call), should_purge));
  }
  return make_json_response({{"datasets", datasets}, {"affected_job_ids", job_ids}});
}

HttpResponse confirm_restore(const Call& call) {
  call.get_lifecycle().confirm_restore();
  return make_json_response(Json::object());
}

HttpResponse get_holder_version(const Call& call) {
  check_read_permission(call);
  check_holder_region(call);
  proto::VersionList list;
  if (auto version = get_catalog(call).find_holder_version(call.get_dataset(), get_site(call), get_holder(call).name)) {
    *list.add_versions() = *std::move(version);
  }
  return make_response("application/x-protobuf", list.SerializeAsString());
}

HttpResponse reserve_holder_version(const Call& call) {
  if (try_restore_reservation(call)) return make_json_response(Json::object());
  const proto::SiteRecord record = parse_record(call);
  if (has_write_permission(call)) get_catalog(call).reserve_version(call.get_dataset(), record);
  return make_json_response(Json::object());
}

HttpResponse record_holder_version(const Call& call) {
  const proto::SiteRecord record = parse_record(call);
  std::vector<std::string> job_ids;
  if (has_write_permission(call)) {
    job_ids = call.get_lifecycle().record_version(call.get_dataset(), record);
  } else {
    call.get_lifecycle().record_followed_removals(call.get_dataset(), record);
  }
  return make_json_response({{"affected_job_ids", job_ids}});
}

HttpResponse accept_holder_version(const Call& call) {
  proto::SiteRecord record = parse_record(call);
  record.clear_removed_holders();
  if (const auto site = get_catalog(call).find_site(call.get_dataset(), get_site(call))) {
    const SiteRegions nodes = locate_sites(call.context.config, {});
    const RegionConfig* region = nodes.at(nodes.contains(get_site(call)) ? get_site(call) : record.holder());
    for (const proto::CatalogHolder& holder : site->holders()) {
      const auto node = nodes.find(holder.name());
      if (node == nodes.end() || node->second != region) record.add_removed_holders(holder.name());
    }
  }
  call.get_lifecycle().accept_version(call.get_dataset(), record);
  return make_json_response(Json::object());
}

HttpResponse get_holder_retention(const Call& call) {
  check_read_permission(call);
  return make_response("application/x-protobuf",
                       call.get_lifecycle().get_retention(call.get_dataset(), get_site(call)).SerializeAsString());
}

Json encode_full_report(Catalog& catalog, const proto::JobRecord& record) {
  Json report = encode_report(record);
  auto partitions = catalog.load_partitions(record.specification().parameters().dataset(), record.versions());
  for (const proto::SiteVersion& version : record.versions().versions()) {
    // No checksum covers the columns that select a version's partitions.
    const std::vector<proto::Partition>& listed = partitions[version.site()];
    if (version.partition_count() > 0 && compute_partition_list_digest(listed) != version.digest()) {
      throw Error(ErrorCode::kDataLoss,
                  "cannot list the partitions in version={} of site={}: the job store's {} entries differ from the "
                  "job's partition_count={} or digest; restore the job store from a backup",
                  version.version(), version.site(), listed.size(), version.partition_count());
    }
  }
  for (Json& version : report.at("versions")) {
    Json& entries = version["partitions"] = Json::array();
    for (const proto::Partition& partition : partitions[version.at("site")]) {
      Json& files = entries.emplace_back(encode_partition(partition))["files"] = Json::array();
      for (const proto::PartitionFile& file :
           find_version_files(partition, version.at("version").get<std::uint64_t>())) {
        files.push_back({{"name", file.name()}, {"row_count", file.row_count()}});
      }
    }
  }
  return report;
}

}  // namespace coreset
