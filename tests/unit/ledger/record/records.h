// Ledger records for tests, made by the real transitions.
#pragma once

#include <string>
#include <vector>

#include "ledger/record/transitions.h"

namespace epocharray {

constexpr uint64_t kLaunch = 500;

inline WorkerId worker(int number) { return WorkerId{static_cast<uint16_t>(number)}; }

/// Of workers "w1", "w2", ... on machines "m0", "m1", ... In a new ledger "wN" gets the id N.
inline std::vector<wire::Registration> registrations_of(int machines, int workers_each) {
  std::vector<wire::Registration> registrations(static_cast<size_t>(machines) * workers_each);
  for (int index = 0; index < std::ssize(registrations); ++index) {
    wire::Registration& registration = registrations[index];
    registration.mutable_identity()->set_name("w" + std::to_string(index + 1));
    registration.mutable_identity()->set_machine("m" + std::to_string(index / workers_each));
    registration.mutable_member()->set_process(1000 + index);
    registration.mutable_member()->set_has_commit(true);
    registration.set_launch(kLaunch);
  }
  return registrations;
}

/// The tests' hosts have no input but the variable STEP.
inline Inputs inputs_of(const wire::Inputs& inputs) {
  if (inputs.variables().empty()) return {};
  return {.variables = {{"STEP", static_cast<uint32_t>(inputs.variables(0))}}};
}

/// Those of the worker that has made `registration`.
inline Settings settings_of(const wire::Registration& registration) {
  const wire::Purpose& purpose = registration.purpose();
  return {.launch = registration.launch(),
          .command = {.digest = purpose.command().digest(),
                      .name = purpose.command().name(),
                      .resume_digest = purpose.command().resume_digest(),
                      .words = purpose.command().words(),
                      .is_own = purpose.command().is_own()},
          .inputs = inputs_of(purpose.inputs()),
          .listed_hosts = purpose.listed_hosts(),
          .start = static_cast<Start>(purpose.start()),
          .spares_saved_run = purpose.spares_saved_run()};
}

/// Ends the generation, and closes the next one's list.
inline void reassemble(wire::LedgerRecord& record,
                       const std::vector<wire::Registration>& registrations, int reporter = 0,
                       int suspected = 0) {
  start_view_change(record, {ErrorKind::epoch_aborted, "a test", worker(suspected)},
                    worker(reporter));
  finish_view_change(record, registrations, settings_of(registrations[0]), record.generation() * 2);
}

inline wire::LedgerRecord running_record(const std::vector<wire::Registration>& registrations) {
  wire::LedgerRecord record = new_ledger(StoreId{7}, kMinBlockBytes);
  reassemble(record, registrations);
  return record;
}

}  // namespace epocharray
