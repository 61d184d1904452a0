#include "launcher/hosts/site_claim.h"

#include <fmt/format.h>

#include "base/free_space.h"
#include "epocharray/errors.hpp"
#include "launcher/link/checked_json.h"
#include "launcher/lost_ledger.h"
#include "ledger/agent/peer_table.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr const char* kPortKey = "/port";
/// It is followed by a host's name.
constexpr const char* kFoldersKey = "/folders/";
constexpr size_t kMostFolders = 16;
constexpr size_t kListedHostsAsked = 3;
constexpr Duration kRetryPause = 200ms;
/// The job before may have had another port, and may be just ending.
constexpr Duration kTimeToEnd = 10s;

/// The latest job's port, and one of its hosts.
struct PortEntry {
  uint16_t port = 0;
  std::string host;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PortEntry, port, host)

/// A folder keeps its identity when it is renamed, and a snapshot of it has the same.
struct FolderEntry {
  std::string identity;
  std::string path;
  bool operator==(const FolderEntry&) const = default;
};
void to_json(Json& json, const FolderEntry& entry) {
  json = {{"identity", entry.identity}, {"path", json_of_path(entry.path)}};
}
void from_json(const Json& json, FolderEntry& entry) {
  entry = {json.at("identity"), path_in(json.at("path"))};
}

/// A key that is missing or damaged gives an empty value.
template <class Value>
Value parse(const std::string& text) try {
  return Json::parse(text).get<Value>();
} catch (const Json::exception&) {
  return {};
}

}  // namespace

Task<> SiteClaim::claim(LedgerBinding binding) {
  binding_ = std::move(binding);
  started_ = loop_.now();
  while (true) {
    try {
      bool is_claimed = co_await claim_port();
      if (is_claimed) is_claimed = co_await claim_folder();
      if (is_claimed) co_return;
    } catch (const UsageError&) {
      throw;
    } catch (const std::runtime_error& error) {
      if (tells_of_full_disk(error.what()) || loop_.now() >= started_ + options_.timeout)
        throw std::runtime_error(fmt::format("the site's etcd can't be used: {}", error.what()));
    }
    co_await sleep(loop_, kRetryPause);
  }
}

/// Launchers with different ports never hear of each other, but their workers would meet in the
/// ledger. This comes first, so that two copies which start at once don't each win some hosts.
Task<bool> SiteClaim::claim_port() {
  const RealLedgerEnv::Key key = co_await env_.read_key(binding_, kPortKey);
  const auto latest = parse<PortEntry>(key.value);
  if (latest.port == hosts_.port) co_return true;
  std::set<std::string> asked;
  if (latest.port != 0) {
    asked = {latest.host, hosts_.self};
    asked.insert(
        hosts_.hosts.begin(),
        hosts_.hosts.begin() + std::ptrdiff_t(std::min(kListedHostsAsked, hosts_.hosts.size())));
  }
  const LedgerEnv::PollOptions options{.timeout = 4s, .port = latest.port};
  const std::vector<std::string> hosts(asked.begin(), asked.end());
  const std::vector<LauncherStatus> answers = co_await env_.poll(hosts, options);
  const bool may_wait = loop_.now() < started_ + kTimeToEnd;
  const auto is_silent = [&](const std::string& host) {
    return find_host(answers, host) == nullptr && !env_.has_refused(host);
  };
  if (may_wait && std::ranges::any_of(hosts, is_silent)) co_return false;
  for (const LauncherStatus& answer : answers) {
    if (answer.binding.ledger != binding_.ledger || !answer.busy || answer.job_is_over) continue;
    if (may_wait) co_return false;
    throw UsageError(fmt::format(
        "a job with --port {} and --dir {} on {} is using this store's ledger in the site's etcd. "
        "To join that job, give its --port. If one of the two stores was copied from the other, "
        "this one needs a ledger of its own, and that is what is missing. {}",
        latest.port, answer.job.folder, answer.host, options_.rebuild_advice));
  }
  const std::string own = Json(PortEntry{hosts_.port, hosts_.self}).dump();
  co_return co_await env_.write_key_if_unchanged(binding_, kPortKey, key.revision, own);
}

/// A folder with data that the ledger has never seen is refused while one that it has seen is still
/// there. If none is, the store was moved or restored.
Task<bool> SiteClaim::claim_folder() {
  const std::string name = kFoldersKey + hosts_.self;
  const RealLedgerEnv::Key key = co_await env_.read_key(binding_, name);
  auto folders = parse<std::vector<FolderEntry>>(key.value);
  const FolderEntry own{identity_of(options_.folder), fs::canonical(options_.folder)};
  if (std::ranges::count(folders, own) != 0) co_return true;
  const auto is_another = [this](const FolderEntry& entry) {
    return is_another_folder_of(binding_.ledger, entry.path, options_.folder);
  };
  const size_t renamed = std::erase_if(folders, [&](const FolderEntry& entry) {
    return entry.identity == own.identity && !is_another(entry);
  });
  const auto other = std::ranges::find_if(folders, is_another);
  if (other != folders.end() && renamed == 0 && options_.has_data) {
    throw UsageError(fmt::format(
        "{} has this store's ledger in the site's etcd, and one of the two folders was copied from "
        "the other. Nothing was changed. If this folder is to take that one's place, run `{}`. If "
        "they are two stores, this one needs a ledger of its own, and that is what is missing. {}",
        other->path, move_aside_command(other->path), options_.rebuild_advice));
  }
  if (folders.size() >= kMostFolders) folders.erase(folders.begin());
  folders.push_back(own);
  const std::string text = Json(folders).dump();
  co_return co_await env_.write_key_if_unchanged(binding_, name, key.revision, text);
}

}  // namespace epocharray
