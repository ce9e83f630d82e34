#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/message.h"
#include "base/message_mutation.h"
#include "job_store/testing/error_matchers.h"
#include "rpc/job_log.h"
#include "simulation/scenario.h"

namespace coreset {
namespace {

template <typename Parsed>
void mutate_message(std::string& bytes, RandomStream& random) {
  auto message = parse_message<Parsed>(bytes);
  mutate_field(message, random);
  bytes = message.SerializeAsString();
}

// TLS protects messages in transit, so only a faulty node sends a damaged one. Damage that leaves a message valid
// cannot be detected; any other must end the job with an error, and no node may crash, hang or be left unusable.
TEST(MalformedMessageTest, JobWithOneDamagedMessageEndsAndLeavesTheClusterUsable) {
  const std::vector<std::string> operations{"pin",    "measure", "seed",  "count", "coded_rows",
                                            "sample", "anchors", "parts", "refine"};
  run_cluster(make_workload(2), [&](Scheduler& scheduler, SimulatedCluster& cluster) {
    const std::string expected_digest = run_job(scheduler, cluster).result().digest();
    std::size_t rejected_count = 0;
    for (std::uint64_t seed = 0; seed < 96; ++seed) {
      RandomStream random{seed};
      bool is_damaged = false;
      cluster.get_network().set_hooks(
          {.alter_message = [&](const CallRecord& call, bool is_request, std::string& bytes) {
            if (is_damaged || call.operation != operations[seed % operations.size()] || random.draw_index(4) != 0)
              return;
            is_damaged = true;
            if (call.server->role == NodeRole::kRelay) {
              (is_request ? mutate_message<proto::RelayCall> : mutate_message<proto::RelayReply>)(bytes, random);
            } else {
              (is_request ? mutate_message<proto::SiteRequest> : mutate_message<proto::SiteReply>)(bytes, random);
            }
          }});
      const proto::JobRecord job = run_job(scheduler, cluster);
      rejected_count += job.state() == proto::JOB_STATE_DONE ? 0 : 1;
      EXPECT_EQ(job.error_message().empty(), job.state() == proto::JOB_STATE_DONE) << "seed=" << seed;
    }
    cluster.get_network().set_hooks({});

    EXPECT_GT(rejected_count, 0);
    EXPECT_EQ(run_job(scheduler, cluster).result().digest(), expected_digest);
  });
}

TEST(MalformedMessageTest, PinReplyForAnotherSiteEndsOnlyItsJob) {
  run_cluster(make_workload(2), [](Scheduler& scheduler, SimulatedCluster& cluster) {
    cluster.get_network().set_hooks({.alter_message = [](const CallRecord& call, bool is_request, std::string& bytes) {
      if (is_request || call.operation != "pin" || call.server->role == NodeRole::kRelay) return;
      auto reply = parse_message<proto::SiteReply>(bytes);
      if (reply.payload().empty()) return;
      auto version = parse_message<proto::SiteVersion>(reply.payload());
      version.set_site("other");
      reply.set_payload(version.SerializeAsString());
      bytes = reply.SerializeAsString();
    }});
    EXPECT_THAT(run_job(scheduler, cluster).error_message(), testing::HasSubstr(R"(has site="other", expected)"));
    cluster.get_network().set_hooks({});

    EXPECT_EQ(run_job(scheduler, cluster).state(), proto::JOB_STATE_DONE);
  });
}

TEST(MalformedMessageTest, UnparsableOrEmptyRequestIsRefused) {
  run_cluster(make_workload(0), [](Scheduler&, SimulatedCluster& cluster) {
    proto::RelayCall empty_request;  // The epoch has the same field number in a SiteRequest.
    empty_request.set_epoch(1);
    for (const char* node : {"region0/relay0", "region0/site0"}) {
      for (const std::string& request : {std::string(1 << 20, '\xff'), empty_request.SerializeAsString()}) {
        EXPECT_THAT([&] { std::ignore = cluster.get_network().get_server(node).handle_request(request); },
                    throws_error(ErrorCode::kInvalidArgument));
      }
    }
  });
}

TEST(MalformedMessageTest, RelayRefusesOperationsThatItsLogDoesNotSupport) {
  run_cluster(make_workload(0), [](Scheduler& scheduler, SimulatedCluster& cluster) {
    proto::RelayLogEntry setup;
    proto::JobSetup& job = *setup.mutable_setup()->mutable_job();
    job.set_k(2);
    job.set_epsilon(0.1);
    job.set_dimension(4);
    proto::RelayLogEntry seeds;
    seeds.mutable_sampling()->set_seeds("not seeds");
    const auto expect_refusal = [&](std::initializer_list<proto::RelayLogEntry> entries, proto::RelayRequest request,
                                    const std::string& text) {
      JobLog log;
      for (const proto::RelayLogEntry& entry : entries) log.append_entry(entry.SerializeAsString());
      *request.mutable_log() = log.make_suffix(entries.size(), {});
      proto::RelayCall call;
      *call.mutable_prepare()->mutable_request() = request;
      call.set_job_id(std::to_string(scheduler.get_random().draw_bits()));
      ServerProcess& relay = cluster.get_network().get_server("region0/relay0");
      EXPECT_THAT([&] { std::ignore = relay.handle_request(call.SerializeAsString()); },
                  throws_error(ErrorCode::kInvalidArgument, text));
    };

    proto::RelayRequest request;
    request.mutable_sampling()->set_count(true);
    expect_refusal({}, request, "no setup");
    request.mutable_sampling()->mutable_collect();
    proto::RelayLogEntry slices;
    slices.mutable_slices();
    expect_refusal({setup, seeds, slices}, request, "no current entry of kind=rates");
    expect_refusal({setup}, request, "no entry of kind=slices");
    request.mutable_parts()->add_part_numbers(0);
    expect_refusal({setup}, request, "the log has no entry");
    request.mutable_sampling()->mutable_draw()->set_round(1);
    request.mutable_sampling()->mutable_draw()->add_max_draw_counts(1);
    expect_refusal({setup}, request, "site_count=1");
    job.set_k(UINT32_MAX);
    expect_refusal({setup}, request, "k=4294967295");
  });
}

}  // namespace
}  // namespace coreset
