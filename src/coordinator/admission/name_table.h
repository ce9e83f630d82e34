// Which sites have, or have had, which named partitions. Performs no I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "catalog/state/site_state.h"

namespace coreset {

// Appends are numbered at each site, and only some sites have null values, so the table has neither. Names from before
// the dataset's last deletion are omitted too. It refers to the arguments of make_name_table.
struct NameTable {
  // The names of one value, such as 2030-1-4 and 2030-01-04.
  struct Name {
    std::string_view text;
    bool is_extra = false;
    std::size_t current_site_count = 0;
    // Includes the sites that have dropped it.
    std::size_t used_site_count = 0;
  };
  struct Site {
    const SiteState* state = nullptr;
    // Both are ascending indexes of `names`.
    std::vector<std::uint32_t> current_names;
    std::vector<std::uint32_t> used_names;
  };

  // In ascending order of value.
  std::vector<Name> names;
  std::vector<Site> sites;
};

// The table also has `extra_names`, whether or not a site does. Only distinct names are compared by value.
[[nodiscard]] NameTable make_name_table(std::span<const SiteState* const> sites,
                                        std::span<const std::string_view> extra_names);

}  // namespace coreset
