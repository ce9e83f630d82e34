#pragma once

#include <string>

#include "proto/relay_call.pb.h"

// What relay sessions report apart from bytes: slowest sites, serving holders and congestion control.
namespace coreset {

void merge_site_reports(proto::SiteTraffic& total, const proto::SiteTraffic& session);

// Ignores the times of steps that `progress` lacks.
void fill_site_reports(const proto::SiteTraffic& total, proto::JobProgress& progress);

void log_slowest_sites(const std::string& job_id, const proto::JobProgress& progress);

}  // namespace coreset
