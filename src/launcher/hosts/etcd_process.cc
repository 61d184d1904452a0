#include "launcher/hosts/etcd_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>
#include <csignal>
#include <set>

#include "epocharray/errors.hpp"
#include "launcher/link/job_options.h"
#include "monitoring/display/console.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// Our own files in the member's folder. etcd takes the name of a Unix socket only in the form of
/// HOST:PORT, and makes it in its working folder.
constexpr const char* kClientSocket = "client.socket:0";
constexpr const char* kPeerSocket = "peer.socket:0";
constexpr const char* kWayOutSocket = "out.socket:0";
/// With this scheme etcd takes its web proxy for a Unix socket too.
constexpr std::string_view kMemberScheme = "unixs://";
/// In a member's URL, this comes before a byte in hexadecimal.
constexpr char kEscape = 'z';
constexpr Duration kRestartDelay = 1s;
/// So short that no commit counts on a member whose folder has gone with a worker's.
constexpr Duration kFolderCheckPeriod = 20ms;
constexpr int kMostCores = 4;
constexpr int kNiceness = -5;

/// Looks for etcd beside this program, where `make dist` puts it, or else in PATH.
fs::path find_etcd() {
  std::vector<std::string> folders;
  const char* path = getenv("PATH");
  boost::split(folders, std::string(path ? path : "/usr/bin"), boost::is_any_of(":"));
  folders.insert(folders.begin(), fs::read_symlink("/proc/self/exe").parent_path());
  for (const fs::path folder : folders) {
    if (access((folder / "etcd").c_str(), X_OK) == 0) return fs::absolute(folder / "etcd");
  }
  throw UsageError("etcd was not found: install etcd-server");
}

/// etcd takes options from variables too, which the user may have set for another etcd.
Process::Plan plan_for(std::vector<std::string> command) {
  // By default Go lets its heap grow to twice what is live, and keeps a cache for every core.
  Process::Plan plan{.command = std::move(command),
                     .environment = {"GOGC=25", fmt::format("GOMAXPROCS={}",
                                                            std::min(usable_cores(), kMostCores))},
                     .withheld_prefix = "ETCD_"};
  if (const char* processor = getenv("ETCD_UNSUPPORTED_ARCH")) {
    plan.environment.push_back(fmt::format("ETCD_UNSUPPORTED_ARCH={}", processor));
  }
  return plan;
}

/// Later minor versions keep the API and the options that we use. 3.4 was the first with learners.
/// Returns whether this one can do without fsync.
bool check_version(const fs::path& program) {
  const std::string text = output_of(plan_for({program, "--version"}));
  int major = 0, minor = 0, patch = 0;
  sscanf(text.c_str(), "etcd Version: %d.%d.%d", &major, &minor, &patch);
  if (major == 3 && minor >= 4 && minor <= 6) return minor > 4 || patch >= 23;
  throw UsageError(fmt::format(
      "{} says '{}', and epocharray needs etcd 3.4 to 3.6. Install one (apt install etcd-server)",
      program.string(), text.substr(0, text.find('\n'))));
}

/// The lines in which etcd says why it stops.
bool is_fatal_line(std::string_view line) {
  return line.starts_with("panic:") || boost::contains(line, " C | ") ||
         boost::contains(line, "permanently removed");
}

/// From the part of a `member_url` after its scheme.
std::string host_of_member_name(const std::string& name) {
  std::string host = name.substr(0, name.find('.'));
  for (size_t at = 0; (at = host.find(kEscape, at)) != std::string::npos; ++at)
    host.replace(at, 3, boost::algorithm::unhex(host.substr(at + 1, 2)));
  return host;
}

}  // namespace

/// Any name or address becomes a single label. It must stay short, since TLS takes no name of more
/// than 255 bytes.
std::string member_url(const std::string& host) {
  std::string label;
  for (const char letter : host) {
    const bool is_plain = (letter >= '0' && letter <= '9') || (letter >= 'a' && letter < kEscape);
    label += is_plain ? std::string(1, letter) : fmt::format("{}{:02x}", kEscape, uint8_t(letter));
  }
  return fmt::format("{}{}{}:0", kMemberScheme, label, kPeerDomain);
}

std::string host_of_member_url(const std::string& url) {
  return host_of_member_name(url.substr(kMemberScheme.size()));
}

EtcdProcess::EtcdProcess(RealLoop& loop, const HostList& hosts, const std::string& secret,
                         fs::path folder)
    : loop_(loop),
      hosts_(hosts),
      credentials_(derive_credentials(secret, hosts.self)),
      folder_(std::move(folder)),
      program_(find_etcd()),
      proxy_({{hosts.etcd_client_url(hosts.self), folder_ / kClientSocket},
              {hosts.etcd_peer_url(hosts.self), folder_ / kPeerSocket}},
             tls_from_secret(secret, hosts.self)) {
  skips_fsync_ = check_version(program_);
}

EtcdProcess::~EtcdProcess() {
  if (!has_member_) return;
  running_.clear();
  std::error_code ignored;  // Tools that copy a store stumble over sockets.
  for (const char* socket : {kClientSocket, kPeerSocket, kWayOutSocket})
    fs::remove(folder_ / socket, ignored);
}

MemberState EtcdProcess::state() const {
  if (!has_member_) return MemberState::none;
  return is_failing_ ? MemberState::failing : MemberState::started;
}

/// A healthy member may be promoted to a voter, and a voter must never come back without its log.
void EtcdProcess::note_healthy() {
  if (!has_process_) return;
  was_healthy_ = true;
  is_failing_ = false;
  trouble_.clear();
}

void EtcdProcess::start(const std::vector<EtcdMember>& cluster) {
  run_with(flags_to_join(cluster));
}

void EtcdProcess::start_new_cluster(uint64_t token) {
  std::vector<std::string> flags = flags_to_join({});
  flags.back() = fmt::format("--initial-cluster-token={:x}", token);
  run_with(std::move(flags));
}

void EtcdProcess::erase() {
  running_.clear();
  has_member_ = was_healthy_ = is_failing_ = false;
}

void EtcdProcess::run_with(std::vector<std::string> cluster_flags) {
  erase();
  has_member_ = true;
  cluster_flags_ = std::move(cluster_flags);
  running_.spawn(keep_running());
}

Task<> EtcdProcess::keep_running() {
  while (true) {
    try {
      co_await run_once();
    } catch (const std::exception& error) {
      trouble_ = error.what();
      if (!std::exchange(is_failing_, true)) {
        monitoring::announce(
            LogLevel::error,
            fmt::format("this host's member of the ledger can't start: {}", error.what()));
      }
    }
    if (was_healthy_) break;
    std::error_code ignored;  // It may have taken the last room that the disk had.
    fs::remove_all(folder_ / "member", ignored);
    co_await sleep(loop_, kRestartDelay);
  }
  has_member_ = false;
}

Task<> EtcdProcess::run_once() {
  fs::remove_all(folder_);
  make_private_folder(folder_);
  write_file(folder_ / "trusted-ca.pem", credentials_.authority, Durability::cached);
  write_file(folder_ / "cert.pem", credentials_.certificate, Durability::cached);
  write_file(folder_ / "key.pem", credentials_.key, Durability::cached);
  proxy_.open_way_out(folder_ / kWayOutSocket, [&hosts = hosts_](const std::string& target) {
    return hosts.etcd_peer_url(host_of_member_name(target));
  });
  std::string fatal_line;
  const Process::OnLine keep_fatal_line = [&](std::string_view line) {
    if (is_fatal_line(line)) fatal_line = fmt::format(": {}", line);
  };
  Process::Plan plan = plan_for(command());
  // These also replace a web proxy that the user has set. etcd dials its own client socket too.
  plan.environment.push_back(fmt::format("HTTPS_PROXY=http://{}", kWayOutSocket));
  plan.environment.emplace_back("NO_PROXY=.socket");
  plan.outputs = {keep_fatal_line, keep_fatal_line};
  plan.folder = folder_;
  Process process(loop_, std::move(plan));
  has_process_ = true;
  const Finally on_exit([this] { has_process_ = false; });
  // Every lease depends on etcd, which shares the cores with busy workers. Unprivileged users can't
  // raise a priority, and then this does nothing.
  setpriority(PRIO_PGRP, process.pid(), kNiceness);
  Scope watching;
  watching.spawn(watch_means_to_connect(process));
  const Exit exit = co_await process.wait();
  trouble_ = exit.describe() + fatal_line;
  if (!is_failing_ && !expects_removal_)
    monitoring::announce(LogLevel::warning, "this host's member of the ledger " + trouble_);
  is_failing_ = true;
}

/// A cleaner of old files may remove these. The member would then seem healthy on the connections
/// that it has, until the next fault needs a new one.
Task<> EtcdProcess::watch_means_to_connect(const Process& process) {
  constexpr std::array kNames{kClientSocket, kPeerSocket, kWayOutSocket, "cert.pem"};
  const auto is_missing = [this](const char* name) {
    return access((folder_ / name).c_str(), F_OK) != 0 && errno == ENOENT;
  };
  // etcd makes its sockets before it answers.
  while (!was_healthy_ || std::ranges::none_of(kNames, is_missing))
    co_await sleep(loop_, kFolderCheckPeriod);
  monitoring::announce(
      LogLevel::warning,
      fmt::format("files in {} were removed; replacing this host's member of the ledger",
                  folder_.string()));
  process.signal(SIGKILL);
}

std::vector<std::string> EtcdProcess::flags_to_join(const std::vector<EtcdMember>& members) const {
  std::set<std::string> hosts{hosts_.self};
  for (const EtcdMember& member : members) hosts.insert(member.host);
  std::vector<std::string> peers;
  peers.reserve(hosts.size());
  for (const std::string& host : hosts) peers.push_back(host + "=" + member_url(host));
  return {fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
          "--initial-cluster-state=existing"};
}

std::vector<std::string> EtcdProcess::command() const {
  const Url client = hosts_.etcd_client_url(hosts_.self);
  std::vector<std::string> command{
      program_, "--name=" + hosts_.self, "--data-dir=" + folder_.string(),
      fmt::format("--listen-client-urls=unix://{}", kClientSocket),
      fmt::format("--listen-peer-urls=unix://{}", kPeerSocket),
      "--advertise-client-urls=" + client.text(),
      "--initial-advertise-peer-urls=" + member_url(hosts_.self),
      // A member that was cut off must not force an election when it is back.
      "--pre-vote",
      // etcd's strict check would delay each new member by five seconds, and so a new store by
      // twenty. The controller checks for itself that a change keeps the quorum.
      "--strict-reconfig-check=false",
      // Enough for the list of the most workers that a job may have.
      "--max-request-bytes=4194304",
      // The defaults would keep 100,000 old records in memory and on disk.
      "--snapshot-count=1000", "--max-snapshots=2", "--max-wals=2"};
  // Nothing reads a member's files after it has ended.
  if (skips_fsync_) command.emplace_back("--unsafe-no-fsync");
  // With these credentials etcd dials the other members' proxies.
  for (const char* file : {"trusted-ca", "cert", "key"}) {
    command.push_back(fmt::format("--peer-{0}-file={0}.pem", file));
  }
  command.insert(command.end(), cluster_flags_.begin(), cluster_flags_.end());
  return command;
}

}  // namespace epocharray
