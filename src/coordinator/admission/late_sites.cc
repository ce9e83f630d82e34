#include "coordinator/admission/late_sites.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "base/partition_tokens.h"
#include "catalog/state/catalog_queries.h"
#include "catalog/state/partition_contents.h"
#include "coordinator/admission/name_gaps.h"
#include "coordinator/admission/name_table.h"
#include "coordinator/admission/site_location.h"

namespace coreset {
namespace {

using NameIndexes = std::vector<std::uint32_t>;
using Site = NameTable::Site;

bool has_no_partitions(const SiteState& site) {
  return std::ranges::all_of(site.names | std::views::values, [](const NameState& name) { return name.current == 0; });
}

// Returns the name with each run of digits as one zero.
std::string get_name_pattern(std::string_view name) {
  std::string pattern;
  for (NameTokenReader reader(name, false); reader.has_token();)
    pattern += static_cast<char>(reader.read_token().character);
  return pattern;
}

// Each site may count its other names, such as batch7, at its own pace.
bool has_year(std::string_view name) {
  for (NameTokenReader reader(name, false); reader.has_token();) {
    if (is_compact_date(reader.read_token().integer)) return true;
  }
  return false;
}

// For a job without bounds, the days of sites that use the same names. Other sites may have names of their own.
class SharedNames {
 public:
  explicit SharedNames(const NameTable& table) : table_(table) {
    std::map<std::string, std::uint32_t> pattern_ids;
    for (const NameTable::Name& name : table.names) {
      patterns_.push_back(pattern_ids.try_emplace(get_name_pattern(name.text), pattern_ids.size()).first->second);
    }
    site_counts_.resize(pattern_ids.size());
    for (const Site& site : table.sites) {
      for (const std::uint32_t pattern : count_names(site) | std::views::keys) ++site_counts_[pattern];
    }
    current_names_.resize(pattern_ids.size());
    for (const Site& site : table.sites) {
      const auto counts = count_names(site);
      for (const std::uint32_t name : site.current_names) {
        // No site lacks a name that all have had.
        if (table.names[name].used_site_count == site_counts_[patterns_[name]]) continue;
        if (counts.at(patterns_[name]).common_count > 0 && has_year(table.names[name].text))
          current_names_[patterns_[name]].try_emplace(name, site.state);
      }
    }
  }

  // Returns such a partition that the site has never had, and a site that has it.
  [[nodiscard]] std::optional<std::pair<std::string_view, const SiteState*>> find_missing_name(const Site& site) const {
    for (const auto& [pattern, counts] : count_names(site)) {
      if (2 * counts.common_count < counts.name_count) continue;
      for (const auto& [name, owner] : current_names_[pattern]) {
        if (std::ranges::binary_search(site.used_names, name)) continue;
        const std::string_view text = table_.names[name].text;
        if (name > counts.first_name || !is_new_site(*site.state, *owner, text)) return std::pair(text, owner);
      }
    }
    return std::nullopt;
  }

 private:
  // Of the names of one pattern that a site has had. Common ones are those that most sites of the pattern have had.
  struct NameCounts {
    std::uint32_t first_name = 0;
    std::size_t name_count = 0;
    std::size_t common_count = 0;
  };

  [[nodiscard]] std::map<std::uint32_t, NameCounts> count_names(const Site& site) const {
    std::map<std::uint32_t, NameCounts> patterns;
    for (const std::uint32_t name : site.used_names) {
      NameCounts& counts = patterns.try_emplace(patterns_[name], name).first->second;
      ++counts.name_count;
      if (2 * table_.names[name].used_site_count > site_counts_[patterns_[name]]) ++counts.common_count;
    }
    return patterns;
  }

  // Whether `owner` had the partition before `site` had any.
  static bool is_new_site(const SiteState& site, const SiteState& owner, std::string_view name) {
    const auto entry = owner.names.find(name);
    const auto first_commit =
        std::ranges::upper_bound(site.version_commits, site.deletion_version, {}, &VersionCommit::version);
    return entry == owner.names.end() || entry->second.partitions.empty() ||
           get_first_ingest_index(owner, entry->second) < first_commit->index;
  }

  const NameTable& table_;
  // The pattern of each name. The other two have one element per pattern.
  std::vector<std::uint32_t> patterns_;
  std::vector<std::size_t> site_counts_;
  std::vector<std::map<std::uint32_t, const SiteState*>> current_names_;
};

// Applies the rules to one job. Takes time near-linear in the number of the sites' names.
class LatenessRules {
 public:
  LatenessRules(const DatasetCatalog& catalog, const proto::JobSpecification& specification,
                const ClusteredRows& source)
      : catalog_(catalog), parameters_(specification.parameters()) {
    for (const proto::Region& region : specification.regions()) job_sites_.append_range(region.sites());
    // The sites of `source` also show which partitions the job must wait for.
    std::set<std::string_view> site_names(std::from_range, job_sites_);
    site_names.insert_range(source.sites);
    std::vector<const SiteState*> states;
    for (const std::string_view name : site_names) {
      const SiteState* site = find_site(catalog, name);
      if (site != nullptr && !site->is_retired) states.push_back(site);
    }
    std::vector<std::string_view> extra_names(std::from_range, source.partition_names);
    if (!get_last().empty()) extra_names.emplace_back(get_last());
    table_ = make_name_table(states, extra_names);
    const std::set<std::string_view> own_names(std::from_range, job_sites_);
    for (const Site& site : table_.sites) {
      if (own_names.contains(site.state->name)) own_sites_.emplace(site.state->name, &site);
    }
    for (const NameTable::Name& name : table_.names)
      is_in_range_.push_back(is_partition_in_range(name.text, get_first(), get_last()));
    mark_skipped_names();
    list_required_names();
  }

  [[nodiscard]] LateSites find_late_sites() const {
    if (LateSites late = find_dropped_partitions(); late.is_range_expired) return late;
    std::optional<SharedNames> shared_names;
    if (!has_bounds() && !parameters_.allow_empty_sites()) shared_names.emplace(table_);
    LateSites late;
    for (const std::string_view name : job_sites_) {
      const std::string reason = describe_lateness(name, shared_names);
      if (!reason.empty()) late.nodes.push_back(make_blocking_node(std::string(name), reason));
    }
    if (late.nodes.empty()) late = find_dropped_partitions();
    if (late.nodes.empty()) late = find_gap();
    return late;
  }

 private:
  [[nodiscard]] const std::string& get_first() const { return parameters_.first_partition(); }
  [[nodiscard]] const std::string& get_last() const { return parameters_.last_partition(); }
  [[nodiscard]] bool has_bounds() const { return !get_first().empty() || !get_last().empty(); }
  [[nodiscard]] bool is_waived(const SiteState& site) const {
    return parameters_.allow_empty_sites() && has_no_partitions(site);
  }

  // Marks each name that a site has never had, although it has had an earlier one. The job does not wait for a site
  // that is not its own, so that one may only be late unless it has a later name too.
  void mark_skipped_names() {
    std::vector<int> changes(table_.names.size() + 1);
    for (const Site& site : table_.sites) {
      const std::size_t end = own_sites_.contains(site.state->name) ? table_.names.size()
                              : site.current_names.empty()          ? 0
                                                                    : site.current_names.back();
      for (std::size_t index = 0; index < site.used_names.size() && site.used_names[index] < end; ++index) {
        ++changes[site.used_names[index] + 1];
        --changes[index + 1 < site.used_names.size() ? site.used_names[index + 1] : end];
      }
    }
    int site_count = 0;
    for (const int change : changes) is_skipped_.push_back((site_count += change) > 0);
  }

  // Every site must have these: with bounds, those that any site has. Without them, it takes more than half of the
  // sites that have named partitions.
  void list_required_names() {
    if (!has_bounds() && parameters_.allow_empty_sites()) return;
    const auto named_site_count = static_cast<std::size_t>(
        std::ranges::count_if(table_.sites, [](const Site& site) { return !site.current_names.empty(); }));
    for (const auto& [index, name] : std::views::enumerate(table_.names)) {
      const bool is_required =
          has_bounds() ? name.current_site_count > 0 || name.is_extra : 2 * name.current_site_count > named_site_count;
      if (is_required && is_in_range_[index]) required_names_.push_back(static_cast<std::uint32_t>(index));
    }
  }

  // Returns why the job must wait for the site, or the empty string.
  [[nodiscard]] std::string describe_lateness(std::string_view site_name,
                                              const std::optional<SharedNames>& shared_names) const {
    const SiteState* state = find_site(catalog_, site_name);
    if (state == nullptr) {
      if (parameters_.allow_empty_sites()) return {};
      return fmt::format("has no version of dataset={}; ingest there, or use --allow-empty-sites",
                         parameters_.dataset());
    }
    if (state->is_retired) return {};
    // The one partition of an unlisted version stands for several, so no bound can be applied to it.
    if (const PartitionState* first = state->partitions.empty() ? nullptr : &state->partitions.front();
        first != nullptr && first->is_current() && first->description.digest() == state->unlisted_version.digest()) {
      return "has not listed its partitions since the upgrade; start it on its disk, or ingest all its rows with "
             "--replace";
    }
    const Site& site = *own_sites_.at(site_name);
    if (is_waived(*state) || (!has_bounds() && site.current_names.empty())) return {};
    const NameIndexes& names = has_bounds() ? site.current_names : site.used_names;
    NameIndexes present;
    std::ranges::copy_if(names, std::back_inserter(present),
                         [&](std::uint32_t name) { return std::ranges::binary_search(required_names_, name); });
    constexpr std::string_view kRemedy = "ingest it there, or use --allow-empty-sites";
    if (const std::size_t count = required_names_.size() - present.size(); count > 0) {
      return fmt::format("lacks partition={}{}{}",
                         table_.names[*std::ranges::mismatch(required_names_, present).in1].text,
                         count > 1 ? fmt::format(" and {} more", count - 1) : "",
                         has_bounds() ? "" : fmt::format(", which most sites have; {}", kRemedy));
    }
    const auto missing = shared_names ? shared_names->find_missing_name(site) : std::nullopt;
    if (!missing) return {};
    return fmt::format("lacks partition={}, which site={} has; {}", missing->first, missing->second->name, kRemedy);
  }

  // Returns the sites that have dropped a named partition of the job's range, if it has a first_partition. A name that
  // a site skipped was ingested by mistake, and counts only if it is that bound.
  [[nodiscard]] LateSites find_dropped_partitions() const {
    LateSites late;
    if (get_first().empty()) return late;
    const auto first_current =
        std::ranges::find_if(table_.names, [](const auto& name) { return name.current_site_count > 0; });
    const std::string first_key = make_partition_sort_key(get_first());
    for (const auto& [site_name, site] : own_sites_) {
      const auto dropped = std::ranges::find_if(site->used_names, [&](std::uint32_t name) {
        return is_in_range_[name] && !std::ranges::binary_search(site->current_names, name) &&
               (!is_skipped_[name] || make_partition_sort_key(table_.names[name].text) == first_key);
      });
      if (dropped == site->used_names.end() || is_waived(*site->state)) continue;
      late.is_range_expired |= table_.names.begin() + *dropped < first_current;
      late.nodes.push_back(make_blocking_node(
          std::string(site_name),
          fmt::format("lacks partition={}, which was dropped; ingest it again, even if empty, or choose another range",
                      table_.names[*dropped].text)));
    }
    return late;
  }

  // Returns all sites if the job's range has a day that none of them has.
  [[nodiscard]] LateSites find_gap() const {
    if (!has_bounds() || parameters_.allow_empty_sites() || required_names_.empty()) return {};
    std::vector<std::string_view> names;
    for (const auto& [index, name] : std::views::enumerate(table_.names)) {
      if (name.current_site_count > 0 || (!is_skipped_[index] && 2 * name.used_site_count > table_.sites.size()))
        names.push_back(name.text);
    }
    const auto name = find_skipped_name(
        names, get_first().empty() ? table_.names[required_names_.front()].text : get_first(), get_last());
    if (!name) return {};
    LateSites late;
    const std::string reason = fmt::format(
        "lacks partition={}, which no site has; ingest it, even if empty, or use --allow-empty-sites", *name);
    for (const std::string_view site : own_sites_ | std::views::keys)
      late.nodes.push_back(make_blocking_node(std::string(site), reason));
    return late;
  }

  const DatasetCatalog& catalog_;
  const proto::JobParameters& parameters_;
  std::vector<std::string_view> job_sites_;
  NameTable table_;
  // Those of job_sites_ that the table has.
  std::map<std::string_view, const Site*> own_sites_;
  // Both are indexed like the table's names.
  std::vector<bool> is_in_range_;
  std::vector<bool> is_skipped_;
  NameIndexes required_names_;
};

}  // namespace

proto::BlockingNode make_blocking_node(const std::string& name, const std::string& reason) {
  proto::BlockingNode node;
  node.set_node(name);
  node.set_reason(reason);
  return node;
}

LateSites find_late_sites(const DatasetCatalog& catalog, const proto::JobSpecification& specification,
                          const ClusteredRows& source) {
  return LatenessRules(catalog, specification, source).find_late_sites();
}

}  // namespace coreset
