#include <fmt/format.h>

#include <algorithm>

#include "monitoring/display/units.h"
#include "monitoring/display/views.h"

namespace epocharray::monitoring {
namespace {

constexpr size_t kNameColumns = 18;
constexpr size_t kBarColumns = 20;
/// Workers always wait a little for the last one, so waits are shown only in a phase that has
/// lasted this long.
constexpr double kLeastSecondsToShowWait = 3;

/// If the program reports the progress of its whole run, that is shown in place of the phase's.
std::optional<double> fraction_of(const Summary& summary) {
  const RunProgress& run = summary.foremost.run;
  return run.words.empty() ? summary.fraction_done : run.fraction_done;
}

/// The most important first.
std::vector<std::string> figures_of(const Status& status, const Summary& summary) {
  const WorkerState& job = summary.foremost;
  if (job.stage <= Stage::recovering) {
    return {summary.state + (job.trouble.empty() ? "" : ": " + job.trouble)};
  }
  std::vector<std::string> figures;
  if (const auto fraction = fraction_of(summary)) {
    figures.push_back(fmt::format("{:.0f}%", *fraction * 100));
  }
  if (job.run.words.empty()) {
    figures.push_back(summary.seconds_left
                          ? fmt::format("{} left", time_text(*summary.seconds_left))
                          : fmt::format("for {}", time_text(job.phase_s)));
  } else if (job.run.seconds_left >= 0) {
    figures.push_back(end_text(job.run.seconds_left));
  }
  if (summary.repairing) figures.emplace_back("rebuilding copies");
  const bool is_wait_of_note =
      !summary.awaited.empty() && (summary.awaited[0].part != "program" ||
                                   summary.awaited[0].seconds >= kLeastSecondsToShowWait);
  if (is_wait_of_note) {
    figures.push_back("waiting for " + awaited_text(summary, 1));
  } else if (job.phase_s > kLeastSecondsToShowWait && !summary.waiting_for.empty() &&
             summary.waiting_for.size() <= size_t(summary.workers_seen) / 4 + 1) {
    figures.push_back("waiting for " + laggards_text(status, summary, 1));
  }
  if (const size_t slow = count_slow(job.sick_machines); slow > 0)
    figures.push_back(count_text(slow, "slow machine"));
  if (status.recent_s == 0) return figures;
  const Traffic& recent = status.recent_traffic;
  const auto rate = [&](uint64_t bytes) { return bytes_text(double(bytes) / status.recent_s); };
  figures.push_back(
      fmt::format("disk {}/s", rate(recent.disk_read_bytes + recent.disk_written_bytes)));
  figures.push_back(fmt::format("peers {}/s", rate(recent.fetched_bytes)));
  if (hit_rate(recent)) figures.push_back("hits " + percent_text(hit_rate(recent)));
  if (summary.workers_seen < job.members) figures.emplace_back("(on this host)");
  return figures;
}

/// One column for each byte, whatever a user has put into a name.
std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](char c) { return c < ' ' || c > '~'; }, '?');
  return text;
}

std::string bar_of(double fraction) {
  std::string bar;
  const auto filled = static_cast<size_t>(fraction * kBarColumns);
  for (size_t column = 0; column < kBarColumns; ++column) bar += column < filled ? "█" : "░";
  return bar;
}

}  // namespace

std::string progress_bar(const Status& status, size_t columns) {
  const Summary summary(status);
  const std::string& words = summary.foremost.run.words;
  const std::string name =
      words.empty() ? PhaseName(summary.foremost.phase).whole.substr(0, kNameColumns) : words;
  std::string line = printable(name.substr(0, columns));
  size_t used = line.size();
  const std::optional<double> fraction = fraction_of(summary);
  if (fraction && columns >= std::max(used, kNameColumns) + 2 * kBarColumns) {
    line += " " + bar_of(*fraction);
    used += 1 + kBarColumns;
  }
  const size_t before_figures = used;
  for (const std::string& figure : figures_of(status, summary)) {
    const std::string text = (used == 0 ? "" : "  ") + printable(figure);
    if (used + text.size() > columns && used > before_figures) break;
    line += text.substr(0, columns - used);
    used = std::min(columns, used + text.size());
  }
  return line;
}

std::string progress_line(const Status& status) {
  const Summary summary(status);
  const WorkerState& job = summary.foremost;
  const std::string phase = job.phase.empty() ? "" : ", " + PhaseName(job.phase).whole;
  const std::string where =
      job.run.words.empty() ? fmt::format("epoch {}{}", job.epoch, phase) : job.run.words;
  return printable(fmt::format("at {}, {}: {}", time_text(status.seconds), where,
                               fmt::join(figures_of(status, summary), ", ")));
}

}  // namespace epocharray::monitoring
