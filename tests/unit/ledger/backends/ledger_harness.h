// Lets a test's own thread call a ledger and wait for the answer.
#pragma once

#include <future>

#include "ledger/backends/open_ledger.h"

namespace epocharray {

class BlockingLedger {
 public:
  explicit BlockingLedger(const Settings& settings) {
    loop_.enter([&] { ledger_ = open_ledger(loop_, settings); });
  }
  ~BlockingLedger() { close(); }

  Ledger::Reading read(Ledger::Version known = 0) {
    return ask<Ledger::Reading>([&](auto done) { ledger_->read(known, done); });
  }
  Ledger::Swap swap(Ledger::Version expected, const std::string& record) {
    return ask<Ledger::Swap>([&](auto done) { ledger_->swap(expected, record, done); });
  }
  std::string post(const std::string& name, const std::string& value) {
    return ask<std::string>([&](auto done) { ledger_->post(name, value, done); });
  }
  Ledger::Registrations registrations() {
    return ask<Ledger::Registrations>([&](auto done) { ledger_->registrations(done); });
  }
  bool allows_commits() {
    return ask<Ledger::Tolerance>([&](auto done) { ledger_->fault_tolerance(1, done); }) !=
           Ledger::Tolerance::not_yet;
  }

  /// For tests of what happens on the loop.
  void enter(const std::function<void(std::unique_ptr<Ledger>&)>& action) {
    loop_.enter([&] { action(ledger_); });
  }
  void close() {
    enter([](auto& ledger) { ledger.reset(); });
  }

 private:
  template <class T, class Start>
  T ask(Start start) {
    const auto answer = std::make_shared<std::promise<T>>();
    loop_.enter([&] { start([answer](T value) { answer->set_value(std::move(value)); }); });
    return answer->get_future().get();
  }

  RealLoop loop_;
  std::unique_ptr<Ledger> ledger_;
};

}  // namespace epocharray
