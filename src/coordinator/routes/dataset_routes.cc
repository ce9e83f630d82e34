#include "coordinator/routes/dataset_routes.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <ranges>

#include "base/partition_order.h"
#include "catalog/state/catalog_queries.h"
#include "coordinator/admission/pinned_versions.h"
#include "coordinator/admission/site_location.h"

namespace coreset {
namespace {

const std::string& get_site(const Call& call) { return call.parameters.at("site"); }

Json encode_partition(const PartitionState& partition) {
  return {{"name", partition.get_name()},
          {"digest", boost::algorithm::hex_lower(partition.description.digest())},
          {"row_count", partition.description.row_count()}};
}

// Returns the `partitions` that the query's partition_offset and partition_limit select, by default all. A negative
// offset counts from the end. With either parameter, sets the member partition_count of `site`.
std::span<const PartitionState* const> select_page(const Call& call, std::span<const PartitionState* const> partitions,
                                                   Json& site) {
  constexpr std::int64_t kMaxCount = std::numeric_limits<std::int64_t>::max();
  if (call.parameters.contains("partition_offset") || call.parameters.contains("partition_limit")) {
    site["partition_count"] = partitions.size();
  }
  std::int64_t offset = call.get_number<std::int64_t>("partition_offset", 0, kMaxCount, -kMaxCount);
  if (offset < 0) offset = std::max<std::int64_t>(0, std::ssize(partitions) + offset);
  return partitions | std::views::drop(offset) |
         std::views::take(call.get_number("partition_limit", kMaxCount, kMaxCount));
}

Json encode_site(const Call& call, const std::string& name, const SiteState& site, const SiteRegions& regions,
                 const MissingCopyCounter& counter) {
  std::vector<const PartitionState*> current = site.list_current_partitions();
  Json listing = {{"site", name},
                  {"region", regions.contains(name) ? Json(regions.at(name)->name) : Json()},
                  {"version", site.version},
                  {"commit_unix_ms", site.has_commit() ? Json(site.commit_unix_ms) : Json()},
                  {"row_count", site.row_count},
                  {"partitions", Json::array()}};
  // Only the page needs sorting.
  const auto page = select_page(call, current, listing);
  const auto first = current.begin() + (page.data() - current.data());
  const auto last = first + std::ssize(page);
  std::ranges::nth_element(current, last, is_partition_before, &PartitionState::get_name);
  std::ranges::nth_element(current.begin(), first, last, is_partition_before, &PartitionState::get_name);
  std::ranges::sort(first, last, is_partition_before, &PartitionState::get_name);
  for (const PartitionState* partition : page) {
    Json& entry = listing["partitions"].emplace_back(encode_partition(*partition));
    entry["holders"] = counter.list_holders(site, *partition);
    if (const std::string& table_id = partition->description.table_id(); !table_id.empty())
      entry["table_id"] = table_id;
    entry["missing_copy_count"] = counter.count_copies(site, *partition);
  }
  return listing;
}

Json encode_newest_version(const SiteState& site) {
  if (site.version > 0 && site.version == site.unlisted_version.version())
    return encode_site_version(site.unlisted_version);
  return encode_site_version(describe_selection(site, site.list_current_partitions()));
}

// Returns the datasets in which the site can be retired, or with `should_undo`, returned.
std::vector<std::string> list_site_datasets(const Call& call, bool should_undo) {
  // A configured site without a version would block the dataset's jobs, so it is retired too.
  const bool is_configured = locate_nodes(call.context.config).contains(get_site(call));
  std::vector<std::string> datasets;
  for (const auto state = call.read_catalog(); const auto& [dataset, catalog] : state->get_datasets()) {
    const bool is_known = find_site(catalog, get_site(call)) != nullptr;
    if (is_known || (is_configured && !should_undo && has_version(catalog))) datasets.push_back(dataset);
  }
  return datasets;
}

// Returns the holders, and then the relays, that have not yet erased the site's purged rows. Omits those that have
// left the configuration, since they can never confirm.
std::vector<std::string> list_pending_holders(const Call& call, const SiteState& site,
                                              const SiteRegions& configured_nodes) {
  std::vector<std::string> nodes;
  for (const auto& [node, holder] : site.holders) {
    const bool is_pending = holder.has_pending_purge() || site.has_unerased_directory(holder, true);
    if (is_pending && configured_nodes.contains(node)) nodes.push_back(node);
  }
  nodes.append_range(call.get_jobs().cache_notifier.list_pending_relays(get_purge_index(site)));
  return nodes;
}

const std::string& get_serving_holder(const proto::JobRecord& record, const std::string& site) {
  const auto& sites = record.progress().serving_holders();
  const auto entry = std::ranges::find(sites, site, &proto::SiteHolders::site);
  return entry == sites.end() || entry->holders().empty() ? site : *entry->holders().rbegin();
}

}  // namespace

HttpResponse list_datasets(const Call& call) {
  const SiteRegions configured_nodes = locate_nodes(call.context.config);
  const auto has_pending_purge = [&](const DatasetCatalog& catalog) {
    return std::ranges::any_of(catalog.sites | std::views::values, [&](const SiteState& site) {
      return !list_pending_holders(call, site, configured_nodes).empty();
    });
  };
  const auto state = call.read_catalog();
  Json listing = {{"datasets", Json::array()}, {"erasing_datasets", Json::array()}, {"log_index", state->get_index()}};
  for (const auto& [dataset, catalog] : state->get_datasets()) {
    if (has_version(catalog)) {
      listing["datasets"].push_back(dataset);
    } else if (has_pending_purge(catalog)) {
      listing["erasing_datasets"].push_back(dataset);
    }
  }
  return make_json_response(listing);
}

HttpResponse get_dataset(const Call& call) {
  Json versions = Json::array();
  for (const auto state = call.read_catalog();
       const auto& [name, site] : state->get_dataset(call.get_dataset()).sites) {
    if (site.has_commit() && !site.is_retired) versions.push_back(encode_newest_version(site));
  }
  return make_json_response({{"versions", versions}});
}

HttpResponse delete_dataset(const Call& call) {
  const JsonRequest body = call.parse_body();
  const DatasetDeletion deletion = call.get_term().get_catalog_operations().delete_dataset(
      call.get_dataset(), body.get_boolean("delete_jobs"), parse_command_identity(body));
  const SiteRegions nodes = locate_nodes(call.context.config);
  std::set<std::string> pending_holders;
  for (const auto state = call.read_catalog();
       const auto& [name, site] : state->get_dataset(call.get_dataset()).sites) {
    pending_holders.insert_range(list_pending_holders(call, site, nodes));
  }
  return make_json_response({{"dataset", call.get_dataset()},
                             {"deleted_job_ids", deletion.deleted_job_ids},
                             {"remaining_job_ids", deletion.remaining_job_ids},
                             {"pending_holders", pending_holders}});
}

HttpResponse list_partitions(const Call& call) {
  auto state = call.read_catalog();
  const DatasetCatalog& catalog = state->get_dataset(call.get_dataset());
  const SiteRegions regions = locate_sites(call.context.config, catalog);
  const MissingCopyCounter counter(call.context.config, catalog, call.get_term().get_copy_manager().get_node_monitor());
  Json listing = {
      {"copy_count", catalog.copy_settings.copy_count()}, {"sites", Json::array()}, {"pending_purges", Json::array()}};
  for (const auto& [name, site] : list_unretired_sites(call.context.config, catalog)) {
    if (call.parameters.contains("site") && name != call.parameters.at("site")) continue;
    listing["sites"].push_back(encode_site(call, name, *site, regions, counter));
  }
  const CacheNotifier& notifier = call.get_jobs().cache_notifier;
  const SiteRegions nodes = locate_nodes(call.context.config);
  std::uint64_t purge_index = 0;
  for (const auto& [name, site] : catalog.sites) {
    for (const std::string& holder : list_pending_holders(call, site, nodes)) {
      listing["pending_purges"].push_back({{"site", name}, {"holder", holder}});
    }
    purge_index = std::max(purge_index, get_purge_index(site));
  }
  listing["pending_caches"] = notifier.list_pending_sites(purge_index);
  state.unlock();
  return make_json_response(listing);
}

HttpResponse get_site_version(const Call& call) {
  const auto state = call.read_catalog();
  const SiteState* site = find_site(state->get_dataset(call.get_dataset()), get_site(call));
  if (site == nullptr) std::ignore = call.context.config.get_node(NodeRole::kSite, get_site(call));
  return make_json_response(
      {{"version", site != nullptr && !site->is_retired ? encode_newest_version(*site) : Json()}});
}

HttpResponse retire_site(const Call& call) {
  const JsonRequest body = call.parse_body();
  const bool should_purge = body.get_boolean("purge");
  const bool should_undo = body.get_boolean("undo");
  check_argument(!should_purge || !should_undo, "the request has both purge and undo, expected at most one of them");
  std::vector<std::string> datasets = list_site_datasets(call, should_undo);
  std::erase_if(datasets, [&](const std::string& dataset) { return dataset != body.get_string("dataset", dataset); });
  if (datasets.empty()) {
    throw Error(ErrorCode::kNotFound, "cannot {} site={}: it is not part of {}", should_undo ? "return" : "retire",
                get_site(call), body.has_member("dataset") ? "dataset=" + body.get_string("dataset") : "any dataset");
  }
  CatalogOperations& operations = call.get_term().get_catalog_operations();
  std::vector<std::string> job_ids;
  if (should_undo) {
    operations.return_site(datasets, get_site(call), parse_command_identity(body));
  } else {
    job_ids = operations.retire_site(datasets, get_site(call), should_purge, parse_command_identity(body));
  }
  return make_json_response({{"datasets", datasets}, {"affected_job_ids", job_ids}});
}

Json encode_full_report(const Call& call, const proto::JobRecord& record) {
  Json report = encode_report(record);
  const auto state = call.read_catalog();
  const JobPin* pin = state->find_job(get_pin_job_id(record));
  for (Json& version : report.at("versions")) {
    Json& entries = version["partitions"] = Json::array();
    const std::string site = version.at("site");
    const JobPin::Selection* selection = pin == nullptr ? nullptr : pin->find_selection(site);
    std::vector<const PartitionState*> partitions;
    if (selection != nullptr) partitions = selection->site->list_partitions(*selection->runs);
    const std::string& holder = get_serving_holder(record, site);
    for (const PartitionState* partition : select_page(call, partitions, version)) {
      const FileList file_list = selection->index == state->get_import_index()
                                     ? get_imported_files(*partition, version.at("version"))
                                     : get_partition_files(*partition, holder, selection->index);
      Json& files = entries.emplace_back(encode_partition(*partition))["files"] = Json::array();
      for (const proto::PartitionFile& file : file_list.decode_files()) {
        files.push_back({{"name", file.name()}, {"row_count", file.row_count()}});
      }
    }
  }
  return report;
}

}  // namespace coreset
