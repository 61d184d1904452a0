// Job::derive: arrays with one copy and a recipe.
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "api/client.h"
#include "program.h"

namespace epocharray::test {
namespace {

/// An array that is derived from another, in parts that share blocks and extents.
class Doubled {
 public:
  explicit Doubled(Job& job)
      : job_(job),
        source(job.array<uint64_t>("source", job.block_bytes() / 8 * 32 * 12)),
        derived(array_of_extents(job, "derived", 12)) {
    job.phase("fill", [&](Phase& phase) {
      phase.for_each(source.chunks(), [&](Range range) { fill(source, range, 1); });
    });
  }

  /// Each record gets `offset()` added, which stands for a processor's rounding.
  void derive(const std::function<uint64_t()>& offset = [] { return 0; }) const {
    job_.derive(derived.chunks(derived.records_per_extent() * 2 / 3 + 5), {source},
                [*this, offset](Range range) {
                  std::vector<uint64_t> words(range.size());
                  source.get(range.begin, words);
                  const uint64_t added = offset();
                  for (uint64_t& word : words) word = 2 * word + added;
                  derived.put(range.begin, words);
                });
  }

  void look_at(const Phase& phase, Range block) const {
    const Checkout<const uint64_t> words = derived.read(block);
    for (const uint64_t i : {uint64_t{0}, block.size() - 1}) {
      phase.min("least", words[i] - 2 * word_at(block.begin + i, 1));
      phase.max("most", words[i] - 2 * word_at(block.begin + i, 1));
    }
  }

  /// Every worker reads all of it. Returns the offset, which must be the same everywhere.
  int64_t check(const std::function<void()>& first = [] {}) const {
    const Results found = job_.phase("check", [&](Phase& phase) {
      first();
      const Chunks blocks = derived.chunks();
      for (uint64_t block = 0; block < blocks.count(); ++block) look_at(phase, blocks[block]);
    });
    EXPECT_EQ(found.integer("least"), found.integer("most"));
    return found.integer("most");
  }

  void lose_an_owner(const std::string& name) const {
    if (derived.home_of(0) == job_.rank() && is_first_time(name)) kill(getpid(), SIGKILL);
  }

  int64_t parts_remade() const {
    const auto count = [&](Phase& phase) { phase.sum("n", job_.counters().at("parts_remade")); };
    return job_.phase("count", count).integer("n");
  }

 private:
  Job& job_;

 public:
  const Words source;
  const Words derived;
};

TEST(Derived, OnlyTheRecipeWritesAndTheSourcesStay) {
  Job job = Job::join();
  const Doubled arrays(job);
  const Words &source = arrays.source, &derived = arrays.derived;
  arrays.derive();
  EXPECT_TRUE(derived.is_derived());
  EXPECT_FALSE(source.is_derived());
  job.phase("try", [&](Phase& phase) {
    EXPECT_THAT([&] { source.set(0, 1); }, throws<UsageError>("'source'", "'derived'"));
    EXPECT_THAT([&] { source.discard(all_of(source)); }, throws<UsageError>("can't change"));
    EXPECT_THAT([&] { phase.accumulate(source, Reduce::sum); }, throws<UsageError>("can't change"));
    EXPECT_THAT([&] { derived.set(0, 1); }, throws<UsageError>("only its recipe"));
    EXPECT_THAT([&] { derived.discard({0, 1}); }, throws<UsageError>("only its recipe"));
    EXPECT_THAT([&] { arrays.derive(); }, throws<UsageError>("inside a phase"));
  });
  EXPECT_THAT([&] { source.drop(); }, throws<UsageError>("can't change"));
  EXPECT_THAT([&] { source.resize(1); }, throws<UsageError>("can't change"));
  EXPECT_THAT([&] { derived.resize(1); }, throws<UsageError>("can't be resized"));
  const Words third = array_of_extents(job, "third", 1);
  EXPECT_THAT([&] { job.derive(third.chunks(), {derived}, [](Range) {}); },
              throws<UsageError>("both derived and a source"));
  EXPECT_THAT([&] { job.derive(source.chunks(), {third}, [](Range) {}); },
              throws<UsageError>("another recipe"));
  EXPECT_EQ(arrays.check(), 0);
  arrays.derive([] { return 7; });
  EXPECT_EQ(arrays.check(), 7);
  derived.drop();
  source.resize(1);
}

TEST(Derived, ARecipeMayUseOnlyItsOwnArrays) {
  Job job = Job::join();
  const Words other = array_of_extents(job, "other", 1);
  const Words derived = array_of_extents(job, "derived", 4);
  job.phase("cache it", [&](Phase&) { other.get(0); });
  EXPECT_THAT([&] { job.derive(derived.chunks(), {}, [&](Range) { other.get(0); }); },
              throws<Error>("'other'", "recipe"));
  EXPECT_THAT([&] { job.phase("use", [&](Phase&) { derived.get(0); }); },
              throws<Error>("'derived' has failed"));
  job.phase("go on without it", [&](Phase&) { other.get(0); });
}

TEST(Derived, AFailedMakingIsNotReadFromTheCache) {
  Job job = Job::join();
  const Doubled arrays(job);
  arrays.derive();
  arrays.check();
  const Range last = arrays.derived.block_of(arrays.derived.size() - 1);
  const Recipe recipe{.arrays = {arrays.derived},
                      .sources = {arrays.source},
                      .records_of = [](uint64_t) { return Range(); },
                      .make = [](Phase&, uint64_t) {}};
  EXPECT_THROW(detail::derive_in_phases(job, recipe, [] { throw JobFailed("no good"); }),
               JobFailed);
  job.phase("use", [&](Phase&) {
    EXPECT_TRUE(arrays.derived.cached(last.begin));
    EXPECT_THAT([&] { arrays.derived.read(last); }, throws<UsageError>("has failed"));
  });
}

TEST(Derived, AStepMustGiveTheRecipesOfEarlierSteps) {
  Job job = Job::join();
  const Doubled arrays(job);
  int step = 0;
  const auto take_step = [&] {
    if (step++ == 0) arrays.derive();
    arrays.check();
  };
  EXPECT_THAT(
      [&] {
        job.loop(
            "steps", step, [&] { return step < 2; }, take_step);
      },
      throws<UsageError>("has no recipe"));
}

TEST(Driven, ALoopsStateIsReadFromADerivedArrayThatHasLostAnOwner) {
  Job job = Job::join();
  const Doubled arrays(job);
  arrays.derive();
  int steps = 0;
  const auto save = [&] {
    return std::to_string(steps) + std::to_string(arrays.derived.read({5, 6})[0]);
  };
  const auto restore = [&](const std::string& state) {
    steps = state[0] - '0';
    EXPECT_EQ(std::stoull(state.substr(1)), 2 * word_at(5, 1));
  };
  const auto step = [&] {
    arrays.lose_an_owner("step");
    ++steps;
  };
  job.loop("steps", {save, restore, [&] { return steps == 0; }, step});
  EXPECT_GT(arrays.parts_remade(), 0);
}

TEST(Driven, ADerivedArrayLosesAnOwner) {
  Job job = Job::join();
  const Doubled arrays(job);
  bool is_made = false;
  arrays.derive([&]() -> uint64_t {
    if (is_made && parameter("AGAIN") != 0 && is_first_time("again")) kill(getpid(), SIGKILL);
    return is_made ? parameter("OFFSET") : 0;
  });
  is_made = true;
  arrays.check();
  arrays.lose_an_owner("first");
  // This commit needs no remake. It rebuilds the source's copies, so that a second machine may go.
  job.array<int>("other", 1);
  EXPECT_EQ(arrays.check(), 0);
  const int64_t remade = arrays.parts_remade();
  EXPECT_GT(remade, 0);
  if (parameter("AGAIN") == 0) {
    EXPECT_LT(remade, 18);
  }
}

TEST(Driven, ALongLoopReadsADerivedArrayThatLosesAnOwner) {
  Job job = Job::join();
  const Doubled arrays(job);
  const Chunks blocks = arrays.derived.chunks();
  int step = 0;
  job.loop(
      "steps", step, [&] { return step < 3; },
      [&] {
        arrays.derive();
        const auto item = [&](Phase& phase, uint64_t block) {
          if (step == 1 && block % 16 == 15) arrays.lose_an_owner("in the loop");
          Phase::overlap_saves([&] {
            usleep(1000);
            arrays.look_at(phase, blocks[block]);
          });
          phase.sum("items", 1);
        };
        int64_t items = 0;
        for (const Results& found : job.for_each(
                 "read", [&] { return Items{blocks.count()}; }, item)) {
          items += found.integer("items");
          EXPECT_EQ(found.integer("least") | found.integer("most"), 0);
        }
        EXPECT_EQ(items, blocks.count());
        ++step;
      });
  arrays.derive();
  EXPECT_EQ(arrays.parts_remade() > 0, job.size() < 4);
}

TEST(Driven, DiscardedExtentsOfADerivedArrayAreNotRemade) {
  Job job = Job::join();
  const Doubled arrays(job);
  arrays.derive();
  const Chunks extents = arrays.derived.chunks(arrays.derived.records_per_extent());
  job.phase("discard", [&](Phase& phase) {
    phase.for_each(6, [&](uint64_t item) {
      const Range extent = extents[2 * item + 1];
      const auto pinned = arrays.derived.read({extent.begin, extent.begin + parameter("PINNED")});
      arrays.derived.discard(extent);
      for (const uint64_t word : pinned) EXPECT_EQ(word, 0);
    });
  });
  job.phase("check", [&](Phase&) {
    EXPECT_EQ(arrays.derived.home_of(extents[1].begin), -1);
    arrays.lose_an_owner("after the discard");
    for (uint64_t extent = 0; extent < extents.count(); ++extent) {
      const uint64_t first = extents[extent].begin;
      EXPECT_EQ(arrays.derived.get(first), extent % 2 == 0 ? 2 * word_at(first, 1) : 0);
    }
  });
  EXPECT_GT(arrays.parts_remade(), 0);
}

TEST(Driven, AThreadReadsADerivedArrayThroughItsRemake) {
  Job job = Job::join();
  const Doubled arrays(job);
  std::atomic<bool> is_made = false;
  std::atomic<int> tries = 0, wrong = 0;
  arrays.derive([&] {
    for (const int before = tries; is_made && tries < before + 2;) usleep(1000);
    return 0;
  });
  const auto look = [&](uint64_t index, int way) {
    uint64_t word = 0;
    const Range range{index, index + 1};
    try {
      if (way == 0) word = arrays.derived.read(range)[0];
      if (way == 1) arrays.derived.gather({&index, 1}, {&word, 1});
      if (way == 2) arrays.derived.get_scattered({&range, 1}, {&word, 1});
      if (way == 3) word = arrays.derived.read_batch({&range, 1})[0][0];
      if (word != 2 * word_at(index, 1)) ++wrong;
    } catch (const Error&) {
      // Old work may be refused, but never misled.
    }
  };
  const uint64_t per_extent = arrays.derived.records_per_extent();
  std::jthread old_work;
  const auto read_on = [&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++tries, usleep(1000)) {
      for (int each = 0; each < 48; ++each) look(each / 4 * per_extent + 1, each % 4);
    }
  };
  job.phase("read", [&](Phase&) {
    is_made = job.size() == 4;
    old_work = is_made ? std::jthread(read_on) : std::jthread();
    arrays.lose_an_owner("in the phase");
  });
  EXPECT_EQ(wrong, 0);
  EXPECT_GT(arrays.parts_remade(), 0);
}

void add_to(const Words& array, Range range, uint64_t factor, uint64_t term) {
  std::vector<uint64_t> words(range.size());
  array.get(range.begin, words);
  for (uint64_t& word : words) word = word * factor + term;
  array.put(range.begin, words);
}

void expect_all(Job& job, const Words& array, uint64_t expected) {
  job.phase("check", [&](Phase&) {
    std::vector<uint64_t> words(array.size());
    array.get(0, words);
    EXPECT_EQ(std::ranges::count(words, expected), std::ssize(words));
  });
}

TEST(Driven, ARecipeThatAddsLosesAnOwnerDuringAndAfterItsMaking) {
  Job job = Job::join();
  const Doubled arrays(job);
  const Words& sums = arrays.derived;
  const Chunks extents = sums.chunks(sums.records_per_extent());
  job.derive(sums.chunks(sums.records_per_extent() / 9 + 5), {}, [&](Range range) {
    add_to(sums, range, 1, 7);
    if (job.size() < 4) return;
    usleep(20'000);
    for (uint64_t extent = 0; extent < extents.count() && job.rank() == 1; ++extent) {
      if (sums.home_of(extents[extent].begin) == 1) kill(getpid(), SIGKILL);
    }
  });
  expect_all(job, sums, 7);
  arrays.lose_an_owner("after the making");
  expect_all(job, sums, 7);
  EXPECT_GT(arrays.parts_remade(), 0);
}

template <class SomeJob>
constexpr bool kTakesPassesOfTheProgram = requires(
    SomeJob job, Recipe recipe, std::function<void()> passes) { job.derive(recipe, passes); };
static_assert(!kTakesPassesOfTheProgram<Job>, "after a loss they would see finished records");

/// The first pass is in an ordinary array, so a reduction sees its values also after a loss.
TEST(Driven, AnOwnerIsLostBetweenThePassesOfAMaking) {
  Job job = Job::join();
  const Doubled arrays(job);
  const Words& first = arrays.source;
  const Words& scaled = arrays.derived;
  const Chunks parts = scaled.chunks(scaled.records_per_extent() / 2);
  job.phase("set", [&](Phase& phase) {
    phase.for_each(parts, [&](Range range) { add_to(first, range, 0, 1); });
  });
  job.derive(parts, {first},
             [&](Range range) { add_to(scaled, range, 0, 10 * first.get(range.begin)); });
  arrays.lose_an_owner("between the passes");
  expect_all(job, first, 1);
  expect_all(job, scaled, 10);
  const int64_t remade = arrays.parts_remade();
  EXPECT_GT(remade, 0);
  EXPECT_EQ(arrays.parts_remade(), remade);
}

/// `derive` refuses a written array, so this makes the edit that 0.2.0 made for one.
TEST(Driven, AnArrayHadTwoCopiesBeforeItWasDerived) {
  Job job = Job::join();
  const Doubled arrays(job);
  job.phase("use", [&](Phase& phase) {
    phase.for_each(arrays.derived.chunks(), [&](Range range) { fill(arrays.derived, range, 2); });
  });
  const ArrayId id = detail::Client::id_of(arrays.derived);
  wire::Edit edit;
  edit.set_kind(wire::Edit::DERIVE);
  *edit.mutable_array() = encode(arrays.derived.info(), id);
  wire::Derivation& derivation = *edit.mutable_array()->mutable_derivation();
  derivation.set_run(job.run_id());
  derivation.set_recipe(raw(id));
  derivation.add_sources(raw(detail::Client::id_of(arrays.source)));
  detail::own_client().edit(edit);
  arrays.derive();  // After that edit, the first call only gives the recipe.
  arrays.derive();
  say(fmt::format("holding {} {}", 2 * word_at(100, 1), 2 * word_at(101, 1)));
  wait_for_flag("go on");
  job.phase("check", [&](Phase&) {
    std::vector<uint64_t> words(arrays.derived.size());
    arrays.derived.get(0, words);
    for (uint64_t i = 0; i < words.size(); ++i) ASSERT_EQ(words[i], 2 * word_at(i, 1));
  });
}

TEST(Driven, ARunStopsWithADerivedArray) {
  Job job = Job::join();
  const Doubled arrays(job);
  arrays.derive();
  EXPECT_EQ(0, arrays.check([] {
    if (parameter("STOP") != 0) throw std::runtime_error("out of coffee");
  }));
  EXPECT_EQ(arrays.parts_remade() > 0, parameter("REMAKES") != 0);
}

}  // namespace
}  // namespace epocharray::test
