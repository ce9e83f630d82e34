#include "catalog/copies/copy_planner.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "base/hash.h"

namespace coreset {
namespace {

// One order is one commit, and a failure repeats all of it.
constexpr int kMaxOrderObjectCount = 256;
constexpr std::uint64_t kMaxOrderSizeBytes = std::uint64_t{1} << 30;

class SitePlanner {
 public:
  SitePlanner(const SiteState& site, std::uint32_t copy_count, const CopyNodes& nodes, const CopyHistory& history,
              const std::set<std::string>& moved_holders)
      : site_(site),
        copy_count_(copy_count),
        nodes_(nodes),
        history_(history),
        moved_holders_(moved_holders),
        partitions_(list_retained_partitions(site)) {}

  [[nodiscard]] CopyPlan make_plan() const {
    if (partitions_.empty()) return {.surplus_holders = list_surplus_holders({})};
    const std::vector<std::string> candidates = rank_holders();
    std::vector<std::string> holders = choose_holders(candidates);
    CopyPlan plan;
    for (const std::string& holder : holders) {
      // A replica whose directory is empty or unmounted is refilled without an assignment too.
      if (!std::ranges::contains(candidates, holder) && !site_.is_manual_replica(holder))
        plan.new_holders.push_back(holder);
    }
    if (!plan.new_holders.empty()) return plan;
    std::ranges::stable_sort(holders, {}, [&](const std::string& holder) { return count_lacking_partitions(holder); });
    plan.is_urgent = std::ranges::none_of(
        candidates, [&](const auto& name) { return is_up(nodes_, name) && count_lacking_partitions(name) == 0; });
    for (const std::string& holder : holders) add_transfer(holder, plan);
    // Ingests arrive only at the site's own node, so it is refilled even if it has been replaced.
    if (!std::ranges::contains(holders, site_.name)) add_transfer(site_.name, plan);
    std::vector<std::string> surplus_holders = list_surplus_holders(holders);
    if (!plan.orders.empty() || surplus_holders.empty() || !can_evict(surplus_holders, holders)) return plan;
    for (const std::string& holder : holders) add_verification(holder, plan);
    if (plan.orders.empty()) plan.surplus_holders = std::move(surplus_holders);
    return plan;
  }

 private:
  [[nodiscard]] bool can_hold(const std::string& name) const {
    const auto node = nodes_.find(name);
    return node != nodes_.end() && node->second.state != NodeState::kDead && !history_.failed_holders.contains(name);
  }

  [[nodiscard]] std::ptrdiff_t count_lacking_partitions(const std::string& holder) const {
    return std::ranges::count_if(partitions_, [&](const PartitionState* partition) {
      return partition->is_current() && find_undamaged_copy(*partition, holder) == nullptr;
    });
  }

  // Returns the nodes that hold the site or are meant to: its own, then the replicas that an operator has ingested,
  // then the assigned ones; within each kind, the fullest first.
  [[nodiscard]] std::vector<std::string> rank_holders() const {
    std::vector<std::tuple<bool, std::ptrdiff_t, std::string>> ranks;
    for (const auto& [name, holder] : site_.holders) {
      if (name == site_.name || !can_hold(name)) continue;
      const auto held_count = std::ranges::count_if(partitions_, [&](const PartitionState* partition) {
        return find_undamaged_copy(*partition, name) != nullptr;
      });
      // A replica with only damaged copies is repaired without an assignment, which would make it evictable.
      if (holder.is_assigned || site_.has_live_copy(name)) ranks.emplace_back(holder.is_assigned, -held_count, name);
    }
    std::ranges::sort(ranks);
    std::vector<std::string> holders;
    if (can_hold(site_.name)) holders.push_back(site_.name);
    holders.append_range(ranks | std::views::elements<2>);
    return holders;
  }

  // The hash spreads the copies of one failure domain over many nodes, which then repair it in parallel.
  [[nodiscard]] std::vector<std::string> rank_other_nodes() const {
    std::vector<std::tuple<std::size_t, std::uint64_t, std::string>> ranks;
    const std::uint64_t seed = compute_checksum(site_.name, compute_checksum(site_.dataset));
    for (const auto& [name, node] : nodes_) {
      if (node.state == NodeState::kUp && can_hold(name))
        ranks.emplace_back(node.assigned_site_count, compute_checksum(name, seed), name);
    }
    std::ranges::sort(ranks);
    return {std::from_range, ranks | std::views::elements<2>};
  }

  // Two holders share a failure domain only if the region has no other.
  [[nodiscard]] std::vector<std::string> choose_holders(const std::vector<std::string>& candidates) const {
    std::vector<std::string> holders;
    std::set<std::string_view> domains;
    const auto add_holders = [&](const std::vector<std::string>& names, bool needs_new_domain) {
      for (const std::string& name : names) {
        if (holders.size() == copy_count_ || std::ranges::contains(holders, name)) continue;
        const std::string& domain = nodes_.at(name).failure_domain;
        if (domain.empty() || domains.insert(domain).second || !needs_new_domain) holders.push_back(name);
      }
    };
    add_holders(candidates, true);
    if (holders.size() == copy_count_) return holders;
    const std::vector<std::string> others = rank_other_nodes();
    add_holders(others, true);
    add_holders(candidates, false);
    add_holders(others, false);
    return holders;
  }

  // An unreachable holder keeps its copies, which may yet be the last ones.
  [[nodiscard]] std::vector<std::string> list_surplus_holders(const std::vector<std::string>& holders) const {
    std::vector<std::string> surplus;
    for (const auto& [name, holder] : site_.holders) {
      if (holder.is_assigned && (is_up(nodes_, name) || moved_holders_.contains(name)) &&
          !std::ranges::contains(holders, name))
        surplus.push_back(name);
    }
    return surplus;
  }

  [[nodiscard]] bool can_evict(const std::vector<std::string>& surplus, const std::vector<std::string>& holders) const {
    if (holders.size() < copy_count_ || !std::ranges::all_of(holders, std::bind_front(is_up, std::cref(nodes_))))
      return false;
    return std::ranges::all_of(partitions_, [&](const PartitionState* partition) {
      return std::ranges::all_of(
                 holders,
                 [&](const auto& name) { return find_counted_copy(site_, *partition, name, nodes_) != nullptr; }) ||
             std::ranges::none_of(surplus,
                                  [&](const auto& name) { return partition->find_present_copy(name) != nullptr; });
    });
  }

  // Returns null if no other node that answers has an undamaged copy.
  [[nodiscard]] const PartitionCopy* choose_source(const PartitionState& partition, const std::string& target) const {
    const auto get_rank = [&](const PartitionCopy* copy) {
      const auto count = history_.failure_counts.find(copy->holder);
      return std::pair(count == history_.failure_counts.end() ? 0 : count->second, !is_up(nodes_, copy->holder));
    };
    const PartitionCopy* source = nullptr;
    for (const std::string& name : site_.holders | std::views::keys) {
      const bool is_answering = is_up(nodes_, name) || (nodes_.contains(name) && !nodes_.at(name).store_error.empty());
      const PartitionCopy* copy = name != target && is_answering ? find_undamaged_copy(partition, name) : nullptr;
      if (copy != nullptr && (source == nullptr || get_rank(copy) < get_rank(source))) source = copy;
    }
    return source;
  }

  // Orders the objects that `select_object` returns, as far as the holder of the first one has them.
  void add_order(const std::string& target, const auto& select_object, CopyPlan& plan) const {
    proto::CopyOrder order;
    std::uint64_t size_bytes = 0;
    for (const PartitionState* partition : partitions_) {
      const PartitionCopy* copy = select_object(*partition);
      if (copy == nullptr || (!order.objects().empty() && copy->holder != order.source())) continue;
      order.set_source(copy->holder);
      proto::ObjectCopy& object = *order.add_objects();
      object.set_partition_number(partition->get_number());
      object.set_source_object_id(copy->object_id);
      size_bytes += partition->description.row_count() * site_.schema.dimension() * sizeof(float);
      if (size_bytes >= kMaxOrderSizeBytes || order.objects_size() == kMaxOrderObjectCount) break;
    }
    if (order.objects().empty()) return;
    order.set_dataset(site_.dataset);
    order.set_site(site_.name);
    order.set_target(target);
    plan.orders.push_back(std::move(order));
  }

  void add_transfer(const std::string& target, CopyPlan& plan) const {
    if (!is_up(nodes_, target)) return;
    const auto select_object = [&](const PartitionState& partition) {
      return find_counted_copy(site_, partition, target, nodes_) == nullptr ? choose_source(partition, target)
                                                                            : nullptr;
    };
    add_order(target, select_object, plan);
  }

  // The catalog may not know yet that a disk is empty or damaged.
  void add_verification(const std::string& holder, CopyPlan& plan) const {
    const auto select_object = [&](const PartitionState& partition) {
      const PartitionCopy* copy = find_counted_copy(site_, partition, holder, nodes_);
      return copy != nullptr && !history_.verified_objects.contains({holder, copy->object_id}) ? copy : nullptr;
    };
    add_order({}, select_object, plan);
  }

  const SiteState& site_;
  std::uint32_t copy_count_;
  const CopyNodes& nodes_;
  const CopyHistory& history_;
  const std::set<std::string>& moved_holders_;
  // In the order of their transfers. The next job needs only the current ones.
  std::vector<const PartitionState*> partitions_;
};

}  // namespace

CopyPlan plan_site_copies(const SiteState& site, std::uint32_t copy_count, const CopyNodes& nodes,
                          const CopyHistory& history, const std::set<std::string>& moved_holders) {
  return copy_count == 0 ? CopyPlan() : SitePlanner(site, copy_count, nodes, history, moved_holders).make_plan();
}

}  // namespace coreset
