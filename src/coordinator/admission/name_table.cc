#include "coordinator/admission/name_table.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>
#include <string>
#include <tuple>

#include "catalog/state/partition_contents.h"

namespace coreset {
namespace {

bool was_used(const SiteState& site, const NameState& name) {
  return !name.partitions.empty() &&
         (site.deletion_version == 0 ||
          site.get_partition(name.partitions.back()).description.added_version() > site.deletion_version);
}

}  // namespace

NameTable make_name_table(std::span<const SiteState* const> sites, std::span<const std::string_view> extra_names) {
  NameTable table;
  boost::unordered_flat_map<std::string_view, std::uint32_t> text_ids;
  const auto add_text = [&](std::string_view text) {
    return text_ids.try_emplace(text, text_ids.size()).first->second;
  };
  for (const SiteState* state : sites) {
    NameTable::Site& site = table.sites.emplace_back(state);
    for (const auto& [text, name] : state->names) {
      if (!has_ordered_name(text) || (name.current == 0 && !was_used(*state, name))) continue;
      site.used_names.push_back(add_text(text));
      if (name.current != 0) site.current_names.push_back(site.used_names.back());
    }
  }
  const auto ordered_extra_names = [&] { return extra_names | std::views::filter(has_ordered_name); };
  for (const std::string_view text : ordered_extra_names()) add_text(text);

  std::vector<std::tuple<std::string, std::string_view, std::uint32_t>> texts;
  texts.reserve(text_ids.size());
  for (const auto& [text, id] : text_ids) texts.emplace_back(make_partition_sort_key(text), text, id);
  std::ranges::sort(texts);
  std::vector<std::uint32_t> indexes(texts.size());
  const std::string* previous_key = nullptr;
  for (const auto& [key, text, id] : texts) {
    if (previous_key == nullptr || key != *previous_key) table.names.push_back({text});
    previous_key = &key;
    indexes[id] = static_cast<std::uint32_t>(table.names.size() - 1);
  }

  for (const std::string_view text : ordered_extra_names()) table.names[indexes[text_ids.at(text)]].is_extra = true;
  const auto index_names = [&](std::vector<std::uint32_t>& names, std::size_t NameTable::Name::* site_count) {
    for (std::uint32_t& name : names) name = indexes[name];
    if (!std::ranges::is_sorted(names)) std::ranges::sort(names);
    names.erase(std::ranges::unique(names).begin(), names.end());
    for (const std::uint32_t name : names) ++(table.names[name].*site_count);
  };
  for (NameTable::Site& site : table.sites) {
    index_names(site.current_names, &NameTable::Name::current_site_count);
    index_names(site.used_names, &NameTable::Name::used_site_count);
  }
  return table;
}

}  // namespace coreset
