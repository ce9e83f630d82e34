// The command through which a site's daemon runs its part of an operation; see site/operation_runner.h.
#include <unistd.h>

#include <memory>

#include "base/input_text.h"
#include "base/parallel.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/ingest.h"
#include "cli/coreset/label_export.h"
#include "formats/input_file.h"
#include "rpc/site_status.h"
#include "site/site_paths.h"
#include "storage/partitions/decoded_file.h"

namespace coreset {
namespace {

ReaderOptions decode_reader_options(const proto::OperationParameters& parameters) {
  return {
      .feature_columns = {std::from_range, parameters.feature_columns()},
      .ignored_columns = {std::from_range, parameters.ignore_columns()},
      .id_column = parameters.id_column(),
      .weight_column = parameters.weight_column(),
      .delimiter = parameters.delimiter().empty() ? std::nullopt : std::optional(parameters.delimiter().front()),
      .has_decimal_comma = parameters.decimal_comma(),
      .has_decimal_point = parameters.decimal_point(),
      .has_header = parameters.has_header() ? std::optional(parameters.header()) : std::nullopt,
      .allow_multiline_fields = parameters.allow_multiline_fields(),
      .skip_invalid_rows = parameters.skip_invalid_rows(),
      .allow_precision_loss = parameters.allow_precision_loss(),
      .table_columns = {std::from_range, parameters.table_columns() | std::views::transform(decode_column_mapping)}};
}

// A substitute uses the other site's paths, under its own roots.
NodeConfig get_path_owner(NodeConfig node, const proto::SiteOperation& operation) {
  if (!operation.replica_of().empty()) node.name = operation.replica_of();
  return node;
}

void run_ingest(const ClusterConfig& config, const NodeConfig& site, const proto::SiteOperation& operation,
                proto::SiteStatus& status) {
  const proto::OperationParameters& parameters = operation.parameters();
  check_daemon_marker(config, site.name);
  const NodeConfig owner = get_path_owner(site, operation);
  confine_to_input_roots(owner);
  std::vector<std::filesystem::path> paths;
  for (const std::string& pattern : parameters.paths()) paths.push_back(resolve_input_path(owner, pattern));
  std::vector<TableFile> table_files;
  for (const proto::TableFile& file : parameters.table_files())
    table_files.emplace_back(file.partition(), check_input_file(owner, file.path()), file.size_bytes());
  SiteIngestOptions options{{.dataset = parameters.dataset(),
                             .should_replace = parameters.replace(),
                             .should_append = parameters.append(),
                             .should_register = parameters.register_(),
                             .allows_empty_replacement = parameters.allow_empty(),
                             .key = parameters.key(),
                             .operation_id = operation.operation_id(),
                             .reader = decode_reader_options(parameters)}};
  options.replica_of = operation.replica_of();
  // The wait for the lock uses CPU time, so the daemon does not take it for a stall.
  options.writer_stall_timeout =
      std::max<Milliseconds>(std::chrono::seconds(parameters.site_timeout_seconds()), config.limits.progress_timeout);
  if (parameters.has_table_id()) {
    options.table.emplace().set_table_id(parameters.table_id());
    *options.table->mutable_selection() = parameters.table_selection();
  }
  if (parameters.has_if_version()) options.if_version = parameters.if_version();
  ApiClient client(config, {.site = site.name});
  const IngestReport report =
      parameters.has_table_id()
          ? ingest_table(config, client, site.name, table_files, {std::from_range, parameters.table_empty_partitions()},
                         options)
          : ingest_paths(config, client, site.name, paths,
                         parameters.has_partition() ? std::optional(parameters.partition()) : std::nullopt, options);
  status.set_skipped_row_count(report.skipped_row_count);
}

proto::SiteStatus run_command(const std::filesystem::path& config_path, const ClusterConfig& config,
                              const NodeConfig& site, const proto::SiteOperation& operation) {
  proto::SiteStatus status;
  status.set_state(proto::SiteStatus::STATE_DONE);
  if (operation.kind() == proto::OPERATION_KIND_INGEST) {
    run_ingest(config, site, operation, status);
    return status;
  }
  check_argument(operation.kind() == proto::OPERATION_KIND_EXPORT, "a site cannot run an operation of kind={}",
                 proto::OperationKind_Name(operation.kind()));
  const proto::OperationParameters& parameters = operation.parameters();
  const NodeConfig owner = get_path_owner(site, operation);
  confine_to_output_roots(owner);
  // GCC 15 destroys a nested aggregate twice if a later initializer throws.
  const std::filesystem::path output_path = prepare_output_path(owner, parameters.output());
  const ExportOptions options{.client = {.config_path = config_path},
                              .job_id = parameters.job_id(),
                              .site = site.name,
                              .replica_of = operation.replica_of(),
                              .first_partition = parameters.first_partition(),
                              .last_partition = parameters.last_partition(),
                              .output_path = output_path,
                              .operation_id = operation.operation_id(),
                              .operation_index = operation.base_index()};
  status.set_label_count(export_site_labels(options, {}).row_count);
  return status;
}

// Throws kUnavailable if the command has failed with `error` because the site's directory was emptied or replaced. The
// daemon opens it again within a second, and the leader repeats the command.
void check_directory_kept(const ClusterConfig& config, const NodeConfig& site, const Error& error) {
  const bool lacks_own_file = error.get_code() == ErrorCode::kNotFound &&
                              std::string_view(error.what()).contains((site.directory / "").native());
  if (!lacks_own_file && has_daemon_marker(config, site.name)) return;
  throw Error(ErrorCode::kUnavailable, "site={} has lost files of directory={}, or has not yet opened it: {}",
              site.name, site.directory.string(), error.what());
}

proto::SiteStatus run_site_operation(const std::filesystem::path& config_path, const std::string& site_name) {
  withhold_input_text();
  expect_unfinished_files();
  try {
    proto::SiteOperation operation;
    check_argument(operation.ParseFromFileDescriptor(STDIN_FILENO), "standard input is no SiteOperation");
    const ClusterConfig config = load_cluster_config(config_path);
    const NodeConfig& site = config.get_node(NodeRole::kSite, site_name);
    set_thread_count(site.thread_count);
    try {
      return run_command(config_path, config, site, operation);
    } catch (const Error& error) {
      check_directory_kept(config, site, error);
      throw;
    }
  } catch (const Error& error) {
    return make_error_status(error.get_code(), error.what());
  } catch (const std::exception& error) {
    return make_error_status(ErrorCode::kInternal, error.what());
  }
}

const CommandRegistration kRegistration("site-operation", [](CLI::App& command) {
  command.description("For coresetd: run a site's part of a command with --all-sites");
  const auto config_path = std::make_shared<std::filesystem::path>();
  const auto site = std::make_shared<std::string>();
  command.add_option("--config", *config_path, "The cluster's TOML file")->required();
  command.add_option("--site", *site, "Name of the site")->required();
  command.callback([=] { fmt::print("{}", run_site_operation(*config_path, *site).SerializeAsString()); });
});

}  // namespace
}  // namespace coreset
