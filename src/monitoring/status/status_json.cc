#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "monitoring/status/status.h"

namespace epocharray::observe {

using nlohmann::json;

// nlohmann's macro for enums makes a static table, which exit() destroys under a worker's threads.
constexpr std::array kStageNames{"starting",  "recovering", "computing", "draining", "drained",
                                 "preparing", "prepared",   "left",      "stopped"};
static_assert(kStageNames.size() == size_t(Stage::stopped) + 1);

void to_json(json& to, Stage stage) { to = kStageNames.at(size_t(stage)); }

void from_json(const json& from, Stage& stage) {
  const auto name = std::ranges::find(kStageNames, from.get<std::string>());
  stage = name == kStageNames.end() ? Stage::starting : Stage(name - kStageNames.begin());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SmallCalls, count, seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Traffic, hits, misses, disk_read_bytes, disk_written_bytes,
                                   fetched_bytes)

void to_json(json& to, const Account& account) {
  to = {{"phase", account.phase}, {"epochs", account.epochs}, {"traffic", account.traffic}};
  for (size_t use = 0; use < kUses; ++use) to["seconds"][kUseNames[use]] = account.seconds[use];
  to["usage"] = account.usage.values;
  to["small_calls"] = account.small_calls;
}

void from_json(const json& from, Account& account) {
  account = {from.at("phase"), from.at("epochs"), {}, from.at("traffic")};
  for (size_t use = 0; use < kUses; ++use) {
    account.seconds[use] = from.at("seconds").at(kUseNames[use]);
  }
  from.at("usage").get_to(account.usage.values);
  from.at("small_calls").get_to(account.small_calls);
}

void to_json(json& to, const CheckoutTimes& times) {
  to = json::array();
  for (const CheckoutSlice& slice : times.slices) {
    to.push_back({{"unix_s", slice.unix_s},
                  {"seconds", slice.seconds},
                  {"checkouts", slice.checkouts},
                  {"waited", slice.waited()},
                  {"waits", slice.waits},
                  {"p99_ms", 1e3 * slice.wait_s_exceeded_by(slice.checkouts / 100)},
                  {"p99_of_waits_ms", 1e3 * slice.wait_s_exceeded_by(slice.waited() / 100)},
                  {"max_ms", 1e3 * slice.wait_s_exceeded_by(0)},
                  {"interrupted", slice.interrupted},
                  {"longest_interrupted_s", slice.longest_interrupted_s}});
  }
}

void from_json(const json& from, CheckoutTimes& times) {
  for (const json& slice : from) {
    times.add({slice.at("unix_s"), slice.at("seconds"), slice.at("checkouts"), slice.at("waits"),
               slice.at("interrupted"), slice.at("longest_interrupted_s")});
  }
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Straggler, worker, epochs, delay_s, machine)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HotBlock, block, phase, requests)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Abort, generation, unix_s, phase, cause, lost_s, recovery_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(History, timeline, phases, stragglers, slow_machines, hot_blocks,
                                   aborts, earlier_aborts, checkouts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunProgress, words, fraction_done, seconds_left)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WorkerState, name, stage, silent_s, rank, members, machines,
                                   copies, generation, epoch, phase, phase_s, trouble, repairing,
                                   run, items_done, items, disk_quota_bytes, traffic, counters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Update, state, news)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Status, program, started_unix_s, seconds, outcome, workers,
                                   silent_hosts, recent_traffic, recent_s, history)

namespace {

/// Names and causes come from users, and need not be UTF-8.
std::string dump(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

template <class T>
json or_null(const std::optional<T>& value) {
  return value ? json(*value) : json();
}

/// The slowest 1% of the checkouts that waited, in the time before an abort and in that after it.
json waits_around(const Abort& abort, const CheckoutTimes& checkouts) {
  constexpr double kSpanSeconds = 20;
  json waits = json::object();
  for (const auto& [name, from] : {std::pair("p99_of_waits_before_ms", abort.unix_s - kSpanSeconds),
                                   std::pair("p99_of_waits_after_ms", abort.unix_s)}) {
    const CheckoutSlice span = checkouts.waits_between(from, from + kSpanSeconds);
    if (span.waited() > 0) waits[name] = 1e3 * span.wait_s_exceeded_by(span.waited() / 100);
  }
  return waits;
}

}  // namespace

std::string name_of(Stage stage) { return json(stage); }

std::string to_line(const Update& update) { return dump(update); }

std::string to_line(const Status& status) {
  const Summary summary(status);
  const WorkerState& job = summary.foremost;
  json waiting_for = json::array();
  for (const size_t index : summary.waiting_for) waiting_for.push_back(status.workers[index].name);
  json all = status;
  for (size_t index = 0; index < status.history.aborts.size(); ++index) {
    all["history"]["aborts"][index].update(
        waits_around(status.history.aborts[index], status.history.checkouts));
  }
  all.update({{"state", summary.state},
              {"exit_code", or_null(status.exit_code)},
              {"phase", job.phase},
              {"epoch", job.epoch},
              {"generation", job.generation},
              {"members", job.members},
              {"machines", job.machines},
              {"copies", job.copies},
              {"repairing", summary.repairing},
              {"trouble", job.trouble},
              {"fraction_done", or_null(summary.fraction_done)},
              {"seconds_left", or_null(summary.seconds_left)},
              {"run", job.run.words.empty() ? json() : json(job.run)},
              {"hit_rate", or_null(hit_rate(status.recent_traffic))},
              {"disk_bytes", summary.disk_bytes},
              {"disk_quota_bytes", summary.disk_quota_bytes},
              {"waiting_for", waiting_for}});
  return dump(all);
}

std::optional<Update> parse_update(std::string_view line) try {
  return json::parse(line).get<Update>();
} catch (const json::exception&) {
  return std::nullopt;
}

std::optional<Status> parse_status(std::string_view line) try {
  const json all = json::parse(line);
  auto status = all.get<Status>();
  if (!all.at("exit_code").is_null()) status.exit_code = all.at("exit_code").get<int>();
  return status;
} catch (const json::exception&) {
  return std::nullopt;
}

}  // namespace epocharray::observe
