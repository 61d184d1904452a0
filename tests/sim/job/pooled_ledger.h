// The real LedgerPool in a simulated launcher, and a worker's way to it.
#pragma once

#include "ledger/record/ledger_pool.h"
#include "sim/sim_ledger.h"

namespace epocharray::sim {

/// It lives as long as one of its machine's workers does, and is never paused.
struct SimPool {
  SimPool(World& world, Links& links, LedgerService& service, MachineId machine,
          LedgerPool::Options options)
      : loop(world.new_loop()),
        ledger(world, links, service, loop, machine),
        pool(loop, ledger, std::move(options)) {}
  ~SimPool() { loop.kill(); }

  SimLoop& loop;
  SimLedger ledger;
  LedgerPool pool;
  Scope calls;
};

/// Some calls go past the pool, as they do when a real launcher fails to answer.
class PooledLedger final : public Ledger {
 public:
  PooledLedger(SimLoop& loop, Ledger& own, std::shared_ptr<SimPool> host)
      : loop_(loop), own_(own), host_(std::move(host)) {}

  void read(Version known, std::function<void(Reading)> done) override {
    if (goes_past()) return own_.read(known, std::move(done));
    pass_on(read_from(host_->pool), std::move(done));
  }
  void swap(Version expected, std::string record, std::function<void(Swap)> done) override {
    if (goes_past()) return own_.swap(expected, std::move(record), std::move(done));
    pass_on(host_->pool.swap(expected, std::move(record)), std::move(done));
  }
  void post(std::string name, std::string value, std::function<void(std::string)> done) override {
    if (goes_past()) return own_.post(std::move(name), std::move(value), std::move(done));
    pass_on(host_->pool.post(std::move(name), std::move(value)), std::move(done));
  }
  void registrations(std::function<void(Registrations)> done) override {
    own_.registrations(std::move(done));
  }
  void fault_tolerance(int machines, std::function<void(Tolerance)> done) override {
    own_.fault_tolerance(machines, std::move(done));
  }

 private:
  bool goes_past() { return loop_.random() % 8 == 0; }

  static Task<Reading> read_from(LedgerPool& pool) {
    Reading reading;
    reading.error = co_await pool.refresh();
    reading.version = pool.version();
    reading.record = pool.record();
    co_return reading;
  }

  template <class T>
  static Task<> answer(Task<T> call, SimLoop& caller, std::function<void(T)> done) {
    T result = co_await call;
    caller.post({}, [done = std::move(done), result = std::move(result)] { done(result); });
  }

  template <class T>
  void pass_on(Task<T> call, std::function<void(T)> done) {
    const auto task = std::make_shared<Task<>>(answer(std::move(call), loop_, std::move(done)));
    host_->loop.post({}, [&calls = host_->calls, task] { calls.spawn(std::move(*task)); });
  }

  SimLoop& loop_;
  Ledger& own_;
  const std::shared_ptr<SimPool> host_;
};

}  // namespace epocharray::sim
