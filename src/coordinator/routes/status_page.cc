#include "coordinator/routes/status_page.h"

#include <algorithm>
#include <array>
#include <span>

namespace coreset {
namespace {

// NOLINTBEGIN(modernize-avoid-c-arrays)
constexpr unsigned char kDocument[] = {
#embed "status_page/index.html"
};
constexpr unsigned char kStyleSheet[] = {
#embed "status_page/status.css"
};
constexpr unsigned char kMainScript[] = {
#embed "status_page/status.js"
};
constexpr unsigned char kViewScript[] = {
#embed "status_page/views.js"
};
constexpr unsigned char kFleetScript[] = {
#embed "status_page/fleet.js"
};
constexpr unsigned char kElementScript[] = {
#embed "status_page/elements.js"
};
constexpr unsigned char kIcon[] = {
#embed "status_page/icon.svg"
};
// NOLINTEND(modernize-avoid-c-arrays)

struct StaticFile {
  std::string_view target;
  std::string_view content_type;
  std::span<const unsigned char> body;
};

constexpr auto kFiles = std::to_array<StaticFile>({
    {"/", "text/html; charset=utf-8", kDocument},
    {"/status.css", "text/css; charset=utf-8", kStyleSheet},
    {"/status.js", "text/javascript; charset=utf-8", kMainScript},
    {"/views.js", "text/javascript; charset=utf-8", kViewScript},
    {"/fleet.js", "text/javascript; charset=utf-8", kFleetScript},
    {"/elements.js", "text/javascript; charset=utf-8", kElementScript},
    {"/icon.svg", "image/svg+xml", kIcon},
});

// With Trusted Types required and no policy allowed, the browser refuses to parse any string as markup.
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

}  // namespace

std::optional<HttpResponse> find_status_page_file(const HttpRequest& request) {
  const auto* file = std::ranges::find(kFiles, std::string_view(request.target).substr(0, request.target.find('?')),
                                       &StaticFile::target);
  if (request.method != "GET" || file == kFiles.end()) return std::nullopt;
  return HttpResponse{.headers = {{"content-type", std::string(file->content_type)},
                                  {"content-security-policy", kContentSecurityPolicy},
                                  {"x-content-type-options", "nosniff"},
                                  {"referrer-policy", "no-referrer"},
                                  {"cache-control", "no-cache"}},
                      .body = {file->body.begin(), file->body.end()}};
}

}  // namespace coreset
