#include "hosts/survey_record.h"

namespace epocharray {

std::vector<Inventory> SurveyRecord::take(std::vector<Inventory> answers, uint64_t own_ledger) {
  learn_what_has_vanished(answers);
  for (Inventory& answer : answers) {
    with_data_.erase(answer.host);
    undecided_.erase(answer.host);
    if (!vanished_.contains(answer.ledger)) continue;
    // A founder waits for this host to hear the news too. It could not take a member until then,
    // and the job would start on a ledger with fewer members than there are hosts for.
    answer.ledger = 0;
    answer.adopted = false;
    answer.undecided = true;
  }

  answers = elders_.sift(std::move(answers), own_ledger);
  for (const Inventory& answer : answers) {
    if (answer.has_data) with_data_.insert(answer.host);
    if (answer.undecided) undecided_.insert(answer.host);
  }
  return answers;
}

void SurveyRecord::learn_what_has_vanished(const std::vector<Inventory>& answers) {
  for (const Inventory& answer : answers) {
    vanished_.insert(answer.vanished_ledgers.begin(), answer.vanished_ledgers.end());
  }
  // A folder may have been put back since. That host knows better than those who saw it empty.
  for (const Inventory& answer : answers) {
    if (!answer.holds_nothing) vanished_.erase(answer.ledger);
  }
}

std::optional<std::string> SurveyRecord::sign_of_a_store() const {
  if (!with_data_.empty()) {
    return *with_data_.begin() + " has data, but no host that answers knows its ledger";
  }
  if (!elders_.empty()) {
    return elders_.hosts().front() + " was ending another job, and has not started this one";
  }
  if (!undecided_.empty()) {
    return *undecided_.begin() +
           " has heard of an earlier job's ledger, and has yet to rule it out";
  }
  return std::nullopt;
}

}  // namespace epocharray
