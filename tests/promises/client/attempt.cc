#include "attempt.h"

#include <chrono>
#include <thread>

#include "crowd.h"

namespace promises {
namespace {

constexpr std::uint32_t kContestedCellBytes = 13;
constexpr std::uint64_t kPassingCells = 1500;
constexpr std::uint64_t kPassingPeriod = 8;
/// Its cells are small, and each takes memory in the checker.
constexpr std::uint64_t kMaxPackedBytes = 1 << 30;

/// A few cells, in one block. Often four aligned ones, so that different writers' ranges touch.
ea::Range few(std::mt19937_64& random, const Cells& cells, std::uint64_t cell) {
  const ea::Range wanted = random() % 2 == 0 ? ea::Range{cell / 4 * 4, cell / 4 * 4 + 4}
                                             : ea::Range{cell, cell + 1 + random() % 12};
  const ea::Range block = cells.array.block_of(cell);
  return {std::max(wanted.begin, block.begin), std::min(wanted.end, block.end)};
}

ea::Range extent_of(const Cells& cells, std::uint64_t cell) {
  const std::uint64_t size = cells.array.records_per_extent();
  return cells.from(cell / size * size, size);
}

}  // namespace

Attempt::Attempt(ea::Job& job, const ea::Accumulating& sync, const Record& record, const Load& load)
    : job_(job), reductions_(sync.reductions()), record_(record), load_(load) {
  record_.note(now_ms(), "begin {} {} {} {} {}", epoch_, generation_, job_.rank(), job_.size(),
               job_.threads());
}

bool Attempt::finished(const ea::Job& job) { return job.attribute("stage") == "finished"; }

void Attempt::open(const Passed& passed, bool time_is_up) {
  const std::optional<std::string> parent = job_.attribute("parent");
  record_.note(now_ms(), "found {} {} {} {:x}", parent.value_or("none"),
               job_.exists("passing") ? job_.open("passing").size() : 0, passed.count,
               passed.digest);
  first_ = !parent;
  last_ = job_.attribute("stage") == "ending";
  after_recovery_ = parent && !parent->ends_with(fmt::format(".{}", generation_));

  const std::uint64_t cells = (load_.array_mib << 20) / load_.cell_bytes;
  bulk_ = open_array('b', "bulk", cells, load_.cell_bytes);
  contested_ = open_array('c', "contested", cells / 64 + 64, kContestedCellBytes);
  const std::uint64_t packed_bytes = std::min((load_.array_mib << 20) / 4, kMaxPackedBytes);
  packed_ = open_array('z', "packed", packed_bytes / Crowd::kCellBytes, Crowd::kCellBytes);
  packed_.compresses = true;
  change_passing_array();

  reductions_.set_attribute("parent", fmt::format("{}.{}", epoch_, generation_));
  if (last_ || time_is_up) reductions_.set_attribute("stage", last_ ? "finished" : "ending");
  reductions_.max("epoch", epoch_);
  reductions_.max("generation", generation_);
  reductions_.sum("workers", 1);
  reductions_.min("least", fold(stamp_));
  reductions_.gather("tokens", job_.rank(), fold(stamp_));
}

std::uint32_t digest_of(const ea::Results& results) {
  std::uint32_t digest = results.integer("least");
  for (const std::uint32_t token : results.gathered<std::uint32_t>("tokens")) {
    digest = fold(std::uint64_t{digest} << 32 | token);
  }
  return digest;
}

Cells Attempt::open_array(char letter, const std::string& name, std::uint64_t size,
                          std::uint32_t bytes) {
  if (!job_.exists(name)) record_.note(now_ms(), "resize {} {}", letter, size);
  return {letter, job_.on(job_.array({name, size, bytes, ""})), bytes};
}

void Attempt::change_passing_array() {
  const std::uint64_t turn = epoch_ % kPassingPeriod;
  if (!job_.exists("passing")) {
    if (turn == 1) passing_ = open_array('p', "passing", kPassingCells, load_.cell_bytes);
    return;
  }
  passing_ = Cells{'p', job_.on(job_.open("passing")), load_.cell_bytes};
  if (turn == 3 || turn == 5) {
    const std::uint64_t size = turn == 3 ? 1 + scramble(epoch_) % kPassingCells : kPassingCells;
    passing_->array.resize(size);
    record_.note(now_ms(), "resize p {}", size);
  } else if (turn == 7) {
    passing_->array.drop();
    passing_.reset();
    record_.note(now_ms(), "resize p 0");
  }
}

void Attempt::run(std::uint64_t item) {
  if (first_) {
    for (const Cells* cells : {&bulk_, &packed_}) {
      operations_.overwrite(*cells, share(*cells, item));
    }
    return;
  }
  Crowd crowd(operations_, packed_, {epoch_, item, items()}, scramble(~stamp_) + item);
  if (!last_) crowd.stampede();
  if (last_ || (after_recovery_ && load_.audits)) audit(item);
  if (last_) return;

  Random random(scramble(stamp_) + item);
  std::uint64_t last_cell = random() % bulk_.array.size();
  for (int count = 0; count < load_.operations; ++count) {
    if (keep_hitting) {
      // The driver pauses this process as soon as it reads the note. So that follows the run's
      // first reading of the clock, and its first read, which may be a miss.
      bool has_noted = false;
      operations_.hit(bulk_, last_cell, [&] {
        if (!std::exchange(has_noted, true)) record_.note(now_ms(), "hitting");
        return keep_hitting.load();
      });
    }
    operate(random, last_cell);
  }
  crowd.rewrite();
  crowd.interleave();
  crowd.gather(epoch_ % 2 == 0 ? packed_ : bulk_);
  if (load_.hit_ms > 0) {
    const std::int64_t until_ms = now_ms() + load_.hit_ms;
    operations_.hit(bulk_, last_cell, [&] { return now_ms() < until_ms; });
  }
}

void Attempt::do_chore(std::uint64_t chore) const {
  record_.note(now_ms(), "chore {}", chore);
  if (std::cmp_equal(epoch_ % job_.size(), job_.rank())) {
    std::this_thread::sleep_for(std::chrono::milliseconds(8));
  }
}

ea::Range Attempt::share(const Cells& cells, std::uint64_t item) const {
  const std::uint64_t extent = cells.array.records_per_extent();
  const std::uint64_t extents = (cells.array.size() + extent - 1) / extent;
  const auto start = [&](std::uint64_t index) {
    return std::min(extents * index / items() * extent, cells.array.size());
  };
  return {start(item), start(item + 1)};
}

/// All items together read every cell, before a loss could be covered up by new writes.
void Attempt::audit(std::uint64_t item) {
  const std::uint64_t turned = (item + scramble(epoch_) % items()) % items();
  for (const Cells* cells : {&bulk_, &contested_, &packed_, passing_ ? &*passing_ : nullptr}) {
    if (cells == nullptr || share(*cells, turned).empty()) continue;
    operations_.scan(*cells, share(*cells, turned));
  }
}

void Attempt::operate(Random& random, std::uint64_t& last_cell) {
  const std::uint64_t dice = random() % 8;
  const Cells& cells = dice < 2 ? contested_ : dice == 2 && passing_ ? *passing_ : bulk_;
  std::uint64_t cell = random() % cells.array.size();
  if (&cells == &bulk_) {
    // Back to the last place, to read its own writes; or to where all caches keep copies, which
    // every commit must invalidate.
    if (dice == 3) cell = last_cell;
    if (dice == 4) cell %= 2 * cells.array.records_per_extent();
    last_cell = cell;
  }
  if (random() % 5 < 3) return read_somehow(random, cells, cell);
  write_somehow(random, cells, cell);
}

void Attempt::read_somehow(Random& random, const Cells& cells, std::uint64_t cell) {
  const std::uint64_t block = cells.array.records_per_block();
  switch (random() % 8) {
    case 0:
      return operations_.scan(cells, cells.from(cell, 1 + random() % (48 * block)));
    case 1:
      return operations_.read_batch(cells, cells.from(cell, 1 + random() % (4 * block)));
    case 2:
    case 3:
      return operations_.read(cells, cells.array.block_of(cell));
    default:
      return operations_.read(cells, few(random, cells, cell));
  }
}

void Attempt::write_somehow(Random& random, const Cells& cells, std::uint64_t cell) {
  const bool small = &cells == &contested_;
  const std::uint64_t most = small ? 24 : 3 * cells.array.records_per_block();
  const ea::Range some = cells.from(cell, 1 + random() % most);
  switch (random() % 21) {
    case 19:
    case 20: {
      const ea::Range window = random() % 2 == 0 ? some : ea::Range{0, cells.array.size()};
      std::vector<std::uint64_t> indices(2 + random() % 10);
      for (std::uint64_t& index : indices) index = window.begin + random() % window.size();
      return operations_.scatter(cells, indices);
    }
    case 16:
    case 17: {
      const ea::Intent intent = random() % 2 == 0 ? ea::Intent::write : ea::Intent::overwrite;
      return operations_.abandon(cells, some, intent, /*by_exception=*/random() % 2 == 0);
    }
    case 18: {
      const bool is_whole = !small && random() % 2 == 0;
      return operations_.read_beside_overwrite(
          cells, is_whole ? cells.array.block_of(cell) : few(random, cells, cell));
    }
    case 0:
      return operations_.overwrite(cells, small ? some : extent_of(cells, cell));
    case 1:
      return operations_.discard(cells, small || random() % 4 != 0 ? some : extent_of(cells, cell));
    case 2:
    case 3:
      return operations_.put(cells, some);
    case 4:
      return operations_.write_batch(cells, some);
    case 5:
      return operations_.overwrite_batch(cells, some);
    case 6:
    case 7:
      return operations_.overwrite(cells, few(random, cells, cell));
    default:
      return operations_.write(cells, few(random, cells, cell));
  }
}

}  // namespace promises
