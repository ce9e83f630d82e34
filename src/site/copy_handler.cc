#include "site/copy_handler.h"

#include <optional>
#include <ranges>

#include "base/message.h"
#include "base/partition_digest.h"
#include "storage/partitions/object_sender.h"
#include "storage/store/object_receiver.h"

namespace coreset {
namespace {

// Exceeds the wait between two chunks at any useful rate, and the target's commit.
constexpr Milliseconds kIdleTimeout = std::chrono::minutes(30);
constexpr std::size_t kDigestSizeBytes = sizeof(XXH128_canonical_t);

proto::CopyChunk decode_chunk(std::string_view bytes) {
  const std::string_view body = bytes.substr(0, bytes.size() - std::min(bytes.size(), kDigestSizeBytes));
  if (bytes.substr(body.size()) != compute_digest(body)) {
    throw Error(ErrorCode::kDataLoss, "a chunk with size_bytes={} does not match its digest", bytes.size());
  }
  return parse_message<proto::CopyChunk>(body);
}

// Row IDs leave a site only in a dataset that has a copy_count. The view may not show that yet.
void check_has_copies(const StoreContext& context, const CatalogClientFactory& open_catalog) {
  const std::optional<proto::SiteView> view = read_site_view(context);
  if ((view && view->has_copy_settings()) ||
      open_catalog(context.dataset, context.site)->send_request({}).has_copy_settings())
    return;
  throw Error(ErrorCode::kPermissionDenied, "dataset={:?} has copy_count=0, so its objects are not sent",
              context.dataset);
}

}  // namespace

struct CopyHandler::Transfer {
  proto::CopyOrder order;
  // Exactly one is set.
  std::optional<ObjectSender> sender;
  std::optional<ObjectReceiver> receiver;
  Milliseconds call_time{};
};

std::shared_ptr<CopyHandler::Transfer> CopyHandler::take_transfer(const proto::CopyRequest& request) {
  if (!request.has_order()) {
    auto entry = transfers_.lock()->extract(request.transfer_id());
    return entry ? std::move(entry.mapped()) : nullptr;
  }
  auto transfer = std::make_shared<Transfer>();
  const proto::CopyOrder& order = transfer->order = request.order();
  check_argument(!order.objects().empty(), "the order has object_count=0, expected at least 1");
  StoreContext context = store_.locate_site(order.site()).locate_dataset(order.dataset());
  if (request.step() == proto::CopyRequest::STEP_READ) {
    check_has_copies(context, open_catalog_);
    transfer->sender.emplace(std::move(context), order.objects() |
                                                     std::views::transform(&proto::ObjectCopy::source_object_id) |
                                                     std::ranges::to<std::vector>());
  } else {
    transfer->receiver.emplace(std::move(context), order, open_catalog_(order.dataset(), order.site()));
  }
  return transfer;
}

proto::CopyReply CopyHandler::read_chunk(Transfer& transfer) {
  proto::CopyChunk chunk;
  proto::CopyReply reply;
  try {
    if (!transfer.sender->read_chunk(chunk)) return reply;
  } catch (const Error&) {
    if (scrubber_ != nullptr) scrubber_->request_verification({transfer.order.dataset(), transfer.order.site()});
    throw;
  }
  reply.set_size_bytes(chunk.ByteSizeLong());
  if (transfer.order.target().empty()) return reply;
  std::string& bytes = *reply.mutable_chunk() = chunk.SerializeAsString();
  bytes += compute_digest(bytes);
  return reply;
}

proto::CopyReply CopyHandler::handle_request(const proto::CopyRequest& request) {
  std::shared_ptr<Transfer> transfer = take_transfer(request);
  if (request.step() == proto::CopyRequest::STEP_CANCEL) return {};
  const bool is_read = request.step() == proto::CopyRequest::STEP_READ;
  if (!transfer || transfer->sender.has_value() != is_read) {
    throw Error(ErrorCode::kUnavailable, "transfer_id={:016x} is unknown; the node may have restarted",
                request.transfer_id());
  }
  proto::CopyReply reply;
  if (is_read) {
    reply = read_chunk(*transfer);
    if (reply.size_bytes() == 0) return reply;
  } else if (request.step() == proto::CopyRequest::STEP_WRITE) {
    transfer->receiver->write_chunk(decode_chunk(request.chunk()));
  } else {
    transfer->receiver->commit_objects();
    return reply;
  }
  transfer->call_time = runtime_.get_monotonic_time();
  (*transfers_.lock())[request.transfer_id()] = std::move(transfer);
  return reply;
}

void CopyHandler::expire_transfers() {
  std::vector<std::shared_ptr<Transfer>> expired_transfers;  // Outlives the lock.
  std::erase_if(*transfers_.lock(), [&](const auto& entry) {
    if (runtime_.get_monotonic_time() - entry.second->call_time < kIdleTimeout) return false;
    expired_transfers.push_back(entry.second);
    return true;
  });
}

}  // namespace coreset
