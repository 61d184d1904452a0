// A job that loads the array in every way, and records what it sent and got back. It judges
// nothing: tests/promises/check.py does that afterwards.
//
//     epocharray run ... -- promise-client --records FOLDER --seconds 60 --array-mib 1024
//
// SIGUSR1 sends a worker into a tight run of cache hits, until SIGUSR2 or an error.
#include <CLI/CLI.hpp>
#include <csignal>
#include <future>
#include <thread>

#include "attempt.h"

namespace promises {
namespace {

/// Few processes live to note their counters at the end.
constexpr int kEpochsBetweenCounters = 16;

struct Options {
  std::filesystem::path records;
  std::string style = "loop";
  double seconds = 30;
  std::filesystem::path stop_file;
  int rest_ms = 0;
  Load load;
};

class Client {
 public:
  Client(const Options& options, const Record& record, ea::Job& job)
      : options_(options), record_(record), job_(job) {}

  void run_phases() {
    while (!Attempt::finished(job_)) {
      bool live = false;
      const ea::Results results = job_.phase("load", [&](ea::Phase& phase) {
        live = true;
        noting_errors([&] { run_phase(phase); });
      });
      if (live) note_commit(results);
      ++passed_.count;
      passed_.digest = fold(std::uint64_t{passed_.digest} << 32 | digest_of(results));
    }
  }

  void run_own_loop() {
    for (;;) {
      try {
        job_.recover();
        if (Attempt::finished(job_)) return;
        Attempt attempt(job_, job_, record_, options_.load);
        noting_errors([&] {
          open(attempt);
          run_on_threads(attempt);
          record_.note(now_ms(), "sync");
          note_commit(job_.sync());
        });
      } catch (const ea::EpochAborted&) {
      } catch (const ea::Fenced&) {
      }
    }
  }

  void note_counters() const {
    for (const auto& [name, value] : job_.counters()) {
      if (options_.load.runs > 0 && value > 0) record_.note(now_ms(), "counter {} {}", name, value);
    }
  }

 private:
  void run_phase(ea::Phase& phase) {
    Attempt attempt(job_, phase, record_, options_.load);
    open(attempt);
    phase.for_each(attempt.items(), [&](std::uint64_t item) {
      record_.note(now_ms(), "item {}", item);
      attempt.run(item);
    });
    phase.for_each(attempt.chores(), [&](std::uint64_t chore) { attempt.do_chore(chore); });
    record_.note(now_ms(), "sync");
  }

  void run_on_threads(Attempt& attempt) const {
    std::vector<std::future<void>> threads;
    for (int thread = 0; thread < job_.threads(); ++thread) {
      const int item = job_.rank() * job_.threads() + thread;
      threads.push_back(std::async(std::launch::async, [&attempt, item] { attempt.run(item); }));
    }
    for (auto& thread : threads) thread.get();
  }

  void open(Attempt& attempt) const {
    std::this_thread::sleep_for(std::chrono::milliseconds(options_.rest_ms));
    const bool time_is_up = static_cast<double>(now_ms() - started_ms_) > options_.seconds * 1000;
    attempt.open(passed_, time_is_up || std::filesystem::exists(options_.stop_file));
  }

  void noting_errors(const std::function<void()>& body) const {
    try {
      body();
    } catch (const ea::Error& error) {
      keep_hitting = false;
      record_.note_error("error", error);
      throw;
    }
  }

  void note_commit(const ea::Results& results) const {
    record_.note(now_ms(), "commit {} {} {} {} {:x}", results.integer("epoch", -1),
                 results.integer("generation", -1), results.integer("workers"),
                 results.integer("cells"), digest_of(results));
    if (results.integer("epoch", -1) % kEpochsBetweenCounters == 0) note_counters();
  }

  const Options& options_;
  const Record& record_;
  ea::Job& job_;
  const std::int64_t started_ms_ = now_ms();
  Passed passed_;
};

void describe(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--records", options.records, "Where each process keeps its record")->required();
  app.add_option("--style", options.style, "Phases, or its own loop around sync and recover")
      ->check(CLI::IsMember({"loop", "phases"}));
  app.add_option("--seconds", options.seconds, "End when some worker has run for this long");
  app.add_option("--stop-file", options.stop_file, "End when some worker sees this file");
  app.add_option("--rest-ms", options.rest_ms, "Sleep at the start of each epoch");
  Load& load = options.load;
  app.add_option("--array-mib", load.array_mib, "The large array; make it exceed all caches")
      ->check(CLI::PositiveNumber);
  app.add_option("--cell-bytes", load.cell_bytes, "The checker needs 16 bytes for each cell")
      ->check(CLI::Range(13, 1 << 20));
  app.add_option("--operations", load.operations, "For each thread and epoch");
  app.add_option("--hit-ms", load.hit_ms, "Each thread's run of cache hits in each epoch");
  app.add_option("--detail", load.runs, "Stamps spelled out for each read; 0 for small records");
  app.add_flag("--audits,!--no-audits", load.audits, "Read everything after each recovery");
}

void run(const Options& options) {
  std::signal(SIGUSR1, [](int) { keep_hitting = true; });
  std::signal(SIGUSR2, [](int) { keep_hitting = false; });
  const Record record(options.records, options.style);
  std::optional<ea::Job> job;
  try {
    job.emplace(ea::Job::join());
    Client client(options, record, *job);
    options.style == "phases" ? client.run_phases() : client.run_own_loop();
    client.note_counters();
    job->leave();
    record.note(now_ms(), "left");
  } catch (const std::exception& error) {
    record.note_error("fatal", error);
    throw;
  }
}

}  // namespace
}  // namespace promises

int main(int argc, char** argv) {
  CLI::App app("Loads an array, and records what it sent and got back");
  promises::Options options;
  promises::describe(app, options);
  CLI11_PARSE(app, argc, argv);
  promises::run(options);
}
