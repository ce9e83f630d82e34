#include "coordinator/relay_client/site_reports.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "rpc/wire_format.h"

namespace coreset {

void merge_site_reports(proto::SiteTraffic& total, const proto::SiteTraffic& session) {
  for (const proto::StepTime& time : session.step_times()) {
    auto& times = *total.mutable_step_times();
    const auto match = std::ranges::find(times, time.step(), &proto::StepTime::step);
    if (match == times.end()) {
      *times.Add() = time;
      continue;
    }
    auto& sites = *match->mutable_slowest_sites();
    for (const proto::SiteTime& site : time.slowest_sites()) {
      const auto known = std::ranges::find(sites, site.site(), &proto::SiteTime::site);
      if (known == sites.end()) {
        *sites.Add() = site;
      } else if (site.seconds() > known->seconds()) {
        *known = site;
      }
    }
    std::ranges::sort(sites, std::greater(), &proto::SiteTime::seconds);
    while (sites.size() > kSlowestSiteCount) sites.RemoveLast();
  }
  for (const proto::SiteHolders& site : session.serving_holders()) {
    auto& sites = *total.mutable_serving_holders();
    const auto match = std::ranges::find(sites, site.site(), &proto::SiteHolders::site);
    proto::SiteHolders& merged = match == sites.end() ? *sites.Add() : *match;
    merged.set_site(site.site());
    for (const std::string& holder : site.holders()) {
      if (!std::ranges::contains(merged.holders(), holder)) merged.add_holders(holder);
    }
  }
  std::string& algorithms = *total.mutable_congestion_control();
  if (!algorithms.contains(session.congestion_control())) {
    algorithms += (algorithms.empty() ? "" : ",") + session.congestion_control();
  }
}

void fill_site_reports(const proto::SiteTraffic& total, proto::JobProgress& progress) {
  for (proto::StepTime& step : *progress.mutable_steps()) {
    const auto match = std::ranges::find(total.step_times(), step.step(), &proto::StepTime::step);
    if (match != total.step_times().end()) *step.mutable_slowest_sites() = match->slowest_sites();
  }
  progress.clear_serving_holders();
  for (const proto::SiteHolders& site : total.serving_holders()) {
    if (site.holders_size() != 1 || site.holders(0) != site.site()) *progress.add_serving_holders() = site;
  }
  progress.set_congestion_control(total.congestion_control());
}

void log_slowest_sites(const std::string& job_id, const proto::JobProgress& progress) {
  for (const proto::StepTime& step : progress.steps()) {
    if (step.slowest_sites().empty()) continue;
    const proto::SiteTime& slowest = step.slowest_sites(0);
    spdlog::info("job_id={} step={} waited longest for site={} at holder={}: {:.2f} s", job_id, step.step(),
                 slowest.site(), slowest.holder(), slowest.seconds());
  }
}

}  // namespace coreset
