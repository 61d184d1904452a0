#include "sim/job/program.h"

#include <fmt/format.h>

#include "data/stealing/unfinished_items.h"
#include "epocharray/job.hpp"
#include "sim/job/workload.h"

namespace epocharray::sim {
namespace {

struct Statement {
  enum class Kind { phase, pause, long_loop, loop };
  Kind kind = Kind::phase;
  /// Names the statement, and makes its choices.
  uint64_t seed = 0;
  uint64_t iterations = 0;
  std::vector<Statement> body;
};

/// They run `phases` plain phases and long loops in all.
std::vector<Statement> draw_statements(Random& random, uint64_t phases, int depth) {
  std::vector<Statement> statements;
  while (phases > 0) {
    Statement& statement = statements.emplace_back(Statement{.seed = random.below(1'000'000)});
    if (depth < 2 && random.percent(25)) {
      statement.kind = Statement::Kind::loop;
      statement.iterations = random.between(1, std::min<uint64_t>(phases, 4));
      const uint64_t each = random.between(1, phases / statement.iterations);
      statement.body = draw_statements(random, each, depth + 1);
      phases -= each * statement.iterations;
    } else {
      if (random.percent(12)) statement.kind = Statement::Kind::long_loop;
      --phases;
    }
  }
  return statements;
}

/// Two nested loops whose phases only compute. They outlast a fault, so a worker that was left out
/// comes back in the middle of an iteration that the others have long finished.
Statement slow_loops(Random& random) {
  Statement statement{Statement::Kind::pause, random.below(1'000'000)};
  for (int depth = 0; depth < 2; ++depth) {
    statement = {Statement::Kind::loop, random.below(1'000'000), random.between(2, 3), {statement}};
  }
  return statement;
}

/// Job::for_each with one thread, which saves at random and not by the clock. Each item writes one
/// record.
class LongLoop {
 public:
  LongLoop(Client& client, const Scenario& scenario, uint64_t seed)
      : client_(client), name_(fmt::format("long loop {}", seed)) {
    Random shared(seed);
    array_ = shared.pick(client.catalogue().arrays()).second;
    items_.count = std::min<uint64_t>(array_.size(), shared.between(1, 4 * scenario.workers()));
    items_.by_machine = shared.percent(50);
    items_.is_cpu_bound = seed % 2 == 0;
    if (shared.percent(50)) {
      items_.home = [&client](uint64_t item) {
        return static_cast<int>(scramble(item) % (client.rank_info().size + 1)) - 1;
      };
    }
  }

  Task<> run() {
    const Client::Body body = [this] { return run_attempt(); };
    do {
      const wire::Outcome outcome = co_await client_.phase(name_, body);
      take_in(outcome);
    } while (unfinished_.count() > 0);
    client_.check_no_items_left();
  }

 private:
  static constexpr char kUnfinished[] = "unfinished";

  void take_in(const wire::Outcome& outcome) {
    unfinished_.note_saved(gathered(outcome, kUnfinished));
    ++saves_;
  }

  Task<> run_attempt() {
    const Worker::RankInfo& rank_info = client_.rank_info();
    const Generation generation = rank_info.stamp.generation;
    if (unfinished_.count() > 0) client_.count("sim.long_loops_entered_again");
    Assignment assignment =
        unfinished_.first_share(items_, generation, rank_info.rank, rank_info.machine_starts);
    if (suspended_ && assignment.has(*suspended_)) {
      client_.count("sim.items_kept");
      assignment.remove(*suspended_);
    } else {
      suspended_.reset();
    }
    for (;;) {
      co_await client_.open_long_loop(items_.count, assignment);
      assignment = {};
      co_await work_until_save();
      co_await client_.worker().poll(name_, {});
      assignment.items = co_await client_.withdraw_items();
      if (assignment.items.empty() && !suspended_) break;
      std::vector<Range> unfinished(assignment.items.begin(), assignment.items.end());
      if (suspended_) unfinished.push_back({*suspended_, *suspended_ + 1});
      client_.gather(kUnfinished, UnfinishedItems::list(std::move(unfinished)));
      const wire::Outcome outcome = co_await client_.save_phase(name_);
      take_in(outcome);
    }
    unfinished_.note_ran_out(generation);
  }

  /// Later phases do more, so that even the slowest of many workers soon ends.
  Task<> work_until_save() {
    for (uint64_t left = client_.random().below(4) + 3 * saves_; left > 0; --left) {
      std::optional<uint64_t> item = std::exchange(suspended_, std::nullopt);
      if (!item) {
        const bool is_left_to_it = co_await client_.wait_for_thieves();
        if (!is_left_to_it) continue;
      }
      if (!item && items_.is_cpu_bound) {
        const bool has_core = co_await client_.wait_for_core();
        if (!has_core) continue;
      }
      if (!item) item = co_await client_.take_item();
      if (!item) break;
      if (saves_ < 2 && client_.random().percent(15)) {
        client_.count("sim.items_suspended");
        suspended_ = item;
        break;
      }
      const uint64_t record = *item * (array_.size() / items_.count);
      const Range range{record, record + 1};
      co_await client_.put(ArrayId{array_.id()}, range);
      client_.finish_item(*item);
    }
  }

  Client& client_;
  const std::string name_;
  wire::Array array_;
  Items items_;
  UnfinishedItems unfinished_;
  uint64_t saves_ = 0;
  std::optional<uint64_t> suspended_;
};

Task<> run_all(const std::vector<Statement>& statements, Client& client, const Scenario& scenario);

Task<> run(const Statement& statement, Client& client, const Scenario& scenario) {
  if (statement.seed % 8 == 0) Workload::create_with_next_phase(client, scenario);
  const std::string name = std::to_string(statement.seed);
  if (statement.kind == Statement::Kind::phase) {
    const Client::Body body = [&] { return Workload::run(client, scenario); };
    co_await client.phase(name, body);
  } else if (statement.kind == Statement::Kind::pause) {
    const Client::Body body = [&] { return sleep(client.loop(), scenario.failure_timeout); };
    co_await client.phase(name, body);
  } else if (statement.kind == Statement::Kind::long_loop) {
    LongLoop loop(client, scenario, statement.seed);
    co_await loop.run();
  } else {
    const Client::Body step = [&] { return run_all(statement.body, client, scenario); };
    co_await client.loop_of_phases(name, statement.iterations, step);
  }
}

Task<> run_all(const std::vector<Statement>& statements, Client& client, const Scenario& scenario) {
  for (const Statement& statement : statements) co_await run(statement, client, scenario);
}

}  // namespace

Task<> run_random_program(Client& client, const Scenario& scenario) {
  Random random(scramble(scenario.seed));
  std::vector<Statement> statements = draw_statements(random, scenario.phases - 1, 0);
  if (scenario.workers() <= 8 && random.percent(8)) {
    const Statement slow = slow_loops(random);
    statements.insert(statements.begin() + random.below(2), slow);
  }
  if (scenario.seed % 2 == 0) client.read_during_syncs();
  const Client::Body body = [&] { return Workload::run(client, scenario); };
  co_await client.phase("first", body);  // It makes the first array.
  co_await run_all(statements, client, scenario);
  co_await client.leave(body);
}

}  // namespace epocharray::sim
