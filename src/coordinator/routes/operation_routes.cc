#include "coordinator/routes/operation_routes.h"

#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <array>

#include "coordinator/admission/job_admission.h"
#include "coordinator/operations/operation_request.h"
#include "coordinator/routes/copy_routes.h"

namespace coreset {
namespace {

constexpr std::int64_t kDefaultListLimit = 20;
constexpr std::int64_t kMaxListLimit = 200;
// By OperationKind.
constexpr std::array kKindNames = {"ingest", "drop-partition", "export-labels"};

std::string_view get_state_name(const proto::OperationRecord& record) {
  if (!has_ended(record)) return "running";
  return record.is_cancelled() ? "cancelled" : has_failed_site(record) ? "failed" : "done";
}

// A table's files may take megabytes, which every poll would repeat.
Json encode_parameters(proto::OperationParameters parameters) {
  parameters.clear_table_files();
  parameters.clear_table_empty_partitions();
  std::string text;
  const auto status =
      google::protobuf::util::MessageToJsonString(parameters, &text, {.preserve_proto_field_names = true});
  check_argument(status.ok(), "cannot encode the parameters: {}", status.ToString());
  return Json::parse(text);
}

Json encode_row_counts(const proto::SiteStatus& status) {
  return {{"added_row_count", status.added_row_count()},
          {"removed_row_count", status.removed_row_count()},
          {"skipped_row_count", status.skipped_row_count()},
          {"label_count", status.label_count()}};
}

// Names the first failed site whose error a repetition would not heal, or else the first one.
Json encode_operation_error(const proto::OperationRecord& record, std::size_t failed_site_count) {
  if (record.finish_unix_ms() == 0 || failed_site_count == 0) return nullptr;
  const auto site = std::ranges::max_element(record.sites(), {}, [](const proto::OperationSite& entry) {
    const auto code = static_cast<ErrorCode>(entry.status().error_code());
    return std::tuple(code == ErrorCode::kCancelled, entry.status().state() == proto::SiteStatus::STATE_FAILED,
                      code != ErrorCode::kDeadlineExceeded && code != ErrorCode::kResourceExhausted);
  });
  return encode_error(static_cast<ErrorCode>(site->status().error_code()),
                      fmt::format("{} of {} sites failed, such as site={}: {}", failed_site_count, record.sites_size(),
                                  site->name(), site->status().error_message()));
}

Json encode_summary(const proto::OperationRecord& record) {
  Json operation = encode_row_counts({});
  std::map<proto::SiteStatus::State, std::size_t> site_counts;
  for (const proto::OperationSite& site : record.sites()) {
    ++site_counts[site.status().state()];
    for (const Json counts = encode_row_counts(site.status()); const auto& [name, count] : counts.items()) {
      operation[name] = operation[name].get<std::uint64_t>() + count.get<std::uint64_t>();
    }
  }
  operation.update({{"operation_id", record.operation_id()},
                    {"kind", kKindNames.at(record.kind())},
                    {"state", get_state_name(record)},
                    {"parameters", encode_parameters(record.parameters())},
                    {"idempotency_key", record.idempotency_key()},
                    {"submit_unix_ms", record.submit_unix_ms()},
                    {"finish_unix_ms", record.finish_unix_ms() == 0 ? Json() : Json(record.finish_unix_ms())},
                    {"feature_columns", std::vector<std::string>(std::from_range, record.feature_columns())},
                    {"site_count", record.sites_size()},
                    {"done_site_count", site_counts[proto::SiteStatus::STATE_DONE]},
                    {"failed_site_count", site_counts[proto::SiteStatus::STATE_FAILED]},
                    {"error", encode_operation_error(record, site_counts[proto::SiteStatus::STATE_FAILED])}});
  return operation;
}

HttpResponse make_operation_response(const OperationView& view) {
  Json operation = encode_summary(view.record);
  Json& sites = operation["sites"] = Json::array();
  for (const proto::OperationSite& site : view.record.sites()) {
    const proto::SiteStatus& status = site.status();
    Json& entry = sites.emplace_back(encode_row_counts(status));
    entry.update({{"site", site.name()}, {"state", "done"}, {"error", nullptr}});
    if (!status.holder().empty()) entry["holder"] = status.holder();
    if (status.state() == proto::SiteStatus::STATE_FAILED) {
      entry["state"] = "failed";
      entry["error"] = encode_error(static_cast<ErrorCode>(status.error_code()), status.error_message());
    } else if (status.state() == proto::SiteStatus::STATE_RUNNING) {
      const auto reason = view.blocking_reasons.find(site.name());
      entry["state"] = reason == view.blocking_reasons.end() ? "running" : "blocked";
      if (reason != view.blocking_reasons.end()) entry["error"] = encode_error(ErrorCode::kUnavailable, reason->second);
    }
  }
  return make_json_response(operation);
}

HttpResponse submit_operation(const Call& call, proto::OperationKind kind) {
  // Refuses the members that `kind` does not have.
  const JsonRequest body = call.parse_body();
  proto::OperationRecord record;
  record.set_kind(kind);
  record.set_idempotency_key(body.get_name("idempotency_key"));
  proto::OperationParameters& parameters = *record.mutable_parameters();
  const auto status = google::protobuf::util::JsonStringToMessage(call.request.body.empty() ? "{}" : call.request.body,
                                                                  &parameters, {.ignore_unknown_fields = true});
  check_argument(status.ok(), "a member has the wrong type: {:.300}", status.ToString());
  check_argument(!body.has_member("sites") || !parameters.sites().empty(),
                 "sites is empty, expected at least one site; omit it to select all sites");
  check_argument(!body.has_member("regions") || !parameters.regions().empty(),
                 "regions is empty, expected at least one region; omit it to select all regions");
  check_argument(!parameters.has_if_version() || parameters.has_table_id(),
                 "if_version needs table_id, since each site has its own versions");
  if (!parameters.has_dataset()) parameters.set_dataset(kDefaultDataset);
  if (!parameters.has_site_timeout_seconds()) parameters.set_site_timeout_seconds(kDefaultSiteTimeoutSeconds);
  proto::JobRecord assign_job;
  if (kind == proto::OPERATION_KIND_EXPORT) {
    assign_job = call.get_done_job();
    parameters.set_job_id(call.get_job_id());
    parameters.set_dataset(assign_job.specification().parameters().dataset());
  }
  return make_operation_response(
      call.get_term().get_operations().submit_operation(std::move(record), [&](proto::OperationRecord& new_record) {
        plan_operation(call.context.config, *call.read_catalog(), assign_job, new_record);
      }));
}

void check_holder_permission(const Call& call) {
  if (!can_hold_site(call, call.parameters.at("dataset"), call.parameters.at("site"))) {
    call.context.caller.check_permission(Audience::kHolder, call.parameters);
  }
}

}  // namespace

HttpResponse submit_ingest_operation(const Call& call) { return submit_operation(call, proto::OPERATION_KIND_INGEST); }

HttpResponse submit_drop_operation(const Call& call) { return submit_operation(call, proto::OPERATION_KIND_DROP); }

HttpResponse submit_export_operation(const Call& call) { return submit_operation(call, proto::OPERATION_KIND_EXPORT); }

HttpResponse list_operations(const Call& call) {
  Json operations = Json::array();
  for (const proto::OperationRecord& record :
       call.get_term().get_operations().list_operations(call.get_number("limit", kDefaultListLimit, kMaxListLimit))) {
    operations.push_back(encode_summary(record));
  }
  return make_json_response({{"operations", operations}});
}

HttpResponse get_operation(const Call& call) {
  return make_operation_response(
      call.get_term().get_operations().wait_for_operation(call.parameters.at("operation_id"), call.get_wait_time()));
}

HttpResponse confirm_running_site(const Call& call) {
  check_holder_permission(call);
  call.get_term().get_catalog().commit_entry([&](const CatalogState& state) {
    check_site_running(state, call.parameters.at("operation_id"), call.parameters.at("dataset"),
                       call.parameters.at("site"));
    return proto::CatalogEntry();
  });
  return make_json_response(Json::object());
}

HttpResponse complete_site_export(const Call& call) {
  check_holder_permission(call);
  const std::string& operation_id = call.parameters.at("operation_id");
  const std::string& site = call.parameters.at("site");
  const std::string dataset = get_operation_record(*call.read_catalog(), operation_id).parameters().dataset();
  check_argument(dataset == call.parameters.at("dataset"), "operation_id={} is of another dataset", operation_id);
  proto::SiteStatus status;
  status.set_state(proto::SiteStatus::STATE_DONE);
  status.set_label_count(call.parse_body().get_uint64("label_count"));
  if (call.parameters.at("holder") != site) status.set_holder(call.parameters.at("holder"));
  call.get_term().get_operations().complete_export(operation_id, site, status);
  return make_json_response(Json::object());
}

HttpResponse cancel_operation(const Call& call) {
  return make_operation_response(call.get_term().get_operations().cancel_operation(call.parameters.at("operation_id")));
}

}  // namespace coreset
