#include "operations.h"

#include <algorithm>
#include <vector>

namespace promises {
namespace {

constexpr std::uint64_t kScanBlocks = 8;

void take_in(Sighting& seen, const Cells& cells, std::uint64_t first, const auto& checkouts) {
  for (const auto& checkout : checkouts) {
    seen.add(first, checkout.span());
    first += checkout.size() / cells.cell_bytes;
  }
}

}  // namespace

void Operations::read(const Cells& cells, ea::Range range) {
  observe(cells, range,
          [&](Sighting& seen) { seen.add(range.begin, cells.array.read(range).span()); });
}

void Operations::read_batch(const Cells& cells, ea::Range range) {
  observe(cells, range, [&](Sighting& seen) {
    take_in(seen, cells, range.begin, cells.array.read_batch({&range, 1}));
  });
}

void Operations::scan(const Cells& cells, ea::Range range) {
  const std::uint64_t step = kScanBlocks * cells.array.records_per_block();
  const auto piece_at = [&](std::uint64_t first) {
    return ea::Range{std::min(first, range.end), std::min(first + step, range.end)};
  };
  std::vector<std::byte> bytes;
  observe(cells, range, [&](Sighting& seen) {
    for (std::uint64_t first = range.begin; first < range.end; first += step) {
      // The last prefetch goes past the range, so that some are still under way at the sync.
      const std::uint64_t size = cells.array.size();
      cells.array.prefetch({std::min(first + step, size), std::min(first + 2 * step, size)});
      bytes.resize(piece_at(first).size() * cells.cell_bytes);
      cells.array.get(first, bytes);
      seen.add(first, bytes);
    }
  });
}

void Operations::get_scattered(const Cells& cells, std::span<const ea::Range> ranges) {
  ea::Range hull = ranges.front();
  std::uint64_t count = 0;
  for (const ea::Range range : ranges) {
    hull = {std::min(hull.begin, range.begin), std::max(hull.end, range.end)};
    count += range.size();
  }
  const RangeLocks::Lock lock(locks_, {cells.letter, hull, false});
  const std::int64_t began_ms = now_ms();
  std::vector<std::byte> bytes(count * cells.cell_bytes);
  cells.array.get_scattered(ranges, bytes);
  for (std::span<const std::byte> rest = bytes; const ea::Range range : ranges) {
    Sighting seen(cells, runs_);
    seen.add(range.begin, rest.first(range.size() * cells.cell_bytes));
    rest = rest.subspan(range.size() * cells.cell_bytes);
    note_read(began_ms, cells, range, seen);
  }
}

void Operations::hit(const Cells& cells, std::uint64_t cell, const std::function<bool()>& go_on) {
  const ea::Range range{cell, cell + 1};
  const RangeLocks::Lock lock(locks_, {cells.letter, range, false});
  std::int64_t last_ms = now_ms();
  const auto held = cells.array.read(range);
  const Stamp first = cells.identify(cell, held.span());
  std::uint64_t hits = 0;
  std::uint64_t changes = 0;
  std::int64_t longest_gap_ms = 0;
  // The held checkout is looked at last: its bytes must outlast an abort.
  const auto conclude = [&] {
    Sighting seen(cells, runs_);
    seen.add(cell, held.span());
    note_read(last_ms, cells, range, seen);
    record_.note(last_ms, "hits {} {} {}", hits, changes,
                 std::max(longest_gap_ms, now_ms() - last_ms));
  };
  try {
    for (; go_on(); ++hits) {
      const std::int64_t began_ms = now_ms();
      changes += cells.identify(cell, cells.array.read(range).span()) != first;
      longest_gap_ms = std::max(longest_gap_ms, began_ms - last_ms);
      last_ms = began_ms;
    }
  } catch (const ea::Error&) {
    conclude();
    throw;
  }
  conclude();
}

void Operations::write(const Cells& cells, ea::Range range) {
  change(cells, range, [&] {
    const std::int64_t began_ms = now_ms();
    auto checkout = cells.array.write(range);
    Sighting seen(cells, runs_);
    seen.add(range.begin, checkout.span());
    note_read(began_ms, cells, range, seen);
    return replace(cells, range, {&checkout, 1});
  });
}

void Operations::write_batch(const Cells& cells, ea::Range range) {
  change(cells, range, [&] {
    const std::int64_t began_ms = now_ms();
    auto checkouts = cells.array.write_batch({&range, 1});
    Sighting seen(cells, runs_);
    take_in(seen, cells, range.begin, checkouts);
    note_read(began_ms, cells, range, seen);
    return replace(cells, range, checkouts);
  });
}

void Operations::overwrite_batch(const Cells& cells, ea::Range range) {
  change(cells, range, [&] {
    auto checkouts = cells.array.overwrite_batch({&range, 1});
    return replace(cells, range, checkouts);
  });
}

void Operations::read_beside_overwrite(const Cells& cells, ea::Range range) {
  change(cells, range, [&] {
    auto checkout = cells.array.overwrite(range);
    const Stamp stamp = replace(cells, range, {&checkout, 1});
    const std::int64_t began_ms = now_ms();
    Sighting seen(cells, runs_);
    seen.add(range.begin, cells.array.read(range).span());
    note_read(began_ms, cells, range, seen);
    return stamp;
  });
}

void Operations::abandon(const Cells& cells, ea::Range range, ea::Intent intent,
                         bool by_exception) {
  struct Abandoned {};
  const RangeLocks::Lock lock(locks_, {cells.letter, range, true});
  const std::int64_t began_ms = now_ms();
  try {
    auto checkouts = intent == ea::Intent::write ? cells.array.write_batch({&range, 1})
                                                 : cells.array.overwrite_batch({&range, 1});
    record_.note(began_ms, "cancelled {} {} {}", cells.letter, range.begin, range.size());
    replace(cells, range, checkouts);
    if (by_exception) throw Abandoned();
    for (auto& checkout : checkouts) checkout.cancel();
  } catch (const ea::Overlap& refusal) {
    note_refusal(began_ms, cells, range, refusal);
  } catch (const Abandoned&) {
    // The read below shows what the unwinding did.
  }
  const std::int64_t read_ms = now_ms();
  Sighting seen(cells, runs_);
  take_in(seen, cells, range.begin, cells.array.read_batch({&range, 1}));
  note_read(read_ms, cells, range, seen);
}

void Operations::put(const Cells& cells, ea::Range range) {
  change(cells, range, [&] {
    const Stamp stamp = next_stamp();
    std::vector<std::byte> bytes(range.size() * cells.cell_bytes);
    cells.fill(range.begin, bytes, stamp);
    cells.array.put(range.begin, bytes);
    return stamp;
  });
}

void Operations::scatter(const Cells& cells, std::span<const std::uint64_t> indices) {
  const auto [lowest, highest] = std::ranges::minmax(indices);
  const RangeLocks::Lock lock(locks_, {cells.letter, {lowest, highest + 1}, true});
  const Stamp stamp = next_stamp();
  std::vector<std::byte> bytes(indices.size() * cells.cell_bytes);
  for (std::size_t at = 0; at < indices.size(); ++at) {
    cells.fill(indices[at], std::span(bytes).subspan(at * cells.cell_bytes, cells.cell_bytes),
               stamp);
  }
  const std::int64_t began_ms = now_ms();
  try {
    cells.array.scatter(indices, bytes);
  } catch (const ea::Overlap&) {
    return record_.note(began_ms, "scatter_refused {} {}", cells.letter, fmt::join(indices, " "));
  }
  for (const std::uint64_t cell : indices) note_write(began_ms, cells, {cell, cell + 1}, stamp);
}

void Operations::discard(const Cells& cells, ea::Range range) {
  change(cells, range, [&] {
    cells.array.discard(range);
    return kZeros;
  });
}

void Operations::overwrite(const Cells& cells, ea::Range range) {
  const RangeLocks::Lock lock(locks_, {cells.letter, range, true});
  const Stamp stamp = next_stamp();
  std::int64_t last_ms = 0;
  ea::Range done{range.begin, range.begin};
  const auto next = [&] {
    return ea::Range{done.end, std::min(cells.array.block_of(done.end).end, range.end)};
  };
  // Also after an error, since this worker's other threads may yet read what was written.
  const auto conclude = [&] {
    if (!done.empty()) note_write(last_ms, cells, done, stamp);
  };
  try {
    cells.array.prefetch(range, ea::Intent::overwrite);
    for (; done.end < range.end; done.end = next().end) {
      const std::int64_t began_ms = now_ms();
      cells.fill(done.end, cells.array.overwrite(next()).span(), stamp);
      last_ms = began_ms;
    }
  } catch (const ea::Overlap& refusal) {
    note_refusal(now_ms(), cells, next(), refusal);
  } catch (const ea::Error&) {
    conclude();
    throw;
  }
  conclude();
}

void Operations::observe(const Cells& cells, ea::Range range,
                         const std::function<void(Sighting&)>& look) {
  const RangeLocks::Lock lock(locks_, {cells.letter, range, false});
  const std::int64_t began_ms = now_ms();
  Sighting seen(cells, runs_);
  look(seen);
  note_read(began_ms, cells, range, seen);
}

void Operations::change(const Cells& cells, ea::Range range, const std::function<Stamp()>& act) {
  const RangeLocks::Lock lock(locks_, {cells.letter, range, true});
  const std::int64_t began_ms = now_ms();
  try {
    note_write(began_ms, cells, range, act());
  } catch (const ea::Overlap& refusal) {
    note_refusal(began_ms, cells, range, refusal);
  }
}

Stamp Operations::replace(const Cells& cells, ea::Range range,
                          std::span<ea::Checkout<std::byte>> checkouts) {
  const Stamp stamp = next_stamp();
  for (const auto& checkout : checkouts) {
    cells.fill(range.begin, checkout.span(), stamp);
    range.begin += checkout.size() / cells.cell_bytes;
  }
  return stamp;
}

void Operations::note_read(std::int64_t began_ms, const Cells& cells, ea::Range range,
                           const Sighting& seen) {
  record_.note(began_ms, "read {} {} {} {}", cells.letter, range.begin, range.size(), seen.text());
}

void Operations::note_write(std::int64_t began_ms, const Cells& cells, ea::Range range,
                            Stamp stamp) {
  record_.note(began_ms, "write {} {} {} {}", cells.letter, range.begin, range.size(),
               stamp == kZeros ? 0 : stamp - stamp_);
  reductions_.sum("cells", range.size());
}

void Operations::note_refusal(std::int64_t began_ms, const Cells& cells, ea::Range range,
                              const ea::Overlap& refusal) {
  record_.note(began_ms, "refused {} {} {} {}", cells.letter, range.begin, range.size(),
               runs_ > 0 ? refusal.what() : "");
}

}  // namespace promises
