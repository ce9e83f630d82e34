#include <gmock/gmock.h>

#include "simulation/log/leader_script.h"

namespace coreset {
namespace {

constexpr std::size_t kAttachmentSizeBytes = 100'000;

proto::AttachmentId commit_attachment(ReplicatedLog& log) {
  proto::AttachmentId attachment;
  attachment.set_index(log.append_entry({"owner", {intern_bytes(std::string(kAttachmentSizeBytes, 'x'))}}).index());
  log.wait_for_commit(attachment.index());
  return attachment;
}

void commit_removal(ReplicatedLog& log, const proto::AttachmentId& attachment) {
  log.wait_for_commit(log.append_entry({.bytes = "removal", .removed_attachments = {attachment}}).index());
}

// Returns those that have the attachment after the next heartbeats.
std::vector<std::string> list_uncompacted_nodes(LogWorld& world) {
  world.get_scheduler().sleep_for(2 * kSimulatedHeartbeatInterval);
  std::vector<std::string> nodes{"s0", "r0", "r1", "r2"};
  std::erase_if(
      nodes, [&](const auto& node) { return world.get_node(node).disk.chain.get_size_bytes() < kAttachmentSizeBytes; });
  return nodes;
}

TEST(CompactionTest, EveryMemberRemovesAnAttachmentAndARefillOmitsIt) {
  run_leader(3, [](LogWorld& world, LogWorld::Leader& leader) {
    const proto::AttachmentId attachment = commit_attachment(*leader.log);
    const proto::LogPosition watermark = leader.log->get_committed_position();
    EXPECT_THAT(list_uncompacted_nodes(world), testing::SizeIs(4));
    const ReplicaState backup = world.get_node("r0").disk;

    commit_removal(*leader.log, attachment);

    EXPECT_THAT(list_uncompacted_nodes(world), testing::IsEmpty());
    EXPECT_LT(leader.log->get_status().size_bytes, kAttachmentSizeBytes);
    EXPECT_TRUE(leader.log->has_position(watermark));
    world.replace_disk("r0", backup);
    EXPECT_THAT(list_uncompacted_nodes(world), testing::IsEmpty());
    world.erase_disk("r1");
    world.get_node("r1").max_request_bytes = 0;
    EXPECT_THAT(list_uncompacted_nodes(world), testing::IsEmpty());
    EXPECT_TRUE(world.get_node("r1").disk.chain.has_position(leader.log->get_committed_position()));
    EXPECT_LT(world.get_node("r1").max_request_bytes, kAttachmentSizeBytes);
  });
}

TEST(CompactionTest, MemberThatCannotCompactStaysCurrentAndTriesAgain) {
  run_leader(3, [](LogWorld& world, LogWorld::Leader& leader) {
    const proto::AttachmentId attachment = commit_attachment(*leader.log);
    world.get_scheduler().sleep_for(Milliseconds(1000));
    commit_removal(*leader.log, attachment);
    // It has the entry then, and learns of its commit from the next heartbeat.
    world.get_scheduler().sleep_for(Milliseconds(1000));
    world.get_node("r0").is_full = true;

    EXPECT_THAT(list_uncompacted_nodes(world), testing::ElementsAre("r0"));
    EXPECT_TRUE(leader.log->probe_members(kRoundTimeout).is_repaired);

    world.get_node("r0").is_full = false;
    world.get_scheduler().sleep_for(std::chrono::minutes(10));
    EXPECT_THAT(list_uncompacted_nodes(world), testing::IsEmpty());
  });
}

}  // namespace
}  // namespace coreset
