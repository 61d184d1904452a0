#include "launcher/link/launcher_link.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/log.h"
#include "base/threads.h"
#include "epocharray/errors.hpp"
#include "launcher/link/checked_json.h"
#include "launcher/link/command.h"
#include "launcher/link/folder_checks.h"
#include "launcher/link/lease_holder.h"
#include "launcher/link/loaded_code.h"
#include "launcher/link/store_folder.h"
#include "storage/store/files.h"

template <>
struct nlohmann::adl_serializer<std::chrono::milliseconds> {
  static void to_json(json& to, std::chrono::milliseconds time) { to = time.count(); }
  static void from_json(const json& from, std::chrono::milliseconds& time) {
    time = std::chrono::milliseconds(from.get<int64_t>());
  }
};

namespace epocharray {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Command, digest, name, resume_digest, is_own)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FolderCheck, run, name, place, is_same)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Inputs, variables, files, contents, stamps, own_variables,
                                   folder_checks, may_differ, folders, left_behind, previous_job)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EarlierLaunch, launch, fate, other_variables)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LastBarrier, generation, ranks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobEnd, barrier, hosts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckpointSettings, folder, leaves_folder, abandoned_head,
                                   may_go_back, run_going_back, surviving_workers, interval, keep,
                                   blocks_commits, from, request_folder)

// Everything but the secret and the command's words. These have variables of their own, so that the
// settings' variable is safe to print.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(
    Settings, checkpoint, name, machine, rack, is_rack_a_hint, launch, command, inputs,
    listed_hosts, expected_workers, start_order, expected_machines, start, spares_saved_run,
    spoils_saved_run, only_reads, drops_arrays, is_search, earlier_launches, data_folder,
    folder_place, shared_disk, ledger_folder, etcd_endpoints, etcd_prefix, etcd_cluster_id,
    launcher_url, host, port, tls, cache_bytes, disk_bytes, block_bytes, threads, hot_relief,
    machine_sharing, scrub_bytes_per_s, failure_timeout, save_interval, start_timeout,
    unavailable_timeout, leaves_two_copies, ask_after_epoch, is_marked, mark_series, has_opening,
    job_began_at, ended_processes, replayed_barrier, adapts_timeouts, launcher_port,
    workers_on_host)

namespace {

constexpr const char* kSettingsVariable = "EPOCHARRAY_SETTINGS";
constexpr const char* kCommandVariable = "EPOCHARRAY_COMMAND";
constexpr const char* kSecretVariable = "EPOCHARRAY_SECRET";
/// By Report::Kind. A constant, since reports are sent while exit() destroys static objects.
constexpr std::array kReportKinds{
    "code",        "output",        "run",     "joining", "lease_holder",  "running",
    "saved_phase", "keeps_syncing", "failure", "result",  "no_ledger",     "leaving",
    "job_end",     "left",          "retired", "drained", "nothing_to_do", "rerun",
    "exit",        "checkpoint",    "folder",  "update"};
static_assert(kReportKinds.size() == size_t(Report::Kind::update) + 1);

constexpr std::array kPathSettings{"/data_folder", "/ledger_folder", "/checkpoint/folder",
                                   "/checkpoint/from", "/checkpoint/request_folder"};
using Pointer = nlohmann::json::json_pointer;

std::string text_of(const Settings& settings) {
  nlohmann::json json = settings;
  for (const char* name : kPathSettings) json[Pointer(name)] = json_of_path(json[Pointer(name)]);
  return json.dump();
}

Settings settings_in(const char* text) {
  nlohmann::json json = nlohmann::json::parse(text);
  for (const char* name : kPathSettings) json[Pointer(name)] = path_in(json.at(Pointer(name)));
  return json;
}

Modules g_modules;  // It is complete before the process joins.
std::atomic<bool> g_has_joined = false;
std::atomic<bool> g_has_left = false;
std::atomic<bool> g_is_success_denied = false;

bool has_launcher() {
  // A wrapper script may have closed the descriptor, and one of our files may now have its number.
  struct stat status {};
  // Asked only once, since the program may change its environment while another thread reports.
  static const bool was_launched = getenv(kSettingsVariable) != nullptr;
  return was_launched && fstat(kReportDescriptor, &status) == 0 && S_ISFIFO(status.st_mode);
}

/// False if there is no launcher to hear it.
bool send(const Report& report) {
  if (!has_launcher()) return false;
  const nlohmann::json json{{"kind", kReportKinds.at(size_t(report.kind))}, {"text", report.text}};
  const std::string line =
      json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
  static std::mutex one_line_at_a_time;
  const std::lock_guard lock(one_line_at_a_time);
  return write_all(kReportDescriptor, line);
}

/// The launcher kills only the process group that it made, which `timeout` and `setsid` leave. But
/// it closes its end of the pipe when the worker's script ends, or when it dies itself.
void die_when_unheard() {
  const int pipe = fcntl(kReportDescriptor, F_DUPFD_CLOEXEC, kReportDescriptor + 1);
  if (pipe < 0) throw_errno("copy", "the pipe to the launcher");
  const NoSignals no_signals;
  start_thread([pipe] {
    pthread_setname_np(pthread_self(), "ea-launcher");
    pollfd closed{.fd = pipe};
    while (poll(&closed, 1, -1) < 0) continue;
    if ((closed.revents & POLLERR) != 0) kill(getpid(), SIGKILL);
  }).detach();
}

[[noreturn]] void exit_after(Report::Kind kind) {
  std::fflush(nullptr);
  send({kind});
  std::_Exit(kExitRestartMe);
}

}  // namespace

std::optional<Settings> settings_from_launcher() {
  const char* text = getenv(kSettingsVariable);
  const char* secret = getenv(kSecretVariable);
  if (text == nullptr || secret == nullptr) return std::nullopt;
  try {
    Settings settings = settings_in(text);
    settings.secret = secret;
    if (const char* words = getenv(kCommandVariable)) settings.command.words = words;
    if (!settings.command.name.empty() && settings.command.digest == 0) {
      leave_out_wrappers(settings, arguments_of_process());
    }
    add_modules(settings.inputs, g_modules);
    return settings;
  } catch (const nlohmann::json::exception& error) {
    throw UsageError(
        fmt::format("the launcher and this program are of different versions of epocharray ({})",
                    error.what()));
  }
}

static std::optional<StoreFolder>& standalone_folder() {
  // Never destroyed, since a static Job may end later.
  static auto* const folder = new std::optional<StoreFolder>;
  [[maybe_unused]] static const int once = std::atexit(release_standalone_folder);
  return *folder;
}

void release_standalone_folder() { standalone_folder().reset(); }

Settings standalone_settings() {
  std::optional<StoreFolder>& folder = standalone_folder();
  const char* chosen = getenv("EPOCHARRAY_DIR");
  const char* path = chosen != nullptr && *chosen != '\0' ? chosen : "epocharray-store";
  check_is_for_one_host(path);
  check_has_no_checkpoints(path);
  folder.emplace(path);
  Settings worker = lay_out_workers(*folder, {.workers = 1}).front();
  const auto has = [&](const char* name) {
    return std::filesystem::exists(std::filesystem::path(worker.data_folder) / name);
  };
  if (!std::filesystem::exists(worker.ledger_folder) &&
      std::ranges::none_of(std::span(store::kFileNames).first(store::kManifestFiles), has)) {
    check_has_no_blocks(worker, path);
  }
  return worker;
}

void report_failure(const std::string& cause) {
  if (!send({Report::Kind::failure, cause})) fmt::print(stderr, "epocharray: {}\n", cause);
}

void deny_success() { g_is_success_denied = !has_launcher(); }

bool is_success_denied() { return g_is_success_denied; }

void report_result(const std::string& text) {
  if (!send({Report::Kind::result, text})) fmt::print("{}\n", text);
}

void report_output(const std::string& file) {
  // A module that the run's first job had not imported is still code.
  const auto is_it = [&](const auto& module) {
    std::error_code ignored;
    return std::filesystem::equivalent(module.second, file, ignored);
  };
  if (std::ranges::none_of(g_modules, is_it)) send({Report::Kind::output, file});
}

void report_code(const std::string& file, const std::string& module_name) {
  if (!module_name.empty() && !g_has_joined) g_modules[module_name] = file;
  std::error_code ignored;
  send({Report::Kind::code, std::filesystem::absolute(file, ignored)});
}

void report_run(uint64_t run) { send({Report::Kind::run, std::to_string(run)}); }

void ask_about_folder(uint64_t run, const std::string& name) {
  send({Report::Kind::folder, fmt::format("{} {}", run, name)});
}

void report_joining() {
  if (g_has_left) throw UsageError(kJoinedTwice);
  g_has_joined = true;
  g_is_success_denied = false;
  if (!has_launcher()) return;
  note_libraries();
  if (!send({Report::Kind::joining, std::to_string(getpid())})) {
    if (errno == EPIPE) kill(getpid(), SIGKILL);  // The launcher has ended before we came so far.
    return;
  }
  static std::once_flag once;
  std::call_once(once, die_when_unheard);
}

bool report_no_ledger(const std::string& trouble) {
  if (launcher_has_caught_up()) send({Report::Kind::no_ledger, trouble});
  return has_launcher();
}

void report_lease_holder(uint64_t process) {
  send({Report::Kind::lease_holder, LeaseHolder::of_this_process(process).text()});
}

void report_running(uint64_t job_began_at) {
  send({Report::Kind::running, std::to_string(job_began_at)});
}

void report_commit(bool is_of_phase) {
  // A program's first syncs may be those of its setup, which every restart repeats.
  constexpr uint64_t kSyncsOfSetup = 2;
  static std::atomic<uint64_t> phases = 0;
  static std::atomic<uint64_t> syncs = 0;
  if (is_of_phase && phases++ == 0) send({Report::Kind::saved_phase});
  if (!is_of_phase && syncs++ == kSyncsOfSetup) send({Report::Kind::keeps_syncing});
}

void report_leaving(const std::string& result) { send({Report::Kind::leaving, result}); }

void report_job_end(const JobEnd& end) {
  send({Report::Kind::job_end, nlohmann::json(end).dump()});
}

void report_left() {
  g_has_left = getenv(kSettingsVariable) != nullptr;
  send({Report::Kind::left});
}

void report_checkpoint(const std::string& news) { send({Report::Kind::checkpoint, news}); }

void report_exit(int code) { send({Report::Kind::exit, std::to_string(code)}); }

void exit_for_broken_disk(const std::string& cause) {
  report_failure(cause);
  report_exit(kExitRestartMe);
  std::_Exit(kExitRestartMe);
}

void exit_to_start_again(const std::string& why) {
  write_log_line(LogLevel::warning, why);
  exit_after(Report::Kind::rerun);
}

void retire() {
  write_log_line(LogLevel::info, "the job has finished without this worker");
  exit_after(Report::Kind::retired);
}

void exit_as_drained() { exit_after(Report::Kind::drained); }

void exit_with_nothing_to_do() { exit_after(Report::Kind::nothing_to_do); }

void exit_as_unfit(const std::string& cause) {
  std::fflush(nullptr);
  report_failure(cause);
  std::_Exit(EXIT_FAILURE);
}

void report_update(const std::string& line) { send({Report::Kind::update, line}); }

bool launcher_has_caught_up() {
  int unread_bytes = 0;
  return has_launcher() && ioctl(kReportDescriptor, FIONREAD, &unread_bytes) == 0 &&
         unread_bytes == 0;
}

std::vector<std::string> worker_environment(const Settings& settings) {
  return {fmt::format("{}={}", kSettingsVariable, text_of(settings)),
          fmt::format("{}={}", kSecretVariable, settings.secret),
          fmt::format("{}={}", kCommandVariable, settings.command.words),
          // For wrapper scripts, which have no JSON parser.
          fmt::format("EPOCHARRAY_WORKER={}", settings.start_order),
          fmt::format("EPOCHARRAY_MACHINE={}", settings.machine)};
}

void replace_own_settings(const Settings& settings) {
  for (const std::string& variable : worker_environment(settings)) {
    const size_t equals = variable.find('=');
    setenv(variable.substr(0, equals).c_str(), variable.substr(equals + 1).c_str(), 1);
  }
}

std::optional<JobEnd> parse_job_end(std::string_view text) try {
  JobEnd end = nlohmann::json::parse(text);
  return end.hosts.empty() ? std::nullopt : std::optional(std::move(end));
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

std::optional<Report> parse_report(std::string_view line) {
  try {
    const auto json = nlohmann::json::parse(line);
    const auto kind = std::ranges::find(kReportKinds, json.at("kind").get<std::string>());
    if (kind == kReportKinds.end()) return std::nullopt;
    return Report{Report::Kind(kind - kReportKinds.begin()), json.at("text")};
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace epocharray
