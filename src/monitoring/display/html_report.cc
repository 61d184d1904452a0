#include <fmt/chrono.h>
#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "monitoring/display/report_style.h"
#include "monitoring/display/units.h"
#include "monitoring/display/views.h"

namespace epocharray::monitoring {
namespace {

constexpr std::array<const char*, kUses> kUseLabels{
    "computing",          "waiting for reads", "waiting for claims", "waiting to write",
    "waiting for others", "in the sync",       "lost to aborts"};
constexpr std::array<const char*, kCoreUses> kCoreUseLabels{
    "in the workers",     "in the kernel for them",  "in interrupts (the network)",
    "in other processes", "taken by the hypervisor", "idle"};
/// Phases with a smaller share of the run are put into one row.
constexpr double kLeastShareForRow = 0.005;
/// How much of the timeline's width one letter of a label takes.
constexpr double kShareOfLetter = 0.0065;
/// A phase gets advice if it spent this much of its time in at least so many small calls.
constexpr double kLeastShareForAdvice = 0.25;
constexpr uint64_t kLeastCallsForAdvice = 100;
constexpr size_t kMaxStragglerRows = 8;

std::string escaped(std::string_view text) {
  std::string html;
  for (const char c : text) {
    const bool is_markup = c == '<' || c == '>' || c == '&' || c == '"';
    html += is_markup ? fmt::format("&#{};", int(c)) : std::string(1, c);
  }
  return html;
}

std::string base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()),
                              int(bytes.size())));
  return text;
}

std::string date_text(double unix_s) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S} UTC", fmt::gmtime(static_cast<std::time_t>(unix_s)));
}

std::string row(const auto&... cells) {
  return "<tr>" + (fmt::format("<td>{}</td>", cells) + ...) + "</tr>\n";
}

std::string section(const char* title, const std::string& note, const std::string& body) {
  return fmt::format("<section><h2>{}</h2><p class=note>{}</p>\n{}</section>\n", title, note, body);
}

std::string table(const char* kind, std::initializer_list<const char*> heads,
                  const std::string& rows) {
  if (rows.empty()) return "<p>None.</p>";
  return fmt::format("<div class=scroll><table class={}><tr><th>{}</th></tr>\n{}</table></div>",
                     kind, fmt::join(heads, "</th><th>"), rows);
}

/// A bar with one coloured part for each use. The parts stretch to fill their container, whether
/// that is a row or a column.
std::string stack(const Account& account) {
  std::string parts;
  for (size_t use = 0; use < kUses; ++use) {
    const double share = account.seconds[use] / account.total_s();
    if (!(share >= 0.001)) continue;
    parts += fmt::format(R"(<i class={} style="flex:{:.1f}" title="{}: {} {}"></i>)",
                         kUseNames[use], share * 100, escaped(account.phase),
                         time_text(account.seconds[use]), kUseLabels[use]);
  }
  return parts;
}

std::string tiles(const Status& status, const Summary& summary, const Account& total) {
  const auto tile = [](const std::string& figure, const std::string& caption) {
    return fmt::format("<div><b>{}</b>{}</div>", figure, caption);
  };
  const WorkerState& job = summary.foremost;
  const Traffic& traffic = total.traffic;
  const size_t aborts = status.history.aborts.size() + status.history.earlier_aborts;
  return "<div class=tiles>" + tile(time_text(status.seconds), "from start to end") +
         tile(count_text(job.members, "worker"), "on " + count_text(job.machines, "machine")) +
         tile(count_text(total.epochs, "epoch"), "and " + count_text(aborts, "abort")) +
         tile(percent_text(hit_rate(traffic)), "of reads hit the cache") +
         tile(bytes_text(traffic.disk_read_bytes + traffic.disk_written_bytes),
              "to and from disks") +
         tile(bytes_text(traffic.fetched_bytes), "fetched from peers") + "</div>\n";
}

std::string timeline(const History& history, const Account& total) {
  std::string legend;
  for (size_t use = 0; use < kUses; ++use) {
    legend += fmt::format("<span><i class={}></i>{} <b>{}</b></span>", kUseNames[use],
                          kUseLabels[use], percent_text(total.seconds[use] / total.total_s()));
  }
  std::string columns;
  for (const Account& span : history.timeline) {
    const double share = span.total_s() / total.total_s();
    const bool has_room = share >= kShareOfLetter * double(std::min<size_t>(span.phase.size(), 6));
    columns += fmt::format(R"(<div style="flex:{:.3f}"><div>{}</div><span>{}</span></div>)"
                           "\n",
                           share * 100, stack(span), has_room ? escaped(span.phase) : "");
  }
  return section(
      "Where the time went",
      fmt::format("The {} of committed epochs, from left to right. Each column is a "
                  "phase, divided as the average compute thread spent it.",
                  time_text(total.total_s())),
      fmt::format("<div class=timeline>{}</div><div class=legend>{}</div>", columns, legend));
}

/// Brief phases are added up into one last row.
std::vector<Account> phases_to_show(const History& history, const Account& total) {
  std::vector<Account> phases;
  Account brief;
  for (const Account& phase : history.phases) {
    if (phase.total_s() >= kLeastShareForRow * total.total_s()) {
      phases.push_back(phase);
    } else {
      brief += phase;
    }
  }
  brief.phase = fmt::format("({})", count_text(history.phases.size() - phases.size(), "brief one"));
  if (brief.epochs != 0) phases.push_back(brief);
  return phases;
}

std::string phase_table(const std::vector<Account>& phases) {
  const double longest_s = std::ranges::max(phases, {}, &Account::total_s).total_s();
  std::string rows;
  for (const Account& phase : phases) {
    const Traffic& traffic = phase.traffic;
    rows += row(escaped(phase.phase),
                fmt::format(R"(<div class=bar style="width:{:.1f}%">{}</div>)",
                            phase.total_s() / longest_s * 100, stack(phase)),
                time_text(phase.total_s()), phase.epochs, percent_text(hit_rate(traffic)),
                bytes_text(traffic.disk_read_bytes), bytes_text(traffic.disk_written_bytes),
                bytes_text(traffic.fetched_bytes));
  }
  return section(
      "Phases", "Phases of the same name are added up. Point at a colour for its time.",
      table("phases", {"Phase", "", "Time", "Epochs", "Hits", "Read", "Written", "Fetched"}, rows));
}

/// Empty unless some phase spent much of its time in single small calls.
std::string advice_table(const std::vector<Account>& phases) {
  constexpr std::array kCalls{"read", "write"};
  constexpr std::array kAdvice{
      "Collect the indices and call gather (in Python, a[ids]), or read whole ranges.",
      "Collect the records and call scatter (in Python, a[ids] = values). For sums, use "
      "accumulate."};
  std::string rows;
  for (const Account& phase : phases) {
    for (const SmallCalls::Kind kind : {SmallCalls::reads, SmallCalls::writes}) {
      const SmallCalls& calls = phase.small_calls[kind];
      const double share = calls.seconds / phase.total_s();
      if (share < kLeastShareForAdvice || calls.count < kLeastCallsForAdvice) continue;
      rows +=
          row(escaped(phase.phase), count_text(calls.count, std::string("small ") + kCalls[kind]),
              percent_text(share), kAdvice[kind]);
    }
  }
  if (rows.empty()) return "";
  return section("Phases that are slow through single small calls",
                 "Each such call waits for a disk or a peer by itself. A batch waits once.",
                 table("plain", {"Phase", "Calls", "Of its time", "What to use instead"}, rows));
}

double sum_of(const std::array<double, kCoreUses>& seconds) {
  return std::accumulate(seconds.begin(), seconds.end(), 0.0);
}

/// The wait in which the compute threads spent most of their time.
const char* main_wait(const Account& account) {
  const auto waits = std::span(account.seconds).subspan(1);
  return kUseLabels[1 + (std::ranges::max_element(waits) - waits.begin())];
}

std::string core_table(const std::vector<Account>& phases, const Account& total) {
  const auto all = total.usage.core_seconds();
  if (sum_of(all) == 0) return "";
  std::string legend;
  for (size_t use = 0; use < kCoreUses; ++use) {
    legend += fmt::format("<span><i class={}></i>{} <b>{}</b></span>", kCoreUseNames[use],
                          kCoreUseLabels[use], percent_text(all[use] / sum_of(all)));
  }
  std::string rows;
  for (const Account& phase : phases) {
    const auto seconds = phase.usage.core_seconds();
    if (sum_of(seconds) == 0) continue;
    std::string parts;
    for (size_t use = 0; use < kCoreUses; ++use) {
      parts += fmt::format(R"(<i class={} style="flex:{:.1f}" title="{} {}"></i>)",
                           kCoreUseNames[use], seconds[use] / sum_of(seconds) * 100,
                           time_text(seconds[use]), kCoreUseLabels[use]);
    }
    rows += row(escaped(phase.phase), fmt::format("<div class=bar>{}</div>", parts),
                time_text(sum_of(seconds)), percent_text(seconds.back() / sum_of(seconds)),
                main_wait(phase), bytes_text(phase.usage.values[HostUsage::host_bytes_sent]));
  }
  return section(
      "Where the cores went",
      "Every core of every host, as the kernel counted them, and what the network interfaces sent.",
      table("phases", {"Phase", "", "Core time", "Idle", "Longest wait", "Sent"}, rows) +
          fmt::format("<div class=legend>{}</div>", legend));
}

std::string sick_machine_table(std::span<const SickMachine> machines) {
  constexpr size_t kMaxRows = 40;
  if (machines.empty()) return "";
  std::string rows;
  const size_t shown = std::min(machines.size(), kMaxRows);
  for (const SickMachine& sick : machines.first(shown)) {
    rows += row(escaped(sick.machine), escaped(sick.part), fmt::format("{:.0f}", sick.slowdown),
                time_text(sick.seconds), treatment_of(sick));
  }
  const size_t more = machines.size() - shown;
  return section(
      "Sick machines",
      "Have these looked at." + (more == 0 ? "" : fmt::format(" {} more are left out.", more)),
      table("plain", {"Machine", "Part", "Times as slow as the others'", "For", "In the end"},
            rows));
}

std::string wait_table(const std::vector<TotalWait>& waits) {
  if (waits.empty()) return "";
  std::string rows;
  for (const TotalWait& wait : waits)
    rows += row(escaped(wait.machine), escaped(wait.part), time_text(wait.seconds));
  return section("What the job waited for",
                 "In syncs, at the ends of loops, and in calls that took over a second.",
                 table("plain", {"Machine", "Part", "Wait of the average worker"}, rows));
}

std::string slow_machine_table(const History& history) {
  std::string rows;
  for (size_t i = 0; i < std::min(history.slow_machines.size(), kMaxStragglerRows); ++i) {
    const Straggler& slow = history.slow_machines[i];
    rows += row(escaped(slow.machine), slow.epochs, time_text(slow.delay_s));
  }
  return section("Slowest machines",
                 "How long others waited for it: for its answers, its work or its disk.",
                 table("plain", {"Machine", "Times last", "Delay in all"}, rows));
}

std::string straggler_table(const History& history) {
  std::string rows;
  for (size_t i = 0; i < std::min(history.stragglers.size(), kMaxStragglerRows); ++i) {
    const Straggler& straggler = history.stragglers[i];
    rows += row(escaped(straggler.worker), straggler.epochs, time_text(straggler.delay_s));
  }
  return section("Stragglers", "Who came last to a sync, and how long after the average worker.",
                 table("plain", {"Worker", "Times last", "Delay in all"}, rows));
}

std::string hot_block_table(const History& history) {
  std::string rows;
  for (const HotBlock& hot : history.hot_blocks) {
    rows += row(escaped(hot.block), escaped(hot.phase), hot.requests);
  }
  return section("Hottest blocks", "The most requests that peers made for one block in an epoch.",
                 table("plain", {"Block", "Phase", "Requests"}, rows));
}

std::string abort_table(const Status& status) {
  std::string rows;
  for (const Abort& abort : status.history.aborts) {
    rows += row(escaped(abort.cause), escaped(abort.phase),
                time_text(abort.unix_s - status.started_unix_s), time_text(abort.lost_s));
  }
  const uint64_t earlier = status.history.earlier_aborts;
  return section("Aborts",
                 "Each rolled its epoch back. Its cost is that attempt, and the recovery." +
                     (earlier == 0 ? "" : fmt::format(" {} earlier ones are left out.", earlier)),
                 table("plain", {"Cause", "Phase", "After", "Cost"}, rows));
}

std::string heading(const Status& status, const Summary& summary, std::string_view picture_png) {
  std::string html = fmt::format(
      "<header><div><h1>epocharray run <span class={0}>{0}</span></h1>"
      "<p class=note>Started {1}</p><code>{2}</code>",
      summary.state, date_text(status.started_unix_s), escaped(status.program));
  if (!status.outcome.empty()) html += fmt::format("<pre>{}</pre>", escaped(status.outcome));
  html += tiles(status, summary, status.history.total()) + "</div>";
  if (!picture_png.empty()) {
    html += fmt::format(R"(<img alt="The run's picture" src="data:image/png;base64,{}">)",
                        base64(picture_png));
  }
  return html + "</header>\n";
}

}  // namespace

std::string html_report(const Status& status, std::string_view picture_png) {
  const History& history = status.history;
  const Summary summary(status);
  std::string body = heading(status, summary, picture_png);
  body += sick_machine_table(summary.foremost.sick_machines);
  if (const Account total = history.total(); total.total_s() > 0) {
    const std::vector<Account> phases = phases_to_show(history, total);
    body += advice_table(phases) + timeline(history, total) + phase_table(phases) +
            core_table(phases, total);
  }
  body += "<div class=pair>" + slow_machine_table(history) + straggler_table(history) + "</div>";
  body += wait_table(summary.foremost.total_waits);
  body += hot_block_table(history);
  body += abort_table(status);
  return fmt::format("{}{}</title>\n<style>{}</style>\n<body>{}</body></html>\n", kReportBeginning,
                     escaped(status.program), kReportStyle, body);
}

}  // namespace epocharray::monitoring
