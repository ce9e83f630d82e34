#include "catalog/copies/copy_planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/state/catalog_state.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Site "a" with one partition on its own node, in a region with the racks {a, b} and {c, d}.
class CopyPlannerTest : public testing::Test {
 protected:
  CopyPlannerTest() {
    proto::SiteChange& change = add_change("a");
    proto::CatalogPartition& partition = *change.add_added_partitions();
    partition.set_number(1);
    partition.set_name("day");
    add_copy("a");
    nodes_.at("d").assigned_site_count = 1;
  }

  proto::SiteChange& add_change(const std::string& holder) {
    proto::SiteChange& change = *entry_.add_site_changes();
    change.set_site("a");
    change.mutable_holder()->set_name(holder);
    return change;
  }
  // The object's ID is the holder's first character.
  void add_copy(const std::string& holder) {
    proto::ObjectBinding& binding = *add_change(holder).add_objects();
    binding.set_object_id(holder.front());
    binding.set_partition_number(1);
  }
  void assign_holder(const std::string& holder) { add_change(holder).mutable_holder()->set_is_assigned(true); }
  const SiteState& get_site() {
    state_.apply_entry(state_.get_index() + 1, std::exchange(entry_, {}));
    return *state_.find_site("", "a");
  }
  CopyPlan make_plan(std::uint32_t copy_count = 2) {
    return plan_site_copies(get_site(), copy_count, nodes_, history_);
  }
  // Each as "SOURCE>TARGET".
  std::vector<std::string> list_orders() {
    std::vector<std::string> orders;
    for (const proto::CopyOrder& order : make_plan().orders) orders.push_back(order.source() + ">" + order.target());
    return orders;
  }
  std::size_t count_missing() { return count_missing_copies(get_site(), get_site().partitions.front(), 2, nodes_); }

  CatalogState state_;
  proto::CatalogEntry entry_;
  CopyNodes nodes_{{"a", {"first"}}, {"b", {"first"}}, {"c", {"second"}}, {"d", {"second"}}};
  CopyHistory history_;
};

TEST_F(CopyPlannerTest, PrefersAnotherFailureDomainAndThenTheLeastLoadedNode) {
  EXPECT_THAT(make_plan().new_holders, ElementsAre("c"));
  EXPECT_THAT(make_plan(3).new_holders, ElementsAre("c", "b"));
  EXPECT_THAT(make_plan(8).new_holders, ElementsAre("c", "b", "d"));
  EXPECT_THAT(make_plan(0).new_holders, IsEmpty());
}

TEST_F(CopyPlannerTest, ReplacesAHolderOnlyOnceItIsDeadOrKeepsFailing) {
  assign_holder("c");
  EXPECT_THAT(list_orders(), ElementsAre("a>c"));
  history_.failed_holders = {"c"};
  EXPECT_THAT(make_plan().new_holders, ElementsAre("d"));
  history_ = {};
  add_copy("c");
  EXPECT_EQ(count_missing(), 0);
  nodes_.at("c").state = NodeState::kDown;
  EXPECT_EQ(count_missing(), 1);
  EXPECT_THAT(make_plan().new_holders, IsEmpty());
  nodes_.at("c").state = NodeState::kDead;
  EXPECT_THAT(make_plan().new_holders, ElementsAre("d"));
}

TEST_F(CopyPlannerTest, FirstCompletesTheHolderThatLacksTheLeast) {
  assign_holder("c");
  add_copy("c");
  EXPECT_FALSE(make_plan().is_urgent);
  // The site's disk is emptied, and then gets a third partition.
  add_change("a").mutable_holder()->add_missing_objects('a');
  for (const auto& [number, holder] : {std::pair(2, "c"), {3, "a"}}) {
    proto::SiteChange& change = add_change(holder);
    change.add_added_partitions()->set_number(number);
    change.mutable_added_partitions(0)->set_name(std::to_string(number));
    change.add_objects()->set_object_id(number);
    change.mutable_objects(0)->set_partition_number(number);
  }
  EXPECT_THAT(list_orders(), ElementsAre("a>c", "c>a"));
  EXPECT_TRUE(make_plan().is_urgent);
}

TEST_F(CopyPlannerTest, CountsAndNeverEvictsAReplicaThatAnOperatorIngested) {
  add_copy("d");
  EXPECT_THAT(make_plan().new_holders, IsEmpty());
  history_.verified_objects = {{"a", 'a'}};
  EXPECT_THAT(make_plan(1).surplus_holders, IsEmpty());
}

TEST_F(CopyPlannerTest, RefillsAnOperatorsEmptiedReplicaWithoutAssigningIt) {
  add_copy("c");
  add_change("c").mutable_holder()->add_missing_objects('c');
  EXPECT_THAT(make_plan().new_holders, IsEmpty());
  EXPECT_THAT(list_orders(), ElementsAre("a>c"));
}

TEST_F(CopyPlannerTest, EvictsOnlyAfterTheRemainingCopiesAreVerified) {
  for (const char* holder : {"c", "d"}) {
    assign_holder(holder);
    add_copy(holder);
  }
  EXPECT_THAT(list_orders(), ElementsAre("a>", "c>"));
  EXPECT_THAT(make_plan().surplus_holders, IsEmpty());
  history_.verified_objects = {{"a", 'a'}, {"c", 'c'}};
  EXPECT_THAT(make_plan().surplus_holders, ElementsAre("d"));
  add_change("a").mutable_holder()->add_damaged_objects('a');
  history_.failure_counts = {{"c", 1}};
  EXPECT_THAT(list_orders(), ElementsAre("d>a"));
  EXPECT_THAT(make_plan().surplus_holders, IsEmpty());
}

TEST_F(CopyPlannerTest, ANodeThatDoesNotConfirmItsDiskIsOnlyASource) {
  assign_holder("c");
  nodes_.at("a") = {.failure_domain = "first", .state = NodeState::kDown, .store_error = "not synchronized"};
  EXPECT_EQ(count_missing(), 2);
  EXPECT_THAT(list_orders(), ElementsAre("a>c"));
  add_copy("c");
  assign_holder("d");
  add_copy("d");
  history_.verified_objects = {{"a", 'a'}, {"c", 'c'}};
  EXPECT_THAT(make_plan().surplus_holders, IsEmpty());
}

TEST_F(CopyPlannerTest, EvictsAHolderInAnotherRegionOnlyAfterItsReplacementIsVerified) {
  const auto list_surplus = [&] { return plan_site_copies(get_site(), 2, nodes_, history_, {"m"}).surplus_holders; };
  assign_holder("m");
  add_copy("m");
  EXPECT_EQ(count_missing(), 1);
  assign_holder("c");
  EXPECT_THAT(list_surplus(), IsEmpty());
  add_copy("c");
  EXPECT_THAT(list_surplus(), IsEmpty());
  history_.verified_objects = {{"a", 'a'}, {"c", 'c'}};
  EXPECT_THAT(list_surplus(), ElementsAre("m"));
  // It is down, or not configured.
  EXPECT_THAT(make_plan().surplus_holders, IsEmpty());
}

TEST_F(CopyPlannerTest, ObjectsOfOnePathCountOnceUnlessOneIsKnownNotToBeRegistered) {
  entry_.mutable_site_changes(0)->mutable_added_partitions(0)->add_files()->set_path_checksum(7);
  // Job store version 7 did not record is_registered.
  add_copy("c");
  EXPECT_EQ(count_missing(), 1);
  EXPECT_THAT(list_orders(), ElementsAre("a>c"));
  add_copy("d");
  entry_.mutable_site_changes()->rbegin()->mutable_objects(0)->set_is_registered(false);
  EXPECT_EQ(count_missing(), 0);
}

}  // namespace
}  // namespace coreset
