#include "hosts/etcd_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <csignal>

#include "epocharray/errors.hpp"
#include "launch/announce.h"
#include "launch/job_options.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// etcd takes a Unix socket's name only in the form of HOST:PORT, and makes it in its working
/// folder.
constexpr const char* kClientSocket = "client:0";
constexpr const char* kPeerSocket = "peer:0";
constexpr const char* kOriginFile = "origin";
constexpr const char* kLogFolder = "member/wal";
constexpr Duration kRestartDelay = 1s;
/// If the launcher is killed, a snapshot from so shortly before would pass for current.
constexpr Duration kMarkPeriod = 20ms;
constexpr Duration kFolderCheckPeriod = 100ms;
constexpr Duration kShortRun = 5s;
constexpr int kShortRunsToFail = 3;
constexpr int kMostCores = 4;
constexpr int kNiceness = -5;

/// Beside this program, where `make dist` puts it, or else in PATH.
fs::path find_etcd() {
  std::vector<std::string> folders;
  const char* path = getenv("PATH");
  boost::split(folders, std::string(path ? path : "/usr/bin"), boost::is_any_of(":"));
  folders.insert(folders.begin(), fs::read_symlink("/proc/self/exe").parent_path());
  for (const fs::path folder : folders) {
    if (access((folder / "etcd").c_str(), X_OK) == 0) return fs::absolute(folder / "etcd");
  }
  throw UsageError("etcd was not found: install etcd-server, or name the site's with --etcd");
}

/// Later minor versions keep the API and the options that we use. 3.4 was the first with learners.
void check_version(const fs::path& program) {
  const std::string text = output_of({program, "--version"});
  int major = 0, minor = 0;
  sscanf(text.c_str(), "etcd Version: %d.%d", &major, &minor);
  if (major == 3 && minor >= 4 && minor <= 6) return;
  throw UsageError(fmt::format(
      "{} says '{}', and epocharray needs etcd 3.4 to 3.6. Install one (apt install etcd-server), "
      "or use the site's with --etcd",
      program.string(), text.substr(0, text.find('\n'))));
}

/// etcd can't listen where a killed one has left its socket.
void remove_sockets(const fs::path& folder) {
  std::error_code ignored;
  for (const char* socket : {kClientSocket, kPeerSocket}) fs::remove(folder / socket, ignored);
}

/// By default Go lets its heap grow to twice what is live, and keeps a cache for every core.
std::vector<std::string> go_settings() {
  return {"GOGC=25", fmt::format("GOMAXPROCS={}", std::min(usable_cores(), kMostCores))};
}

/// The lines in which etcd says why it stops.
bool is_last_word(std::string_view line) {
  return line.starts_with("panic:") || boost::contains(line, " C | ") ||
         boost::contains(line, "permanently removed");
}

bool is_copy_or_put_back(const fs::path& folder, const std::string& origin, const LogEnd& end,
                         const std::optional<LogMark::Written>& marked) {
  return origin != identity_of(folder) || (marked && end.written < *marked);
}

}  // namespace

EtcdProcess::EtcdProcess(RealLoop& loop, const HostList& hosts, const std::string& secret,
                         const fs::path& folder)
    : loop_(loop),
      hosts_(hosts),
      credentials_(derive_credentials(secret, hosts.self)),
      proxy_({{hosts.etcd_client_url(hosts.self), folder / kClientSocket},
              {hosts.etcd_peer_url(hosts.self), folder / kPeerSocket}},
             tls_from_secret(secret, hosts.self)),
      folder_(folder),
      program_(find_etcd()),
      mark_(folder) {
  check_version(program_);
  if (fs::exists(log_folder()) && !hold_if_in_doubt()) release();
}

EtcdProcess::~EtcdProcess() {
  running_.clear();
  mark_log();
  remove_sockets(folder_);
}

fs::path EtcdProcess::origin_file() const { return folder_ / kOriginFile; }
fs::path EtcdProcess::log_folder() const { return folder_ / kLogFolder; }

bool EtcdProcess::hold_if_in_doubt() {
  const std::optional<std::string> origin = read_file(origin_file());
  if (!origin || !fs::exists(log_folder())) return false;
  log_end_ = EtcdLog(log_folder()).find_end();
  const std::optional<LogMark::Written> marked = mark_.read();
  const bool old = is_copy_or_put_back(folder_, *origin, log_end_, marked);
  is_held_ = old || !marked;
  if (is_held_) was_old_ = old;
  return is_held_;
}

void EtcdProcess::release() {
  is_held_ = false;
  running_.spawn(keep_running({}));
}

MemberState EtcdProcess::state() const {
  if (is_held_) return MemberState::held;
  const bool keeps_failing =
      short_runs_ >= kShortRunsToFail && loop_.now() < started_at_ + kShortRun;
  return is_member() && !keeps_failing ? MemberState::running : MemberState::none;
}

void EtcdProcess::mark_log() {
  if (!log_) return;
  const LogEnd end = log_->find_end();
  if (std::exchange(log_end_, end).written != end.written) mark_.write(end.written);
}

Task<> EtcdProcess::keep_marking_log() {
  for (;;) {
    mark_log();
    co_await sleep(loop_, kMarkPeriod);
  }
}

void EtcdProcess::found(uint64_t ledger) {
  retire();
  running_.spawn(keep_running({fmt::format("--initial-cluster={}={}", hosts_.self,
                                           hosts_.etcd_peer_url(hosts_.self).text()),
                               fmt::format("--initial-cluster-token={:x}", ledger),
                               "--initial-cluster-state=new"}));
}

void EtcdProcess::join(const std::vector<EtcdMember>& members) {
  retire();
  std::vector<std::string> peers;
  peers.reserve(members.size());
  for (const EtcdMember& member : members) {
    peers.push_back(member.host + "=" + hosts_.etcd_peer_url(member.host).text());
  }
  running_.spawn(keep_running({fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                               "--initial-cluster-state=existing"}));
}

void EtcdProcess::retire() {
  running_.clear();
  is_held_ = was_old_ = false;
  log_.reset();
  mark_.erase();
  short_runs_ = 0;
  fs::remove_all(folder_);
}

Task<> EtcdProcess::keep_running(std::vector<std::string> first_start) {
  for (bool is_restart = false;; is_restart = true) {
    std::string ending;
    started_at_ = loop_.now();
    try {
      // Should its data vanish from now on, it must not come back under the same id, having
      // forgotten its votes. It stays down until the keeper replaces it.
      if (is_restart && fs::exists(log_folder())) first_start.clear();
      if (is_restart && hold_if_in_doubt()) co_return;
      ending = co_await run_once(first_start);
    } catch (const std::exception& error) {
      ending = fmt::format("can't start: {}", error.what());
    }
    if (!is_restart) announce("this host's member of the ledger " + ending);
    short_runs_ = loop_.now() < started_at_ + kShortRun ? short_runs_ + 1 : 0;
    co_await sleep(loop_, kRestartDelay);
  }
}

Task<std::string> EtcdProcess::run_once(const std::vector<std::string>& first_start) {
  if (first_start.empty() && !fs::exists(log_folder())) co_return "has lost its data";
  write_credentials();
  remove_sockets(folder_);
  const std::string identity = identity_of(folder_);
  if (read_file(origin_file()) != identity) {
    replace_file(origin_file(), identity, Durability::synced);
  }
  std::string last_word;
  const Process::OnLine keep_last_word = [&](std::string_view line) {
    if (is_last_word(line)) last_word = fmt::format(": {}", line);
  };
  Process::Plan plan{.command = command(),
                     .environment = go_settings(),
                     .outputs = {keep_last_word, keep_last_word},
                     .folder = folder_};
  plan.command.insert(plan.command.end(), first_start.begin(), first_start.end());
  log_.emplace(log_folder());
  log_end_ = {};
  Scope marking;
  marking.spawn(keep_marking_log());
  Process process(loop_, std::move(plan));
  // Every lease hangs on it, and it shares the cores with busy workers. Most users may not do this.
  setpriority(PRIO_PGRP, process.pid(), kNiceness);
  Scope watching;
  watching.spawn(kill_when_files_are_lost(process));
  const Exit exit = co_await process.wait();
  mark_log();
  log_.reset();
  co_return exit.describe() + last_word;
}

/// The member would go on voting with a log that no restart can find.
Task<> EtcdProcess::kill_when_files_are_lost(const Process& process) {
  std::error_code ignored;
  while (!fs::exists(log_folder(), ignored)) co_await sleep(loop_, kFolderCheckPeriod);
  const Descriptor log(open(log_folder().c_str(), O_RDONLY | O_CLOEXEC));
  while (is_open_as(log, log_folder())) co_await sleep(loop_, kFolderCheckPeriod);
  announce("the folder of this host's member of the ledger was removed or replaced; stopping it");
  process.signal(SIGKILL);
}

std::vector<std::string> EtcdProcess::command() const {
  const Url client = hosts_.etcd_client_url(hosts_.self);
  const Url peer = hosts_.etcd_peer_url(hosts_.self);
  std::vector<std::string> command{
      program_, "--name=" + hosts_.self, "--data-dir=" + folder_.string(),
      fmt::format("--listen-client-urls=unix://{}", kClientSocket),
      fmt::format("--listen-peer-urls=unix://{}", kPeerSocket),
      "--advertise-client-urls=" + client.text(), "--initial-advertise-peer-urls=" + peer.text(),
      // A member that was cut off must not force an election when it is back.
      "--pre-vote",
      // etcd's check would hold each change of members for five seconds. mending.h makes its own.
      "--strict-reconfig-check=false",
      // The defaults would keep 100,000 old records in memory and on disk.
      "--snapshot-count=1000", "--max-snapshots=2", "--max-wals=2"};
  // With these it dials the other members' proxies.
  for (const char* file : {"trusted-ca", "cert", "key"}) {
    command.push_back(fmt::format("--peer-{0}-file={0}.pem", file));
  }
  return command;
}

void EtcdProcess::write_credentials() const {
  make_private_folder(folder_);
  write_file(folder_ / "trusted-ca.pem", credentials_.authority, Durability::cached);
  write_file(folder_ / "cert.pem", credentials_.certificate, Durability::cached);
  write_file(folder_ / "key.pem", credentials_.key, Durability::cached);
}

}  // namespace epocharray
