// Makes a command of a task that reads points, and ends with a report.
#pragma once

#include <nlohmann/json.hpp>

#include "inspection/visit.h"
#include "launcher/link/launcher_link.h"
#include "point_options.h"
#include "trees/tasks/searches.h"
#include "worker_program.h"

namespace epocharray::cli {

struct Report {
  nlohmann::ordered_json figures;
  std::string text;
};

inline void add_json_flag(CLI::App& app, bool& json) {
  // For scripts, and off since people read text. No gain was measured; no journal entry has it.
  app.add_flag("--json", json, "End with the figures as one line of JSON");
}

/// Adds --json, and makes a command of a task.
template <class Task>
Action task_program(CLI::App& app, std::shared_ptr<Task> task, Report (*run)(Job&, const Task&)) {
  auto json = std::make_shared<bool>();
  add_json_flag(app, *json);
  accept_units_in_lengths(app, task->input);
  return worker_program(app, {.takes_whole_host = true}, [=] {
    Job job = std::is_same_v<Task, trees::TreeTask> ? Job::join()
                                                    : join_to_search(*settings_from_launcher());
    task->input.explain = [&](const std::string& line) { print_once(job, line); };
    const Report report = run(job, *task);
    report_result(*json ? report.figures.dump() : report.text);
    job.leave();
    return 0;
  });
}

}  // namespace epocharray::cli
