#include "coordinator/coordinator.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <numeric>
#include <thread>

#include "api/api_client.h"
#include "api/job_json.h"
#include "base/message.h"
#include "coordinator/routes/api.h"
#include "coordinator/testing/test_cluster.h"
#include "formats/npy.h"
#include "job_store/testing/postgresql_server.h"
#include "rpc/credentials.h"
#include "rpc/wire_format.h"

namespace coreset {
namespace {

using testing::HasSubstr;

// Checks `value` against the subset of JSON Schema that the OpenAPI document uses.
bool matches_schema(const Json& document, const Json& schema, const Json& value) {
  if (schema.contains("$ref")) {
    return matches_schema(document, document.at(Json::json_pointer(schema["$ref"].get<std::string>().substr(1))),
                          value);
  }
  if (schema.contains("anyOf")) {
    return std::ranges::any_of(schema["anyOf"],
                               [&](const Json& option) { return matches_schema(document, option, value); });
  }
  if (schema.contains("enum")) return std::ranges::contains(schema["enum"], value);
  // Iterating over a single JSON value yields that value.
  if (std::ranges::none_of(schema.at("type"), [&](const Json& type) {
        return type == value.type_name() || (type == "integer" && value.is_number_integer());
      })) {
    return false;
  }
  if (value.is_array()) {
    return std::ranges::all_of(value,
                               [&](const Json& item) { return matches_schema(document, schema.at("items"), item); });
  }
  if (!schema.contains("properties")) return true;
  for (const auto& [name, member] : value.items()) {
    if (!schema["properties"].contains(name) || !matches_schema(document, schema["properties"][name], member))
      return false;
  }
  return std::ranges::all_of(schema.value("required", Json::array()),
                             [&](const Json& name) { return value.contains(name); });
}

// Uses each path parameter's name as its value.
std::string make_example_target(std::string route) {
  std::erase_if(route, [](char character) { return character == '{' || character == '}'; });
  return route.substr(route.find('/'));
}

class CoordinatorTest : public testing::Test {
 protected:
  explicit CoordinatorTest(const std::string& postgresql_url = "") {
    spdlog::set_level(spdlog::level::err);
    config.credentials_directory = directory.get_path() / "credentials";
    config.job_store = {.sqlite_path = postgresql_url.empty() ? directory.get_path() / "jobs.sqlite" : "",
                        .postgresql_url = postgresql_url};
    for (const char* name : {"first", "second"}) {
      config.coordinators.push_back({.name = name, .role = NodeRole::kCoordinator, .address = {"127.0.0.1", 1}});
    }
    ClusterConfig coordinators_only = config;
    coordinators_only.regions.clear();
    issue_credentials(coordinators_only);
    token = load_api_token(config);
    coordinator = start_coordinator("first");
    cluster.set_catalog_handler(std::bind_front(&CoordinatorTest::send_catalog_request, this));
    for (const char* site : {"east/0", "west/0", "west/1"}) cluster.ingest_rows(site, 100);
    cluster.ingest_rows("east/1", 0);
    // The tests replace `coordinator`, which the holders' threads must therefore not use.
    cluster.set_catalog_handler(nullptr);
    document = Json::parse(send_request("GET", "/v1/openapi.json").body);
  }

  std::unique_ptr<Coordinator> start_coordinator(const std::string& name) {
    return std::make_unique<Coordinator>(config, name, cluster, get_system_runtime());
  }

  HttpResponse send_request(const std::string& method, const std::string& target, const std::string& body = "") {
    HttpResponse response = coordinator->handle_request({.method = method,
                                                         .target = add_protocol_version(target),
                                                         .headers = {{"authorization", "Bearer " + token}},
                                                         .body = body});
    if (response.write_body) {
      response.write_body([&](std::string_view bytes) { response.body += bytes; });
      response.write_body = nullptr;
      EXPECT_EQ(response.content_length, response.body.size());
    }
    return response;
  }

  proto::CatalogReply send_catalog_request(const std::string& dataset, const std::string& site,
                                           const std::string& holder, const proto::CatalogRequest& request) {
    const HttpResponse response = send_request("POST",
                                               fmt::format("/v1/datasets/{}/sites/{}/holders/{}/catalog", dataset,
                                                           encode_url_component(site), encode_url_component(holder)),
                                               request.SerializeAsString());
    check_argument(response.status == 200, "{}", response.body);
    return parse_message<proto::CatalogReply>(response.body);
  }

  // Sends a request to `path`, a path of the OpenAPI document, and holds both bodies against their schemas.
  // A `body` that is a string is sent unchanged.
  HttpResponse call_route(const std::string& method, const std::string& path, const Json& body = {},
                          const std::string& query = "") {
    const std::string target =
        fmt::format(fmt::runtime(path), fmt::arg("job_id", job_id), fmt::arg("operation_id", operation_id),
                    fmt::arg("dataset", "default"), fmt::arg("site", "west%2F0"), fmt::arg("holder", "west%2F0"));
    HttpResponse response = send_request(method, target + query,
                                         body.is_string() ? body.get<std::string>()
                                         : body.is_null() ? ""
                                                          : body.dump());
    EXPECT_EQ(response.status, 200) << target << ": " << response.body;
    const Json& operation = document.at("paths").at(path).at(convert_case(method, ::tolower));
    if (body.is_object()) {
      EXPECT_TRUE(
          matches_schema(document, operation.at("/requestBody/content/application~1json/schema"_json_pointer), body));
    }
    const std::string& content_type = response.headers.at("content-type");
    const Json& content =
        operation.at("/responses/200/content"_json_pointer).at(content_type.substr(0, content_type.find(';')));
    if (content.contains("schema")) {
      EXPECT_TRUE(matches_schema(document, content["schema"], Json::parse(response.body))) << target << response.body;
    }
    called_routes.insert(method + " " + path);
    return response;
  }

  static std::string convert_case(std::string text, int (*convert)(int)) {
    std::ranges::transform(text, text.begin(), convert);
    return text;
  }

  void submit_job() { job_id = Json::parse(call_route("POST", "/v1/jobs", {{"k", 3}}).body).at("job_id"); }

  Json wait_for_job() { return Json::parse(call_route("GET", "/v1/jobs/{job_id}", {}, "?wait_seconds=60").body); }

  std::filesystem::path download_file(const std::string& name) {
    std::filesystem::path path = directory.get_path() / name;
    std::ofstream(path, std::ios::binary) << call_route("GET", "/v1/jobs/{job_id}/" + name).body;
    return path;
  }

  void expect_error(const HttpResponse& response, int status, const std::string& text) {
    EXPECT_EQ(response.status, status) << response.body;
    EXPECT_THAT(response.body, HasSubstr(text));
    EXPECT_TRUE(matches_schema(document, {{"$ref", "#/components/schemas/ErrorResponse"}}, Json::parse(response.body)));
  }

  // The standby must name the leader, and must finish the leader's job after the leader has stopped.
  void check_takeover() {
    cluster.set_reachable("west/1", false);
    submit_job();
    std::unique_ptr<Coordinator> leader = std::exchange(coordinator, start_coordinator("second"));
    const HttpResponse response = send_request("GET", "/v1/jobs/" + job_id);
    expect_error(response, 503, "not the leader");
    EXPECT_EQ(Json::parse(response.body)["leader"]["name"], "first");
    EXPECT_EQ(send_request("GET", "/v1/health").status, 200);
    EXPECT_THAT(send_request("GET", "/metrics").body, HasSubstr("coreset_is_leader 0"));

    leader.reset();
    cluster.set_reachable("west/1", true);
    for (int attempt = 0; attempt < 3000 && send_request("GET", "/v1/ready").status != 200; ++attempt) {
      std::this_thread::sleep_for(Milliseconds(20));
    }
    EXPECT_EQ(wait_for_job()["state"], "done");
  }

  TemporaryDirectory directory{testing::TempDir(), "coordinator-"};
  TestCluster cluster{get_system_runtime()};
  ClusterConfig config = cluster.get_config();
  std::unique_ptr<Coordinator> coordinator;
  std::string token;
  std::string job_id;
  std::string operation_id;
  Json document;
  std::set<std::string> called_routes;
};

TEST_F(CoordinatorTest, EveryRouteIsDocumentedAndMatchesItsSchema) {
  submit_job();
  ASSERT_EQ(wait_for_job()["state"], "done");
  for (const char* path :
       {"/metrics", "/v1/health", "/v1/ready", "/v1/nodes", "/v1/openapi.json", "/v1/jobs", "/v1/datasets",
        "/v1/datasets/{dataset}", "/v1/datasets/{dataset}/partitions", "/v1/jobs/{job_id}/report.json"}) {
    call_route("GET", path);
  }
  for (const char* name : {"coreset_points.npy", "coreset_weights.npy", "centers.npy"}) download_file(name);
  call_route("PUT", "/v1/catalog/replicas", Json::object());
  call_route("POST", "/v1/estimate", {{"k", 5000}, {"row_count", 30'000'000'000}, {"dimension", 256}});
  const std::string site_path = "/v1/datasets/{dataset}/sites/{site}";
  const Json version = Json::parse(call_route("GET", site_path + "/version").body).at("version");
  const std::string holder_path = site_path + "/holders/{holder}";
  const auto reply = parse_message<proto::CatalogReply>(call_route("POST", holder_path + "/catalog", "").body);
  EXPECT_EQ(encode_site_version(reply.version()), version);
  EXPECT_EQ(Json::parse(call_route("GET", holder_path + "/versions").body).at("/versions/0/pin_count"_json_pointer), 1);
  EXPECT_EQ(Json::parse(call_route("GET", "/v1/holders/{holder}/datasets").body).at("datasets"),
            Json::parse(R"([{"dataset": "default", "site": "west/0"}])"));
  call_route("POST", holder_path + "/import", "");
  const auto run_derived_job = [&](const std::string& path, const Json& body) {
    job_id = Json::parse(call_route("POST", path, body).body).at("job_id");
    ASSERT_EQ(wait_for_job()["state"], "done");
    call_route("GET", "/v1/jobs/{job_id}/report.json");
  };
  run_derived_job("/v1/jobs/{job_id}/recluster", {{"k", 2}, {"seed", 1}});
  run_derived_job("/v1/jobs", {{"k", 2}, {"standardize", true}, {"metric", "cosine"}});
  run_derived_job("/v1/jobs", {{"k", 2}, {"standardize", true}, {"metric", "cosine"}, {"warm_start_job_id", job_id}});
  run_derived_job("/v1/jobs/{job_id}/assign", {{"site_timeout_seconds", 600}, {"comparison_job_id", job_id}});
  call_route("GET", "/v1/jobs/{job_id}/profile.json");
  call_route("GET", "/v1/jobs/{job_id}/sites/{site}/holders/{holder}/labeling");
  for (const char* site : {"west/0", "west/1"}) cluster.set_reachable(site, false);
  for (const auto& [path, body] : std::map<std::string, Json>{
           {"/v1/jobs/{job_id}/export-labels", {{"output", "/labels/{site}"}, {"regions", {"west"}}}},
           {"/v1/operations/drop-partition", {{"before", "0"}}},
           {"/v1/operations/ingest", {{"paths", {"/data"}}, {"sites", {"west/0"}}}}}) {
    operation_id = Json::parse(call_route("POST", path, body).body).at("operation_id");
  }
  call_route("GET", "/v1/operations/{operation_id}");
  call_route("GET", "/v1/datasets/{dataset}/sites/{site}/holders/{holder}/operations/{operation_id}");
  call_route("POST", "/v1/datasets/{dataset}/sites/{site}/holders/{holder}/operations/{operation_id}",
             {{"label_count", 1}});
  call_route("POST", "/v1/operations/{operation_id}/cancel");
  cluster.set_reachable("west/0", true);
  // A running operation prevents the deletion of its dataset.
  for (const Json listing = Json::parse(call_route("GET", "/v1/operations").body);
       const Json& operation : listing.at("operations")) {
    send_request("POST", "/v1/operations/" + operation.at("operation_id").get<std::string>() + "/cancel");
  }
  job_id = Json::parse(call_route("POST", "/v1/jobs/{job_id}/rerun", {{"idempotency_key", "key"}}).body).at("job_id");
  call_route("POST", "/v1/jobs/{job_id}/cancel");
  call_route("DELETE", "/v1/jobs/{job_id}");
  call_route("POST", "/v1/sites/{site}/retire", {{"purge", true}});
  EXPECT_EQ(Json::parse(call_route("GET", "/v1/datasets/{dataset}/partitions").body).at("pending_purges"),
            Json::parse(R"([{"site": "west/0", "holder": "west/0"}])"));
  call_route("POST", "/v1/sites/{site}/retire", {{"undo", true}});
  EXPECT_EQ(Json::parse(call_route("GET", site_path + "/version").body).at("version").at("row_count"), 0);
  call_route("PUT", "/v1/datasets/{dataset}/copies", {{"copy_count", 2}});
  call_route("GET", "/v1/datasets/{dataset}/copies");
  call_route("POST", "/v1/datasets/{dataset}/delete", {{"delete_jobs", true}});
  call_route("POST", "/v1/catalog/recover", Json::object());

  std::vector<std::string> documented_routes;
  for (const auto& [path, operations] : document.at("paths").items()) {
    for (const auto& [method, operation] : operations.items()) {
      documented_routes.push_back(convert_case(method, ::toupper) + " " + path);
    }
  }
  EXPECT_THAT(documented_routes, testing::UnorderedElementsAreArray(list_api_routes()));
  EXPECT_THAT(called_routes, testing::UnorderedElementsAreArray(list_api_routes()));
}

TEST_F(CoordinatorTest, EveryRouteButTheHealthChecksNeedsCredentials) {
  token.back() ^= 1;
  for (const std::string& route : list_api_routes()) {
    const std::string method = route.substr(0, route.find(' '));
    const std::string target = make_example_target(route);
    if (target == "/v1/health" || target == "/v1/ready") {
      EXPECT_EQ(coordinator->handle_request({.target = target}).status, 200);
      continue;
    }
    expect_error(send_request(method, target), 401, "permission_denied");
    expect_error(coordinator->handle_request({.method = method, .target = target}), 401, "permission_denied");
  }
}

TEST_F(CoordinatorTest, ReadOnlyTokenChangesNothingAndGetsNoRows) {
  token = load_token(get_read_token_path(config));
  for (const std::string& route : list_api_routes()) {
    const std::string method = route.substr(0, route.find(' '));
    const bool is_forbidden = method != "GET" || route.ends_with(".npy") || route.ends_with("profile.json") ||
                              route.ends_with(".parquet") || route.contains("{holder}");
    EXPECT_EQ(send_request(method, make_example_target(route)).status == 403, is_forbidden) << route;
  }
}

TEST_F(CoordinatorTest, SiteCertificateReachesOnlyThatSitesRecords) {
  submit_job();
  ASSERT_EQ(wait_for_job()["state"], "done");
  for (NodeConfig& site : config.regions.at(1).sites) {
    if (site.name == "west/1") site.replicated_sites = {"west/0"};
  }
  coordinator.reset();
  coordinator = start_coordinator("first");
  const auto send_as_site = [&](const std::string& client, const std::string& route, const char* site,
                                const char* holder) {
    const std::size_t separator_index = route.find(' ');
    const std::string target =
        fmt::format(fmt::runtime(route.substr(separator_index + 1)), fmt::arg("job_id", job_id),
                    fmt::arg("operation_id", "1"), fmt::arg("dataset", "default"),
                    fmt::arg("site", encode_url_component(site)), fmt::arg("holder", encode_url_component(holder)));
    return coordinator->handle_request(
        {.method = route.substr(0, separator_index), .target = target, .client_site = client});
  };
  for (const std::string& route : list_api_routes()) {
    const bool is_holder_route = route.contains("{holder}");
    const bool is_allowed =
        is_holder_route || route.ends_with("/health") || route.ends_with("/ready") || route.ends_with("/report.json");
    EXPECT_EQ(send_as_site("west/0", route, "west/0", "west/0").status != 403, is_allowed) << route;
    if (!is_holder_route) continue;
    expect_error(send_as_site("west/0", route, "west/0", "west/1"), 403, "needs the API token");
    if (route.contains("{site}")) expect_error(send_as_site("west/0", route, "west/1", "west/0"), 403, "replica_of");
    expect_error(send_as_site("removed", route, "removed", "removed"), 401, "permission_denied");
    EXPECT_NE(send_as_site("west/1", route, "west/0", "west/1").status, 403) << route;
  }
  const Json report = Json::parse(send_as_site("west/0", "GET /v1/jobs/{job_id}/report.json", "", "").body);
  EXPECT_FALSE(report.contains("cluster_sizes"));
  ASSERT_EQ(report["versions"].size(), 1);
  EXPECT_EQ(report["versions"][0]["site"], "west/0");
  const std::string target = fmt::format("/v1/jobs/{}/report.json?site=west%2F0", job_id);
  EXPECT_EQ(Json::parse(send_request("GET", target).body).at("versions"), report["versions"]);
}

TEST_F(CoordinatorTest, RecordedHolderWithoutWritePermissionOnlySynchronizes) {
  proto::CatalogRequest synchronization;
  synchronization.mutable_listing()->set_is_locked(true);
  proto::CatalogRequest drop;
  drop.mutable_command()->set_command_id(std::string(16, 'c'));
  drop.mutable_command()->add_drops("+00000001");
  const auto send_as_replica = [&](const proto::CatalogRequest& request) {
    return coordinator->handle_request(
        {.method = "POST",
         .target = add_protocol_version("/v1/datasets/default/sites/west%2F0/holders/west%2F1/catalog"),
         .body = request.SerializeAsString(),
         .client_site = "west/1"});
  };
  expect_error(send_as_replica(synchronization), 403, "replica_of");
  send_catalog_request("default", "west/0", "west/1", synchronization);
  EXPECT_EQ(send_as_replica(synchronization).status, 200);
  expect_error(send_as_replica(drop), 403, "replica_of");

  const auto send_with_token = [&](const char* site, const char* holder, const proto::CatalogRequest& request) {
    return send_request("POST", fmt::format("/v1/datasets/default/sites/{}/holders/{}/catalog", site, holder),
                        request.SerializeAsString());
  };
  expect_error(send_with_token("west%2F0", "east%2F0", synchronization), 400, "region=east, expected west");
  expect_error(send_with_token("north", "north", drop), 400, "north");
}

TEST_F(CoordinatorTest, HolderOfAnotherProtocolVersionIsRefusedByName) {
  for (const std::string route : {"catalog", "import"}) {
    HttpRequest request{.method = "POST",
                        .target = "/v1/datasets/default/sites/west%2F0/holders/west%2F0/" + route,
                        .headers = {{"authorization", "Bearer " + token}}};
    expect_error(coordinator->handle_request(request), 400, "holder=west/0 has an earlier one");
    request.target += "?protocol_version=999";
    expect_error(coordinator->handle_request(request), 400, "its caller has protocol_version=999");
  }
  const HttpRequest request{.target = "/v1/jobs?protocol_version=999",
                            .headers = {{"authorization", "Bearer " + token}}};
  expect_error(coordinator->handle_request(request), 400, "its caller has protocol_version=999");
}

TEST_F(CoordinatorTest, DownloadsMatchTheReportAndSurviveRestart) {
  submit_job();
  ASSERT_EQ(wait_for_job()["state"], "done");
  const Json report = Json::parse(call_route("GET", "/v1/jobs/{job_id}/report.json").body);
  const Matrix points = read_npy_matrix(download_file("coreset_points.npy"));
  const std::vector<double> weights = read_npy_vector(download_file("coreset_weights.npy"));
  EXPECT_EQ(report["coreset_row_count"], points.get_row_count());
  EXPECT_EQ(weights.size(), points.get_row_count());
  EXPECT_NEAR(std::reduce(weights.begin(), weights.end()), 300, 300e-9);
  EXPECT_EQ(read_npy_matrix(download_file("centers.npy")).get_row_count(), 3);
  EXPECT_EQ(report["versions"].size(), 4);
  EXPECT_THAT(send_request("GET", "/metrics").body, HasSubstr("coreset_finished_jobs_total{state=\"done\"} 1\n"));

  coordinator.reset();
  coordinator = start_coordinator("first");
  EXPECT_TRUE(read_npy_matrix(download_file("coreset_points.npy")) == points);
}

TEST_F(CoordinatorTest, BadRequestsGetErrorsThatNameTheCause) {
  const std::map<std::string, std::string> messages_by_body = {
      {"", "lacks the member k"},
      {"{", "cannot parse"},
      {"[]", "expected an object"},
      {std::string(100'000, '['), "depth="},
      {R"({"k": -1})", "k=-1"},
      {R"({"k": 2.5})", "k=2.5"},
      {R"({"k": 4294967299})", "k=4294967299"},
      {R"({"k": 3, "epsilon": 7})", "epsilon=7"},
      {R"({"k": 3, "epsilom": 0.1})", "epsilom"},
      {R"({"k": 3, "excluded_sites": "east/0"})", "array of strings"},
      {R"({"k": 3, "idempotency_key": "a\u0000b"})", "idempotency_key="}};
  for (const auto& [body, message] : messages_by_body)
    expect_error(send_request("POST", "/v1/jobs", body), 400, message);
  expect_error(send_request("GET", "/v1/jobs?limit=many"), 400, "limit=many");
  expect_error(send_request("GET", "/v1/jobs?limit=1&state=failed"), 400, "unknown parameter state");
  expect_error(send_request("GET", "/v1/jobs/a?wait_seconds=nan"), 400, "wait_seconds=nan");
  expect_error(send_request("GET", "/v1/jobs/%ff"), 400, "job_id=");
  expect_error(send_request("GET", "/v1/jobs/unknown"), 404, "job_id=unknown");
  expect_error(send_request("GET", "/v1/datasets/default/sites/north/version"), 404, "north");
  expect_error(send_request("GET", "/v2"), 404, "no route");
  EXPECT_EQ(send_request("GET", "/v1/jobs").body, "{\"jobs\":[]}\n");
}

TEST_F(CoordinatorTest, BlockedJobNamesTheSiteAndHasNoResult) {
  cluster.set_reachable("west/1", false);
  submit_job();
  Json job;
  for (int attempt = 0; attempt < 3000 && job["blocking_nodes"].empty(); ++attempt) {
    job = Json::parse(call_route("GET", "/v1/jobs/{job_id}", {}, "?wait_seconds=0.02").body);
  }
  EXPECT_EQ(job["blocking_nodes"][0]["node"], "west/1");
  expect_error(send_request("GET", "/v1/jobs/" + job_id + "/centers.npy"), 409, "state=pinning");
  expect_error(send_request("POST", "/v1/jobs/" + job_id + "/rerun"), 409, "state=pinning");
}

TEST_F(CoordinatorTest, StandbyOnSqliteTakesOver) { check_takeover(); }

class PostgresqlCoordinatorTest : public CoordinatorTest {
 protected:
  PostgresqlCoordinatorTest() : CoordinatorTest(PostgresqlServer::get_instance().create_schema()) {}
};

TEST_F(PostgresqlCoordinatorTest, StandbyTakesOver) { check_takeover(); }

}  // namespace
}  // namespace coreset
