#include "coordinator/relay_client/byte_ledger.h"

#include <gtest/gtest.h>

#include "coordinator/testing/memory_job_context.h"
#include "job_store/testing/error_matchers.h"

namespace coreset {
namespace {

constexpr std::uint64_t kMegabyte = 1'000'000;
// Above what the stored ledger reserves ahead.
constexpr std::uint64_t kSlackBytes = 200'000;
constexpr ByteCount kUnansweredCall{.sent = 100, .request_state = RequestState::kSent};

class ByteLedgerTest : public testing::Test {
 protected:
  ByteLedgerTest() {
    for (const std::string name : {"remote", "local"}) {
      proto::Region& region = *specification_.add_regions();
      region.set_name(name);
      region.add_relays(name);
      region.set_is_local(name == "local");
    }
    restart_ledger();
  }

  void restart_ledger() {
    ledger_.emplace(specification_, context_, get_system_runtime());
    ledger_->set_budget({.total = 100 * kMegabyte, .cross_region = 10 * kMegabyte}, {});
  }

  ByteReservation reserve_site_bytes(std::uint64_t site_bytes) {
    return ledger_->reserve_bytes("remote", {.link_bytes = 1000, .site_bytes = site_bytes}).value();
  }

  // The call carries 100 bytes down and 200 up. `site_bytes` is the session's cumulative count.
  void answer_call(const ByteReservation& reservation, std::uint64_t session_id, std::uint64_t site_bytes,
                   bool has_payload = true) {
    proto::RelayReply reply;
    reply.set_session_id(session_id);
    has_payload ? reply.set_payload("") : reply.mutable_log_gap()->set_log_size(0);
    proto::LinkBytes& link = *reply.mutable_site_traffic()->add_steps();
    link.set_step("sample");
    link.set_upstream_bytes(site_bytes);
    reply.set_committed_site_bytes(site_bytes);
    ledger_->settle_call(reservation, "sample", {.bytes = {100, 200, RequestState::kAnswered}, .reply = &reply});
  }

  void open_session(std::uint64_t session_id) { answer_call(reserve_site_bytes(0), session_id, 0, false); }

  ByteReservation reserve_payload(std::uint64_t payload_bytes) {
    return ledger_->reserve_bytes("remote", {.link_bytes = 1000, .payload_bytes = payload_bytes}).value();
  }

  // `sent_payload_bytes` is the session's cumulative count.
  void receive_payload(const ByteReservation& reservation, std::uint64_t size_bytes, std::uint64_t sent_payload_bytes) {
    proto::RelayReply reply;
    reply.set_session_id(reservation.session_id);
    reply.set_payload(std::string(size_bytes, 'x'));
    reply.set_sent_payload_bytes(sent_payload_bytes);
    ledger_->settle_call(reservation, "coreset",
                         {.bytes = {100, 200 + size_bytes, RequestState::kAnswered}, .reply = &reply});
  }

  void lose_reply(const ByteReservation& reservation, std::uint64_t received_bytes = 0) {
    ledger_->settle_call(reservation, "coreset",
                         {.bytes = {100, received_bytes, RequestState::kSent}, .lost_bytes = 200});
  }

  proto::JobProgress get_progress() {
    proto::JobProgress progress;
    ledger_->fill_progress(progress);
    std::uint64_t link_sum = 0;
    for (const proto::LinkBytes& link : progress.links()) link_sum += link.downstream_bytes() + link.upstream_bytes();
    EXPECT_EQ(link_sum, progress.bytes().total());
    return progress;
  }

  void expect_total_near(std::uint64_t min_total, std::uint64_t slack_bytes = kSlackBytes) {
    EXPECT_GE(get_progress().bytes().total(), min_total);
    EXPECT_LE(get_progress().bytes().total(), min_total + slack_bytes);
  }

  proto::JobSpecification specification_;
  MemoryJobContext context_;
  std::optional<ByteLedger> ledger_;
};

TEST_F(ByteLedgerTest, AnsweredCallsAreCountedExactlyAndSurviveFlushAndRestart) {
  open_session(1);
  answer_call(reserve_site_bytes(5 * kMegabyte), 1, 4 * kMegabyte);
  ledger_->flush();
  restart_ledger();

  EXPECT_EQ(get_progress().bytes().total(), 4 * kMegabyte + 600);
  EXPECT_EQ(get_progress().bytes().cross_region(), 600);
  EXPECT_FALSE(get_progress().bytes_are_upper_bound());
}

TEST_F(ByteLedgerTest, FailedHandshakeMakesTheCountAnUpperBoundButARefusedConnectionDoesNot) {
  ledger_->settle_call(reserve_site_bytes(0), "pin", {});
  EXPECT_FALSE(get_progress().bytes_are_upper_bound());
  ledger_->settle_call(reserve_site_bytes(0), "pin", {.bytes = {.sent = 173}});
  EXPECT_TRUE(get_progress().bytes_are_upper_bound());
}

TEST_F(ByteLedgerTest, RestartedRelayReplacesTheChargeOfItsLostSessionWithItsBound) {
  open_session(1);
  answer_call(reserve_site_bytes(5 * kMegabyte), 1, 4 * kMegabyte);
  lose_reply(reserve_site_bytes(30 * kMegabyte));
  expect_total_near(34 * kMegabyte);

  proto::RelayReply reply;
  reply.set_session_id(2);
  reply.set_former_site_bytes(6 * kMegabyte);
  ledger_->settle_call(reserve_site_bytes(30 * kMegabyte), "sample", {.reply = &reply});

  expect_total_near(6 * kMegabyte);
}

TEST_F(ByteLedgerTest, LostSessionIsChargedInFullIfASiteHasSeenALaterBound) {
  const auto report_witness = [&](std::uint32_t raise_count) {
    proto::RelayReply reply;
    reply.set_session_id(2);
    reply.add_witnessed_marks()->set_session_id(1);
    reply.mutable_witnessed_marks(0)->set_raise_count(raise_count);
    ledger_->settle_call(reserve_site_bytes(0), "sample", {.reply = &reply});
  };
  open_session(1);
  lose_reply(reserve_site_bytes(30 * kMegabyte));
  proto::RelayReply reply;
  reply.set_session_id(2);
  reply.set_former_site_bytes(6 * kMegabyte);
  reply.set_former_raise_count(3);
  ledger_->settle_call(reserve_site_bytes(0), "sample", {.reply = &reply});
  report_witness(3);
  expect_total_near(6 * kMegabyte);

  ledger_->flush();
  restart_ledger();
  report_witness(4);
  report_witness(5);
  expect_total_near(30 * kMegabyte);
}

TEST_F(ByteLedgerTest, ReservationOpenAtCrashStaysCharged) {
  open_session(1);
  std::ignore = ledger_->reserve_bytes("remote", {.link_bytes = 2 * kMegabyte, .site_bytes = 30 * kMegabyte});
  restart_ledger();

  expect_total_near(32 * kMegabyte);
  EXPECT_GE(get_progress().bytes().cross_region(), 2 * kMegabyte);
  EXPECT_TRUE(get_progress().bytes_are_upper_bound());
}

TEST_F(ByteLedgerTest, RepeatedCrashesAndLostCallsChargeOneSiteLimit) {
  open_session(1);
  for (int crash = 0; crash < 10; ++crash) {
    ledger_->settle_call(reserve_site_bytes(40 * kMegabyte), "sample", {.bytes = kUnansweredCall});
    EXPECT_EQ(reserve_site_bytes(40 * kMegabyte).site_byte_limit, 40 * kMegabyte);
    restart_ledger();
  }
  expect_total_near(40 * kMegabyte, 10 * kSlackBytes);

  answer_call(reserve_site_bytes(40 * kMegabyte), 1, 35 * kMegabyte);
  expect_total_near(35 * kMegabyte, 10 * kSlackBytes);
}

TEST_F(ByteLedgerTest, LostSessionIsChargedItsLimit) {
  open_session(1);
  ledger_->settle_call(reserve_site_bytes(20 * kMegabyte), "sample", {.bytes = kUnansweredCall});
  answer_call(reserve_site_bytes(20 * kMegabyte), 2, 0, false);
  answer_call(reserve_site_bytes(20 * kMegabyte), 2, 18 * kMegabyte);

  expect_total_near(38 * kMegabyte);
  EXPECT_TRUE(get_progress().bytes_are_upper_bound());
}

TEST_F(ByteLedgerTest, PayloadsWithoutFaultsAreCountedExactly) {
  open_session(1);
  const ByteReservation first = reserve_payload(kMegabyte);
  const ByteReservation second = reserve_payload(kMegabyte);
  receive_payload(second, kMegabyte, 2 * kMegabyte);
  receive_payload(first, kMegabyte, kMegabyte);
  ledger_->flush();
  restart_ledger();

  EXPECT_EQ(get_progress().bytes().cross_region(), 2 * kMegabyte + 900);
  EXPECT_FALSE(get_progress().bytes_are_upper_bound());
}

TEST_F(ByteLedgerTest, PayloadsThatTheRelayNeverSentAreRefundedAfterCrashesAndLostCalls) {
  open_session(1);
  for (int crash = 0; crash < 10; ++crash) {
    lose_reply(reserve_payload(kMegabyte));
    EXPECT_EQ(reserve_payload(kMegabyte).payload_bytes, kMegabyte);
    restart_ledger();
    EXPECT_GE(get_progress().bytes().total(), 2 * kMegabyte);
    receive_payload(reserve_payload(0), 0, 0);
  }

  expect_total_near(0, 4 * kSlackBytes);
  EXPECT_TRUE(get_progress().bytes_are_upper_bound());
}

TEST_F(ByteLedgerTest, ReplyToCallThatOverlappedTheLostOneRefundsNothing) {
  open_session(1);
  const ByteReservation lost_call = reserve_payload(kMegabyte);
  const ByteReservation concurrent_call = reserve_payload(0);
  lose_reply(lost_call);
  receive_payload(concurrent_call, 0, 0);

  expect_total_near(kMegabyte);
}

TEST_F(ByteLedgerTest, LostPayloadsThatTheRelayReportsStayCharged) {
  open_session(1);
  for (std::uint64_t round = 1; round <= 4; ++round) {
    lose_reply(reserve_payload(kMegabyte / 2), kMegabyte / 8);
    receive_payload(reserve_payload(kMegabyte / 2), kMegabyte / 2, round * kMegabyte);
  }

  expect_total_near(4 * kMegabyte, kSlackBytes / 2);
}

TEST_F(ByteLedgerTest, PayloadOfReplacedSessionIsChargedOnce) {
  open_session(1);
  const ByteReservation late_call = reserve_payload(kMegabyte);
  const ByteReservation lost_call = reserve_payload(kMegabyte);
  open_session(2);
  receive_payload(late_call, kMegabyte / 2, kMegabyte / 2);
  lose_reply(lost_call);
  receive_payload(reserve_payload(0), 0, 0);

  expect_total_near(kMegabyte + kMegabyte / 2);
  EXPECT_TRUE(get_progress().bytes_are_upper_bound());
}

TEST_F(ByteLedgerTest, CallThatWasNeverSentChargesNoSiteBytes) {
  open_session(1);
  ledger_->settle_call(reserve_site_bytes(20 * kMegabyte), "sample", {.bytes = {.sent = 1500}});

  EXPECT_EQ(get_progress().bytes().total(), 1800);
}

TEST_F(ByteLedgerTest, LateReplyOfReplacedSessionIsNotCountedTwice) {
  open_session(1);
  answer_call(reserve_site_bytes(20 * kMegabyte), 1, 20 * kMegabyte);
  const ByteReservation late_call = reserve_site_bytes(0);
  open_session(2);
  answer_call(late_call, 1, 20 * kMegabyte);

  EXPECT_EQ(ledger_->get_session_id("remote"), 2);
  expect_total_near(20 * kMegabyte);
}

TEST_F(ByteLedgerTest, OnlyOneCallToUnknownSessionGetsSiteLimit) {
  const ByteDemand demand{.link_bytes = 1000, .site_bytes = kMegabyte, .may_start_session = true};
  EXPECT_EQ(reserve_site_bytes(kMegabyte).site_byte_limit, 0);
  const ByteReservation first = ledger_->reserve_bytes("remote", demand).value();
  ledger_->settle_call(first, "pin", {.bytes = kUnansweredCall});

  EXPECT_EQ(first.site_byte_limit, kMegabyte);
  EXPECT_EQ(ledger_->reserve_bytes("remote", demand).value().site_byte_limit, 0);
}

TEST_F(ByteLedgerTest, EstimateIsCutToHalfOfTheRemainderButMinimumIsNot) {
  open_session(1);
  EXPECT_NEAR(reserve_site_bytes(500 * kMegabyte).site_byte_limit, 50 * kMegabyte, kSlackBytes);
  EXPECT_EQ(ledger_->reserve_bytes("remote", {.min_site_bytes = 99 * kMegabyte}).value().site_byte_limit,
            99 * kMegabyte);
}

TEST_F(ByteLedgerTest, ChargedBytesStayWithinTheBudgetWhenCrashesExhaustIt) {
  const auto crash_repeatedly = [&] {
    for (std::uint64_t session_id = 1;; ++session_id) {
      open_session(session_id);
      std::ignore = reserve_site_bytes(500 * kMegabyte);
      restart_ledger();
    }
  };

  EXPECT_THAT(crash_repeatedly, throws_error(ErrorCode::kResourceExhausted));
  expect_total_near(99 * kMegabyte, kMegabyte);
}

TEST_F(ByteLedgerTest, DemandWaitsForOpenReservationsBeforeItIsRefused) {
  const ByteDemand demand{.link_bytes = 6 * kMegabyte};
  const ByteReservation first = ledger_->reserve_bytes("remote", demand).value();
  EXPECT_FALSE(ledger_->reserve_bytes("remote", demand));
  EXPECT_TRUE(ledger_->reserve_bytes("local", {.link_bytes = 0}));

  ledger_->settle_call(first, "coreset", {.bytes = kUnansweredCall, .lost_bytes = 5 * kMegabyte});
  EXPECT_THAT([&] { std::ignore = ledger_->reserve_bytes("remote", demand); },
              throws_error(ErrorCode::kResourceExhausted, "cross_region=5000100 of 10000000"));
  EXPECT_TRUE(ledger_->reserve_bytes("local", demand));
}

TEST(ByteLedgerAllowanceTest, AllowancesOfManyRegionsFitTheBudgetTogether) {
  proto::JobSpecification specification;
  proto::VersionList versions;
  for (int index = 1; index <= 24; ++index) {
    proto::Region& region = *specification.add_regions();
    region.set_name(std::to_string(index));
    region.add_sites(region.name());
    proto::SiteVersion& version = *versions.add_versions();
    version.set_site(region.name());
    version.set_dimension(1024);
    version.set_row_count(1'000'000 / index);
  }
  MemoryJobContext context;
  ByteLedger ledger(specification, context, get_system_runtime());
  ledger.set_budget({.total = 1000 * kMegabyte}, versions);

  std::uint64_t total_bytes = 0;
  for (const proto::Region& region : specification.regions()) total_bytes += ledger.get_site_allowance(region.name());
  EXPECT_LT(total_bytes, 1000 * kMegabyte);
  EXPECT_EQ(ledger.get_site_allowance("1"), 100 * kMegabyte);
}

}  // namespace
}  // namespace coreset
