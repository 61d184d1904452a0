#include "base/run_list.h"

#include <algorithm>

#include "base/check.h"
#include "base/varint.h"

namespace epocharray {
namespace {

constexpr uint64_t kHasLength = 1;
constexpr uint64_t kHasValue = 2;

}  // namespace

void RunWriter::add(Run run) {
  EA_CHECK(open_.end <= run.begin && run.begin < run.end && run.end <= kRunLimit);
  if (run.begin == open_.end && run.value == open_.value) {
    open_.end = run.end;
    return;
  }
  write_open_run();
  open_ = run;
}

void RunWriter::write_open_run() {
  const uint64_t length = open_.end - open_.begin;
  if (length == 0) return;
  append_varint(bytes_, (open_.begin - written_end_) << 2 | (length != 1 ? kHasLength : 0) |
                            (open_.value != 0 ? kHasValue : 0));
  if (length != 1) append_varint(bytes_, length);
  if (open_.value != 0) append_varint(bytes_, open_.value);
  written_end_ = open_.end;
}

std::string RunWriter::finish() {
  write_open_run();
  return std::move(bytes_);
}

void RunReader::advance() {
  run_.reset();
  if (rest_.empty()) return;
  const uint64_t head = take_varint(rest_);
  const uint64_t begin = read_end_ + (head >> 2);
  const uint64_t length = (head & kHasLength) != 0 ? take_varint(rest_) : 1;
  const uint64_t value = (head & kHasValue) != 0 ? take_varint(rest_) : 0;
  if (begin >= kRunLimit || length == 0 || length > kRunLimit - begin || value > UINT32_MAX) {
    throw Malformed("run");
  }
  read_end_ = begin + length;
  run_ = Run{begin, read_end_, static_cast<uint32_t>(value)};
}

void RunReader::skip_to(uint64_t number) {
  while (run_ && run_->end <= number) advance();
  if (run_) run_->begin = std::max(run_->begin, number);
}

bool RunReader::contains(uint64_t number) {
  skip_to(number);
  return run_ && run_->begin == number;
}

bool has_more_than(std::string_view list, uint64_t limit) {
  uint64_t count = 0;
  for (RunReader runs(list); runs.peek() && count <= limit; runs.skip_to(runs.peek()->end)) {
    count += runs.peek()->end - runs.peek()->begin;
  }
  return count > limit;
}

std::string take_runs(RunReader& reader, size_t most) {
  RunWriter taken;
  for (; reader.peek() && most > 0; reader.skip_to(reader.peek()->end), --most) {
    taken.add(*reader.peek());
  }
  return taken.finish();
}

std::string coarsen_runs(std::string list, size_t max_bytes) {
  for (size_t runs = 0; list.size() > max_bytes && runs != 1;) {
    RunWriter pairs;
    runs = 0;
    for (RunReader reader(list); reader.peek(); ++runs) {
      Run pair = *reader.peek();
      reader.skip_to(pair.end);
      if (reader.peek()) pair.end = reader.peek()->end;
      reader.skip_to(pair.end);
      pairs.add(pair);
    }
    list = pairs.finish();
  }
  return list;
}

std::string merge_runs(std::string_view lower, std::string_view upper) {
  RunWriter merged;
  RunReader below(lower);
  RunReader above(upper);
  while (below.peek() || above.peek()) {
    Run run;
    if (below.peek() && (!above.peek() || below.peek()->begin < above.peek()->begin)) {
      run = *below.peek();
      if (above.peek()) run.end = std::min(run.end, above.peek()->begin);
    } else {
      run = *above.peek();
    }
    merged.add(run);
    below.skip_to(run.end);
    above.skip_to(run.end);
  }
  return merged.finish();
}

}  // namespace epocharray
