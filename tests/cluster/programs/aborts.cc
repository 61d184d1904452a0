// An attempt is aborted before each of its calls in turn, and makes the rest during the retry.
#include <epocharray/epocharray.h>
#include <fmt/format.h>

#include <numeric>
#include <random>
#include <thread>

#include "program.h"

namespace epocharray::test {
namespace {

using Calls = std::vector<std::function<void()>>;

/// An attempt's calls set so many records from `first` on to 1, add 1 to that record of "sums", and
/// give 1 to a sum, a gather and an attribute that are named after `first`.
constexpr uint64_t kRecords = 4;
constexpr uint64_t kOne = 1;
constexpr size_t kCalls = 10;

std::string name_for(const char* kind, uint64_t first) { return fmt::format("{} {}", kind, first); }

/// What the attempt with a given `first` has left: its records, its sum in "sums", its reduction,
/// and how many values it has gathered and attributes it has set.
using Traces = std::vector<uint64_t>;

class Trial {
 public:
  Trial(int rank, int size, size_t cut) : rank_(rank), size_(size), cut_(cut), order_(kCalls) {
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::shuffle(order_, std::mt19937(cut));
  }

  static uint64_t records_for(int size) { return (kCalls + 1) * (size + 1) * kRecords; }

  /// `prepare` takes the running attempt's handles. Throws EpochAborted the first time, on rank 0.
  void run_body(const std::function<Calls(uint64_t first)>& prepare) {
    const bool is_doomed = rank_ == 0 && old_.empty();
    const Calls calls = prepare(first_of(is_doomed ? size_ : rank_));
    ASSERT_EQ(calls.size(), kCalls);
    if (is_doomed) {
      old_ = calls;
      for (size_t turn = 0; turn < cut_; ++turn) make(calls, order_[turn]);
      throw EpochAborted("a machine was lost");
    }
    for (size_t turn = 0; turn < kCalls; ++turn) {
      make(calls, order_[turn]);
      if (old_.empty() || turn < cut_) continue;
      EXPECT_THROW(on_a_thread(old_[order_[turn]]), EpochAborted) << "call " << order_[turn];
      EXPECT_THROW(old_[order_[turn]](), EpochAborted) << "call " << order_[turn];
    }
  }

  void check(const std::function<Traces(uint64_t first)>& traces) const {
    for (int rank = 0; rank <= size_; ++rank) {
      EXPECT_THAT(traces(first_of(rank)), testing::Each(rank < size_ ? 1 : 0)) << "cut " << cut_;
    }
  }

 private:
  /// The last call asks a share for an item, which only the body's thread may do.
  static void make(const Calls& calls, size_t index) {
    index == kCalls - 1 ? calls[index]() : on_a_thread(calls[index]);
  }
  static void on_a_thread(const std::function<void()>& call) {
    std::exception_ptr error;
    std::jthread([&] {
      try {
        call();
      } catch (...) {
        error = std::current_exception();
      }
    }).join();
    if (error) std::rethrow_exception(error);
  }
  /// The aborted attempt counts as one more rank.
  uint64_t first_of(int rank) const { return (cut_ * (size_ + 1) + rank) * kRecords; }

  int rank_, size_;
  size_t cut_;
  std::vector<size_t> order_;
  Calls old_;
};

Calls calls_in_cpp(Job& job, Phase& phase, uint64_t first) {
  const Words words = phase.on(job.open<uint64_t>("words"));
  const auto sums = phase.accumulate(job.open<uint64_t>("sums"), Reduce::sum);
  const Reductions mine = phase.reductions();
  const Share share = phase.share(Items{0});
  return {[=] {
            words.put(first, {&kOne, 1});
          },
          [=] {
            words.scatter(std::vector{first + 1, first + 1}, std::vector{kOne, kOne});
          },
          [=] {
            words.write({first + 2, first + 3})[0] += 1;
          },
          [=] {
            words.overwrite({first + 3, first + 4})[0] = 1;
          },
          [=] {
            words.discard({first, first});
          },
          [=] { sums.add(first, kOne); },
          [=] { mine.sum(name_for("sum", first), 1); },
          [=] { mine.gather_bytes(name_for("all", first), 0, std::as_bytes(std::span(&kOne, 1))); },
          [=] { mine.set_attribute(name_for("attribute", first), "1"); },
          [=] { share.next(); }};
}

TEST(Aborts, BeforeEachCallOfCpp) {
  Job job = Job::join();
  const Words words = job.array<uint64_t>("words", Trial::records_for(job.size()));
  const Words sums = job.array<uint64_t>("sums", words.size());
  for (size_t cut = 0; cut <= kCalls; ++cut) {
    Trial trial(job.rank(), job.size(), cut);
    const Results results = job.phase("calls", [&](Phase& phase) {
      trial.run_body([&](uint64_t first) { return calls_in_cpp(job, phase, first); });
    });
    const auto traces = [&](uint64_t first) {
      Traces found(kRecords);
      words.get(first, found);
      found.push_back(sums.get(first));
      found.push_back(results.integer(name_for("sum", first)));
      found.push_back(results.gathered<uint64_t>(name_for("all", first)).size());
      found.push_back(job.attribute(name_for("attribute", first)).value_or("").size());
      return found;
    };
    job.phase("check", [&](Phase&) { trial.check(traces); });
  }
}

void must(ea_status status) {
  if (status == EA_EPOCH_ABORTED || status == EA_FENCED) throw EpochAborted(ea_last_error());
  if (status != EA_OK) throw JobFailed(ea_last_error());
}

void phase_in_c(ea_job* job, std::function<void(ea_phase*)> body) {
  const ea_phase_body run = [](ea_phase* phase, void* context) {
    try {
      (*static_cast<std::function<void(ea_phase*)>*>(context))(phase);
      return EA_OK;
    } catch (const Error& error) {
      return static_cast<ea_status>(error.kind());
    }
  };
  must(ea_run_phase(job, "in C", run, &body));
}

template <class Handle>
std::shared_ptr<Handle> handle_from(void (*close)(Handle*), auto open, auto... arguments) {
  Handle* handle = nullptr;
  must(open(arguments..., &handle));
  return {handle, close};
}

Calls calls_in_c(ea_job* job, ea_phase* phase, std::array<ea_array*, 2> arrays, uint64_t first) {
  const auto words = handle_from(ea_close, ea_on, job, arrays[0]);
  const auto sums = handle_from(ea_close_accumulator, ea_accumulate, job, arrays[1], EA_SUM);
  const auto mine = handle_from(ea_close_reductions, ea_open_reductions, job);
  must(ea_share_items(phase, 0));
  const auto write = [=](uint64_t index, ea_intent intent) {
    ea_checkout* checkout = nullptr;
    void* data = nullptr;
    must(ea_check_out(words.get(), index, index + 1, intent, &checkout, &data));
    ++*static_cast<uint64_t*>(data);
    ea_release(checkout);
  };
  const std::string sum = name_for("sum", first), all = name_for("all", first);
  return {[=] { must(ea_put(words.get(), first, first + 1, &kOne)); },
          [=, index = first + 1] { must(ea_scatter(words.get(), &index, 1, &kOne)); },
          [=] { write(first + 2, EA_WRITE); },
          [=] { write(first + 3, EA_OVERWRITE); },
          [=] { must(ea_discard(words.get(), first, first)); },
          [=] { must(ea_add(sums.get(), &first, 1, &kOne)); },
          [=, one = int64_t{1}] {
            must(ea_reduce_integers_on(mine.get(), sum.c_str(), EA_SUM, &one, 1));
          },
          [=] { must(ea_gather_on(mine.get(), all.c_str(), 0, &kOne, sizeof kOne)); },
          [=] { must(ea_set_attribute_on(mine.get(), name_for("attribute", first).c_str(), "1")); },
          [=, item = Range()]() mutable { must(ea_next(phase, &item.begin, &item.end)); }};
}

TEST(Aborts, BeforeEachCallOfC) {
  ea_job* job = nullptr;
  must(ea_join(&job));
  ea_array *words = nullptr, *sums = nullptr;
  must(ea_create(job, "words", Trial::records_for(ea_size(job)), 8, "<u8", &words));
  must(ea_create(job, "sums", ea_records(words), 8, "<u8", &sums));
  const auto traces = [&](uint64_t first) {
    Traces found(kRecords + 1);
    must(ea_get(words, first, first + kRecords, found.data()));
    must(ea_get(sums, first, first + 1, &found.back()));
    int64_t sum = 0;
    size_t gathered = 0, letters = 0;
    char byte = 0;
    must(ea_integers(job, name_for("sum", first).c_str(), &sum, 1, nullptr));
    must(ea_gathered(job, name_for("all", first).c_str(), &byte, 1, &gathered));
    must(ea_attribute(job, name_for("attribute", first).c_str(), &byte, 1, &letters));
    found.insert(found.end(), {static_cast<uint64_t>(sum), gathered / sizeof kOne, letters});
    return found;
  };
  for (size_t cut = 0; cut <= kCalls; ++cut) {
    Trial trial(ea_rank(job), ea_size(job), cut);
    phase_in_c(job, [&](ea_phase* phase) {
      trial.run_body([&](uint64_t first) { return calls_in_c(job, phase, {words, sums}, first); });
    });
    phase_in_c(job, [&](ea_phase*) { trial.check(traces); });
  }
  ea_close(words);
  ea_close(sums);
  must(ea_leave(job));
}

TEST(Aborts, HandlesOfCMayOutliveTheirJob) {
  ea_job* job = nullptr;
  must(ea_join(&job));
  ea_array *words = nullptr, *sums = nullptr;
  must(ea_create(job, "words", kRecords, 8, "<u8", &words));
  must(ea_create(job, "sums", kRecords, 8, "<u8", &sums));
  Calls late;
  phase_in_c(job, [&](ea_phase* phase) { late = calls_in_c(job, phase, {words, sums}, 0); });
  ea_close(words);
  ea_close(sums);
  must(ea_leave(job));
  late.pop_back();  // An ea_phase is only a number.
  for (const auto& call : late) EXPECT_THAT(call, throws<JobFailed>("outlived its"));
}

}  // namespace
}  // namespace epocharray::test
