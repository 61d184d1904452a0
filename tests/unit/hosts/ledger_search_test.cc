#include "hosts/ledger_search.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using Decision = LedgerSearch::Decision;
using Verdict = LedgerSearch::Verdict;
using Step = Decision::Step;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kOld = 7;
constexpr uint64_t kNew = 8;
const std::vector<std::string> kOnH1{"https://h1:14701"};

// What a launcher may answer.
const std::optional<Inventory> kSilent;
const Inventory kEmpty{.holds_nothing = true};
const Inventory kHasStore{.ledger = kOld, .adopted = true, .has_data = true, .endpoints = kOnH1};
const Inventory kHasAnotherStore{.ledger = kNew, .adopted = true, .endpoints = kOnH1};
const Inventory kHasOnlyAMember{.ledger = kOld, .adopted = true, .endpoints = kOnH1};
const Inventory kHasOnlyData{.has_data = true};
const Inventory kHeardOfStore{
    .ledger = kOld, .adopted = true, .holds_nothing = true, .endpoints = kOnH1};
const Inventory kKnowsItVanished{.holds_nothing = true, .vanished_ledgers = {kOld}};
const Inventory kFounding{.ledger = kNew, .founding = true, .endpoints = kOnH1};
const Inventory kUndecided{.undecided = true, .holds_nothing = true};
const Inventory kUsesSiteEtcd{.ledger = kOld, .adopted = true};
const Inventory kEndingLastJob{.ledger = kOld,
                               .adopted = true,
                               .endpoints = kOnH1,
                               .job_is_over = true,
                               .workers_age_ms = 3'600'000};

using Answers = std::vector<std::optional<Inventory>>;

/// One host's search among the hosts h0, h1, ..., which answer at once or not at all.
class Scene : private Loop {
 public:
  Scene(Answers answers, size_t self, const Settings& settings = {})
      : answers(std::move(answers)), self_(self) {
    for (size_t i = 0; i < this->answers.size(); ++i) hosts_.hosts.push_back(name_of(i));
    hosts_.self = name_of(self);
    search.emplace(static_cast<Loop&>(*this), hosts_, settings,
                   std::bind_front(&Scene::survey, this));
  }

  /// The host's own state is what it answers itself.
  Decision look_around() {
    const Inventory& own = *answers[self_];
    Decision decision;
    Scope scope;
    scope.spawn(look({{own.ledger, own.adopted, own.endpoints}, own.holds_nothing}, decision));
    return decision;
  }

  /// Beyond the listed hosts it may have those that have joined.
  Answers answers;
  Duration elapsed{};
  size_t questions = 0;
  std::optional<LedgerSearch> search;

 private:
  static std::string name_of(size_t index) { return "h" + std::to_string(index); }

  Task<> look(LedgerSearch::OwnState own, Decision& decision) {
    decision = co_await search->look_around(own);
  }

  Task<std::vector<Inventory>> survey(std::vector<std::string> asked, Duration) {
    questions += asked.size();
    std::vector<Inventory> given;
    for (const std::string& host : asked) {
      const size_t index = std::stoul(host.substr(1));
      if (index >= answers.size() || !answers[index]) continue;
      given.push_back(*answers[index]);
      given.back().host = host;
      given.back().heard_at = now();
    }
    co_return given;
  }

  Time now() const override { return Time(24h) + elapsed; }
  uint64_t random() override { return 20; }
  std::unique_ptr<Pending> after(Duration, std::function<void()>) override { std::abort(); }

  const size_t self_;
  HostList hosts_;
};

constexpr Duration kLate = 31s;  // Past half of the default --start-timeout.

struct Case {
  const char* what;
  Answers answers;
  size_t self;
  Duration elapsed;
  Step step;
  const char* reason = "";
};

void check(const std::vector<Case>& cases, const Settings& settings = {}) {
  for (const Case& each : cases) {
    Scene scene(each.answers, each.self, settings);
    scene.elapsed = each.elapsed;
    const Decision decision = scene.look_around();
    EXPECT_EQ(decision.step, each.step) << each.what;
    EXPECT_THAT(decision.reason, HasSubstr(each.reason)) << each.what;
  }
}

TEST(LedgerSearch, WhoFoundsALedger) {
  check({
      {"all are empty", {kEmpty, kEmpty, kEmpty}, 0, 0s, Step::found},
      {"not the first", {kEmpty, kEmpty, kEmpty}, 1, kLate, Step::wait, "h0 has not made one"},
      {"one is missing", {kEmpty, kEmpty, kSilent}, 0, 0s, Step::wait, "h2 does not"},
      {"one stays away", {kEmpty, kEmpty, kSilent}, 0, kLate, Step::found},
      {"the first stays away", {kSilent, kEmpty, kEmpty}, 1, kLate, Step::found},
      {"a minority", {kEmpty, kSilent, kSilent}, 0, kLate, Step::wait, "only 1 of 3"},
      {"one has a store", {kEmpty, kEmpty, kHasStore}, 0, kLate, Step::follow},
      {"one has heard of a store", {kEmpty, kEmpty, kHeardOfStore}, 0, kLate, Step::follow},
      {"another has begun", {kEmpty, kFounding, kEmpty}, 0, kLate, Step::follow},
      {"one has data", {kEmpty, kEmpty, kHasOnlyData}, 0, kLate, Step::wait, "h2 has data"},
      {"the last job ends",
       {kEmpty, kEmpty, kEndingLastJob},
       0,
       kLate,
       Step::wait,
       "h2 was ending"},
      {"one can't tell yet", {kEmpty, kEmpty, kUndecided}, 0, kLate, Step::wait, "h2 has heard"},
      {"one uses another etcd", {kEmpty, kUsesSiteEtcd}, 0, kLate, Step::wait, "with --etcd"},
  });
}

TEST(LedgerSearch, WhoFoundsALedgerInTheSitesEtcd) {
  check(
      {{"all are empty", {kEmpty, kEmpty, kEmpty}, 0, 0s, Step::found},
       {"the first stays away", {kSilent, kEmpty, kEmpty}, 1, kLate, Step::wait, "h0 has not"},
       {"one has a store", {kEmpty, kUsesSiteEtcd}, 0, 0s, Step::follow},
       {"one keeps an etcd of its own", {kFounding, kEmpty}, 1, 0s, Step::wait, "without --etcd"}},
      {.etcd_endpoints = {"https://site:2379"}});
}

TEST(LedgerSearch, WhenAnAdoptedLedgerIsForgotten) {
  check({
      {"all have only heard of it", {kHeardOfStore, kHeardOfStore, kEmpty}, 0, 0s, Step::forget},
      {"one has data", {kHeardOfStore, kHeardOfStore, kHasStore}, 0, kLate, Step::follow},
      {"one has a member", {kHeardOfStore, kHeardOfStore, kHasOnlyAMember}, 0, kLate, Step::follow},
      {"one is silent", {kHeardOfStore, kHeardOfStore, kSilent}, 0, kLate, Step::follow},
      {"told so", {kKnowsItVanished, kHeardOfStore, kHeardOfStore}, 1, 0s, Step::forget},
      {"told so, but it has data", {kKnowsItVanished, kHasStore, kEmpty}, 1, 0s, Step::wait},
      {"told so, but another has",
       {kKnowsItVanished, kHeardOfStore, kHasStore},
       1,
       0s,
       Step::follow},
  });
}

TEST(LedgerSearch, ALedgerMayLiveOnAtAHostThatIsNotListed) {
  Scene scene({kHeardOfStore, kHeardOfStore}, 0);
  scene.answers[1]->endpoints = {"https://h2:14701"};
  EXPECT_EQ(scene.look_around().step, Step::follow);
  scene.answers.emplace_back(kEmpty);
  EXPECT_EQ(scene.look_around().step, Step::forget);
}

TEST(LedgerSearch, TheFirstOf400HostsComesLateToThoseWhoHeardOfItsOldStore) {
  Scene scene(Answers(400, kHeardOfStore), 0);
  scene.answers[399] = kHasStore;
  EXPECT_EQ(scene.look_around().step, Step::follow);
  scene.answers[399] = kHeardOfStore;
  EXPECT_EQ(scene.look_around().step, Step::forget);

  std::fill_n(scene.answers.begin(), 399, kKnowsItVanished);
  EXPECT_THAT(scene.look_around().reason, HasSubstr("h399 has heard"));
  scene.answers[399] = kKnowsItVanished;
  EXPECT_EQ(scene.look_around().step, Step::found);
}

TEST(LedgerSearch, ASignOfAStoreStandsUntilItsOwnHostTakesItBack) {
  for (const Inventory& sign : {kHasOnlyData, kEndingLastJob, kUndecided}) {
    Scene scene({kEmpty, kEmpty, sign}, 0);
    EXPECT_EQ(scene.look_around().step, Step::wait);
    scene.answers[2] = kSilent;
    scene.elapsed = kLate;
    EXPECT_EQ(scene.look_around().step, Step::wait);
    scene.answers[2] = kEmpty;
    EXPECT_EQ(scene.look_around().step, Step::found);
  }
}

TEST(LedgerSearch, AnAdoptedLedgerGoesBeforeADraft) {
  const Decision decision = Scene({kFounding, kEmpty, kHasStore}, 0).look_around();
  EXPECT_EQ(decision.memory, (LedgerMemory{.ledger = kOld, .adopted = true, .endpoints = kOnH1}));
  EXPECT_EQ(decision.source, "h2");
}

TEST(LedgerSearch, AHostThatWasAwayLearnsWhereTheMembersAre) {
  Scene scene({kHasStore, kHasStore, kHasAnotherStore}, 0);
  scene.answers[1]->endpoints = {"https://h3:14701"};
  scene.answers[2]->endpoints = {"https://h2:14701"};
  EXPECT_THAT(scene.look_around().memory.endpoints,
              ElementsAre("https://h1:14701", "https://h3:14701"));
}

TEST(LedgerSearch, MostHostsSayWhetherAFolderIsOfTheirStore) {
  const std::pair<Answers, Verdict> cases[] = {
      {{kHasStore, kHasStore, kHasAnotherStore}, Verdict::same_store},
      {{kHasStore, kEmpty, kEmpty}, Verdict::same_store},
      {{kHasStore, kHasAnotherStore, kHasAnotherStore}, Verdict::another_store},
      {{kHasStore, kHasAnotherStore, kSilent}, Verdict::none_yet},
  };
  for (const auto& [answers, verdict] : cases) {
    Scene scene(answers, 0);
    EXPECT_NE(scene.look_around().step, Step::found);
    EXPECT_EQ(scene.search->verdict(), verdict);
  }
}

TEST(LedgerSearch, OnlyTheFounderAsksAllHostsAndEachOnlyUntilItAnswers) {
  Answers answers(400, kEmpty);
  answers[300] = kSilent;
  for (const auto& [self, at_first, later] :
       {std::tuple(0, 8U + 400, 8U + 1), std::tuple(1, 8U, 8U), std::tuple(100, 3U, 3U)}) {
    Scene scene(answers, self);
    scene.look_around();
    EXPECT_EQ(std::exchange(scene.questions, 0), at_first);
    scene.look_around();
    EXPECT_EQ(scene.questions, later);
  }
}

}  // namespace
}  // namespace epocharray
