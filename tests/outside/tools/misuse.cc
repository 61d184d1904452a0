// Awkward uses of checkouts. Each must do what checkout.hpp says, or be refused with UsageError.
//
//     misuse CASE RECORDS      RECORDS is how many each checkout covers
#include <algorithm>
#include <cstdio>
#include <epocharray/epocharray.hpp>
#include <fstream>
#include <thread>

namespace ea = epocharray;

namespace {

using Numbers = ea::Array<long>;
constexpr long kOld = 1, kNew = 2, kForeign = 7;

void Expect(bool holds, const char* what) {
  if (!holds) throw std::logic_error(what);
}

bool All(const auto& records, long value) {
  return std::ranges::all_of(records, [&](long record) { return record == value; });
}

void Fill(const auto& checkout, long value) { std::ranges::fill(checkout, value); }

void Put(const Numbers& array, ea::Range range, long value) {
  array.put(range.begin, std::vector<long>(range.size(), value));
}

struct Cleanup {
  std::function<void()> action;
  ~Cleanup() { action(); }
};

void Unwind(const std::function<void()>& body) {
  try {
    body();
  } catch (int) {
  }
}

// Rank 0 runs one case, which returns what its range must hold afterwards.
struct Setting {
  Numbers x, other;
  ea::Range range;

  // Sends another array through the cache, which evicts and flushes whatever it can.
  void Churn() const { Put(other, {0, other.size()}, kForeign); }
};

const std::map<std::string, long (*)(const Setting&)> kCases = {
    {"read_beside",
     [](const Setting& s) {
       const auto out = s.x.overwrite(s.range);
       const auto in = s.x.read(s.range);
       for (size_t i = 0; i < out.size(); ++i) out[i] = in[i] + 1;
       return kNew;
     }},
    {"read_before",
     [](const Setting& s) {
       const auto in = s.x.read(s.range);
       const auto out = s.x.overwrite(s.range);
       for (size_t i = 0; i < out.size(); ++i) out[i] = in[in.size() - 1 - i] + 1;
       return kNew;
     }},
    {"copies_beside",
     [](const Setting& s) {
       const auto out = s.x.overwrite(s.range);
       Fill(out, kNew);
       s.Churn();
       s.x.prefetch(s.range);
       std::vector<long> copy(s.range.size());
       s.x.get_scattered({&s.range, 1}, copy);
       Expect(All(copy, kOld), "get_scattered saw an unreleased write");
       s.x.get(s.range.begin, copy);
       Expect(All(copy, kOld), "get saw an unreleased write");
       return kNew;
     }},
    {"read_after_release_beside_an_older_read",
     [](const Setting& s) {
       const auto older = s.x.read(s.range);
       Fill(s.x.overwrite(s.range), kNew);
       Expect(All(s.x.read(s.range), kNew), "a read missed a released write");
       s.Churn();
       Expect(All(older, kOld) || All(older, kNew), "a held read shows another block");
       return kNew;
     }},
    {"held_read_and_discard",
     [](const Setting& s) {
       const auto held = s.x.read(s.range);
       s.x.discard(s.range);
       s.Churn();
       Expect(All(held, kOld) || All(held, 0), "a held read shows another block");
       return 0L;
     }},
    {"neighbour_of_an_unreleased_write",
     [](const Setting& s) {
       const uint64_t middle = s.range.begin + s.range.size() / 2;
       const auto first = s.x.overwrite({s.range.begin, middle});
       Fill(s.x.write({middle, s.range.end}), kNew);
       s.Churn();
       Fill(first, kNew);
       return kNew;
     }},
    {"unfilled_overwrite",
     [](const Setting& s) {
       const auto out = s.x.overwrite(s.range);
       Expect(std::ranges::count(out, kForeign) == 0, "overwrite shows another block");
       Fill(out, kNew);
       return kNew;
     }},
    {"unwound_by_overlap",
     [](const Setting& s) {
       try {
         const auto unfilled = s.x.overwrite(s.range);
         s.x.overwrite({s.x.size() - 1, s.x.size()});  // Rank 1 has claimed this.
         Expect(false, "there was no Overlap");
       } catch (const ea::Overlap&) {
       }
       return kOld;
     }},
    {"unwound_batch",
     [](const Setting& s) {
       Unwind([&] {
         const auto batch = s.x.overwrite_batch({&s.range, 1});
         Fill(batch[0], kNew);
         throw 0;
       });
       return kOld;
     }},
    {"unwound_in_another_thread",
     [](const Setting& s) {
       auto out = s.x.overwrite(s.range);
       std::jthread([&] {
         Unwind([&] {
           const auto moved = std::move(out);
           throw 0;
         });
       }).join();
       return kOld;
     }},
    {"written_by_a_destructor_that_unwinds",
     [](const Setting& s) {
       Unwind([&] {
         const Cleanup cleanup{[&] { Fill(s.x.overwrite(s.range), kNew); }};
         throw 0;
       });
       return kNew;
     }},
    {"put_by_a_destructor_that_unwinds",
     [](const Setting& s) {
       Unwind([&] {
         const Cleanup cleanup{[&] { Put(s.x, s.range, kNew); }};
         throw 0;
       });
       return kNew;
     }},
    {"released_by_a_destructor_that_unwinds",
     [](const Setting& s) {
       Unwind([&] {
         auto out = s.x.overwrite(s.range);
         const Cleanup cleanup{[&] { out.release(); }};
         Fill(out, kNew);
         throw 0;
       });
       return kNew;
     }},
    {"cancel_after_an_evicted_write",
     [](const Setting& s) {
       Put(s.x, s.range, kNew);
       s.Churn();
       auto out = s.x.overwrite(s.range);
       Fill(out, 9);
       s.Churn();
       out.cancel();
       return kNew;
     }},
    {"cancel_after_a_discard",
     [](const Setting& s) {
       s.x.discard(s.range);
       auto out = s.x.write(s.range);
       Fill(out, 9);
       out.cancel();
       out.release();
       return 0L;
     }},
    {"cancel_a_whole_extent",
     [](const Setting& s) {
       for (uint64_t at = 0; at < s.x.records_per_extent(); at = s.x.block_of(at).end) {
         s.x.overwrite(s.x.block_of(at)).cancel();
       }
       return kOld;
     }},
    {"cancel_one_of_a_batch_that_overlaps",
     [](const Setting& s) {
       const ea::Range twice[] = {s.range, s.range};
       try {
         auto batch = s.x.overwrite_batch(twice);
         Fill(batch[0], kNew);
         batch[0].release();
         Fill(batch[1], 9);
         batch[1].cancel();
       } catch (const ea::UsageError&) {
         return kOld;
       }
       return kNew;
     }},
    {"two_writes_of_the_same_bytes",
     [](const Setting& s) {
       auto first = s.x.write(s.range);
       try {
         Fill(s.x.write(s.range), 9);
       } catch (const ea::UsageError&) {
       }
       Fill(first, kNew);
       return kNew;
     }},
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 3) return 2;
  ea::Job job = ea::Job::join();
  const Setting s{
      job.array<long>("x", 1 << 20), job.array<long>("other", 1 << 20), {0, std::stoul(argv[2])}};
  job.recover();
  if (job.rank() == 1) Put(s.x, {0, s.x.size()}, kOld);
  job.sync();
  if (job.rank() == 1) {
    s.x.set(s.x.size() - 1, kOld);
    std::ofstream("claimed");
  }
  if (job.rank() == 0) {
    s.Churn();
    while (!std::ifstream("claimed")) std::this_thread::sleep_for(std::chrono::milliseconds(5));
    const long due = kCases.at(argv[1])(s);
    Expect(All(s.x.read(s.range), due), "the worker does not see what it left");
    job.sum("due", due);
  }
  const long due = job.sync().integer("due");
  std::vector<long> all(s.x.size());
  s.x.get(0, all);
  Expect(All(std::span(all).first(s.range.end), due), "other bytes were committed");
  Expect(All(std::span(all).subspan(s.range.end), kOld), "bytes beyond the range have changed");
} catch (const std::exception& error) {
  std::fprintf(stderr, "misuse: %s\n", error.what());
  return 1;
}
