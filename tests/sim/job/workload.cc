#include "sim/job/workload.h"

#include <algorithm>

namespace epocharray::sim {

using namespace std::chrono_literals;

namespace {

// With these, and what an abort left over, the pins always fit into the smallest cache.
constexpr uint64_t kMaxTasks = 3;
constexpr uint64_t kMaxRangesInBatch = 2;
constexpr size_t kMaxArrays = 3;
/// For the arrays of a phase's two edits, and one that was left to it. Ids only have to be new.
constexpr uint64_t kIdsPerPhase = 3;

uint64_t records_per_block(const wire::Array& array) { return kBlockBytes / array.record_bytes(); }
uint64_t records_per_extent(const wire::Array& array) {
  return records_per_block(array) * kExtentBlocks;
}

/// Cut down to the array, but never empty.
Range within(const wire::Array& array, uint64_t begin, uint64_t size) {
  begin = std::min(begin, array.size() - 1);
  return {begin, std::min(begin + size, array.size())};
}

Range extent_range(const wire::Array& array, uint64_t extent) {
  return within(array, extent * records_per_extent(array), records_per_extent(array));
}

uint64_t extents_of(const wire::Array& array) {
  return (array.size() - 1) / records_per_extent(array) + 1;
}

uint64_t draw_size(Random& random, const wire::Array& array, uint64_t max_extents) {
  const uint64_t unit =
      random.pick({uint64_t{1}, records_per_block(array), records_per_extent(array)});
  const uint64_t most = max_extents * records_per_extent(array) / unit;
  return unit * random.between(most / 3 + 1, most);
}

wire::Array draw_array(Random& random, uint64_t id, const Scenario& scenario) {
  wire::Array array;
  array.set_id(static_cast<uint32_t>(id));
  array.set_name("array" + std::to_string(id));
  array.set_record_bytes(random.pick<uint32_t>({1, 8, 24, 1000, kBlockBytes}));
  array.set_size(draw_size(random, array, scenario.array_extents));
  return array;
}

/// What an aborted attempt has left in the notes for the next checkpoint shows only if the retry
/// does something else.
uint64_t whim(const Client& client, const Scenario& scenario) {
  return scenario.checkpoint.folder.empty() ? 0
                                            : scramble(raw(client.rank_info().stamp.generation));
}

}  // namespace

/// Keeps a worker's tasks off each other's bytes. Sharing a block or an extent is fair.
class Workload::Lock {
 public:
  Lock(Workload& workload, ArrayId array, const std::vector<Range>& ranges, bool is_write)
      : in_use_(workload.in_use_) {
    for (const Range range : ranges) {
      is_held_ = is_held_ && std::ranges::none_of(in_use_, [&](const Use& use) {
                   return use.array == array && (is_write || use.is_write) &&
                          use.range.begin < range.end && range.begin < use.range.end;
                 });
      if (!is_held_) return;
      mine_.push_back(in_use_.insert(in_use_.end(), {array, range, is_write}));
      workload.used_.push_back(*mine_.back());
    }
  }
  Lock(const Lock&) = delete;
  ~Lock() {
    for (const auto use : mine_) in_use_.erase(use);
  }
  explicit operator bool() const { return is_held_; }

 private:
  std::list<Use>& in_use_;
  std::vector<std::list<Use>::iterator> mine_;
  bool is_held_ = true;
};

Task<> Workload::run(Client& client, const Scenario& scenario) {
  Workload phase(client, scenario);
  co_await phase.run_phase();
}

void Workload::create_with_next_phase(Client& client, const Scenario& scenario) {
  const uint64_t id = kIdsPerPhase * (client.phases_passed() + 1);
  const Catalogue& catalogue = client.catalogue();
  if (catalogue.arrays().size() >= kMaxArrays || raw(catalogue.unused_id()) > id) return;
  Random shared(scramble(scenario.seed) + id);
  client.create_with_next_phase(draw_array(shared, id, scenario));
}

Workload::Workload(Client& client, const Scenario& scenario)
    : client_(client),
      scenario_(scenario),
      random_(client.random()),
      shared_(scramble(scenario.seed) + raw(client.rank_info().stamp.epoch) +
              whim(client, scenario)),
      hot_spot_(shared_.bits()) {
  // Each phase leaves out some operations, so that the others meet each other more often.
  for (int operation = 0; operation < kOperations; ++operation) {
    mix_.insert(mix_.end(), shared_.pick<size_t>({0, 0, 1, 1, 4}), Operation(operation));
  }
  mix_.insert(mix_.end(), {kRead, kReread});
}

Task<> Workload::run_phase() {
  if (shared_.percent(25)) client_.set_attribute(std::to_string(hot_spot_));
  const bool edits_first = client_.arrays().empty() || shared_.percent(25);
  if (edits_first) co_await edit_catalogue();
  for (const auto& [id, array] : client_.arrays()) {
    // What was cached in the last epoch is the likeliest to be wrongly kept.
    used_.push_back({id, within(array, scramble(scenario_.seed) % array.size(), 8)});
  }
  // Half of these phases write first, which may make the workers refuse to accumulate.
  const bool accumulates = !edits_first && shared_.percent(20);
  if (accumulates && shared_.percent(50)) co_return co_await accumulate();
  const bool has_loop = shared_.percent(client_.rank_info().stamp.epoch == Epoch{0} ? 80 : 30);
  if (has_loop) co_await open_loop();
  co_await perform(kRead);
  client_.release_leftovers();
  if (random_.percent(2)) co_await pin_too_much();
  co_await run_tasks(has_loop);
  // By now the claims and the part log may have borrowed frames.
  if (random_.percent(3)) co_await pin_too_much();
  if (accumulates) co_return co_await accumulate();
  if (shared_.percent(scenario_.checkpoint.folder.empty() ? 15 : 80)) co_await edit_catalogue();
}

Task<> Workload::accumulate() {
  const wire::Array& array = shared_.pick(client_.arrays()).second;
  const ArrayId id{array.id()};
  const Reduce how = shared_.pick({Reduce::sum, Reduce::sum, Reduce::min, Reduce::max});
  client_.release_leftovers();
  const bool is_accepted = co_await client_.accumulate(id, how);
  for (uint64_t left = is_accepted ? random_.below(4) : 0; left > 0; --left) {
    std::vector<uint64_t> indices(random_.between(1, scenario_.workers() > 24 ? 4 : 60));
    for (uint64_t& index : indices) index = small_range(array).begin;
    co_await client_.add(id, how, std::move(indices));
    co_await perform(kRead);
  }
}

Task<> Workload::edit_catalogue() {
  const Arrays& arrays = client_.arrays();
  const uint64_t choice = shared_.below(4);
  if (arrays.empty() || (choice == 0 && arrays.size() < kMaxArrays)) {
    const uint64_t id = kIdsPerPhase * client_.phases_passed() + ++edits_;
    const wire::Array array = draw_array(shared_, id, scenario_);
    co_return co_await client_.edit(wire::Edit::CREATE, array);
  }
  wire::Array array = shared_.pick(arrays).second;
  if (choice == 1 && arrays.size() > 1) co_return co_await client_.edit(wire::Edit::DROP, array);
  const uint64_t old_size = array.size();
  array.set_size(draw_size(shared_, array, scenario_.array_extents));
  const auto kind = array.size() < old_size ? wire::Edit::SHRINK : wire::Edit::GROW;
  if (kind == wire::Edit::GROW && has_shrunk_) co_return;
  has_shrunk_ = has_shrunk_ || kind == wire::Edit::SHRINK;
  co_await client_.edit(kind, array);
}

/// Each item rewrites one extent, starting at its owner or anywhere.
Task<> Workload::open_loop() {
  const wire::Array& array = shared_.pick(client_.arrays()).second;
  looped_array_ = ArrayId{array.id()};
  std::function<int(uint64_t)> home;
  if (shared_.percent(50)) {
    home = [this](uint64_t item) {
      const Layout& layout = client_.worker().layout();
      const ExtentId extent = extent_of(block_at(looped_array_, item * kExtentBlocks));
      return layout.roster().rank_of(layout.at(extent).owner);
    };
  }
  co_await client_.open_loop(extents_of(array), home);
}

/// As threads would, all tasks run on to their own end or error.
Task<> Workload::run_tasks(bool has_loop) {
  std::exception_ptr error;
  TaskGroup tasks(client_.loop());
  for (uint64_t task = random_.between(1, kMaxTasks); task > 0; --task) {
    tasks.spawn(run_task(has_loop, error));
  }
  co_await tasks.wait();
  if (error) std::rethrow_exception(error);
}

Task<> Workload::run_task(bool has_loop, std::exception_ptr& error) {
  try {
    uint64_t operations = random_.below(scenario_.workers() > 24 ? 4 : 12);
    while (!error && (has_loop || operations > 0)) {
      if (has_loop && (operations == 0 || random_.percent(70))) {
        const std::optional<uint64_t> item = co_await client_.take_item();
        has_loop = item.has_value();
        if (item) {
          co_await put(looped_array_, extent_range(client_.arrays().at(looped_array_), *item));
        }
      } else {
        --operations;
        co_await perform(random_.pick(mix_));
      }
      if (random_.percent(30)) co_await sleep(client_.loop(), draw_hold());
    }
  } catch (const Error&) {
    if (!error) error = std::current_exception();
  }
}

Task<> Workload::pin_too_much() {
  const wire::Array& array = random_.pick(client_.arrays()).second;
  std::vector<Range> ranges;
  for (uint64_t first = 0; first < array.size() && ranges.size() < scenario_.cache_blocks;
       first += records_per_block(array)) {
    ranges.push_back({first, first + 1});
  }
  try {
    co_await client_.read(ArrayId{array.id()}, ranges);
  } catch (const CacheExhausted&) {
    if (ranges.size() < scenario_.cache_blocks / 2) throw;
  }
}

Task<> Workload::perform(Operation operation) {
  const wire::Array& array = random_.pick(client_.arrays()).second;
  const ArrayId id{array.id()};
  switch (operation) {
    case kReread: {
      const Use use = random_.pick(used_);
      const wire::Array& used = client_.arrays().at(use.array);
      const uint64_t first = use.range.begin + random_.below(use.range.size());
      const uint64_t per_block = records_per_block(used);
      return read(use.array, {within(used, first / per_block * per_block, per_block)});
    }
    case kHotRead:
      return read(id, {within(array, hot_spot_ % array.size(), 1)});
    case kScan:
      return scan(array);
    case kGather:
      return gather(array);
    case kWrite:
      return write(id, {small_range(array)});
    case kBatch: {
      std::vector<Range> ranges;
      while (ranges.size() < kMaxRangesInBatch) ranges.push_back(small_range(array));
      return random_.percent(30) ? read(id, ranges) : write(id, ranges);
    }
    case kNeighbour:
      return write(id, {neighbours_range(array)});
    case kStrided:
      return write_strided(array);
    case kClustered:
      return write_clustered(array);
    case kScatter:
      return scatter(array);
    case kAcrossExtents:
      return put(id, range_across_extents(array));
    case kRewrite:
      return put(id, large_range(array));
    case kDiscard:
      return discard(id, random_.percent(50) ? small_range(array) : large_range(array));
    case kPrefetch:
      if (random_.percent(50)) return prefetch_and_read(array);
      if (random_.percent(50)) return prefetch_and_write(array);
      return client_.prefetch(id, large_range(array),
                              random_.pick({Intent::read, Intent::write, Intent::overwrite}));
    default:
      return read(id, {small_range(array)});
  }
}

Task<> Workload::read(ArrayId array, std::vector<Range> ranges) {
  const Lock lock(*this, array, ranges, false);
  const Duration hold = random_.percent(20) ? draw_hold() : Duration();
  if (lock) co_await client_.read(array, std::move(ranges), hold);
}

/// Near the spot that all workers write. Some of the announced writes never come.
Task<> Workload::prefetch_and_write(const wire::Array& array) {
  const ArrayId id{array.id()};
  std::vector<Range> ranges(random_.pick<size_t>({1, 4, 12}));
  for (Range& range : ranges) {
    range = within(array, scramble(hot_spot_) % array.size() + random_.below(128), 1);
  }
  const size_t lead = random_.between(1, ranges.size());
  for (size_t step = 0; step < ranges.size() + lead; ++step) {
    if (step >= lead && random_.percent(80)) co_await put(id, ranges[step - lead]);
    if (step < ranges.size()) co_await client_.prefetch(id, ranges[step], Intent::overwrite);
  }
}

/// Between the prefetch of a few bytes and their read, the worker may write them.
Task<> Workload::prefetch_and_read(const wire::Array& array) {
  const ArrayId id{array.id()};
  std::vector<Range> ranges(random_.pick<size_t>({1, 4, 12}));
  for (Range& range : ranges) {
    range = within(array, small_range(array).begin, random_.between(1, 3));
    co_await client_.prefetch(id, range, Intent::read);
  }
  for (const Range range : ranges) {
    const std::vector<Range> one(1, range);
    if (random_.percent(25)) co_await write(id, one);
    if (random_.percent(90)) co_await read(id, one);
  }
}

Task<> Workload::gather(const wire::Array& array) {
  std::vector<Range> ranges(random_.pick<size_t>({2, 5, 40}));
  for (Range& range : ranges)
    range = within(array, small_range(array).begin, random_.between(1, 3));
  const Lock lock(*this, ArrayId{array.id()}, ranges, false);
  if (lock) co_await client_.get_scattered(ArrayId{array.id()}, std::move(ranges));
}

/// Long enough to start the read-ahead, and at times to flood the cache.
Task<> Workload::scan(const wire::Array& array) {
  const uint64_t per_block = records_per_block(array);
  uint64_t first = random_.below(array.size()) / per_block * per_block;
  for (uint64_t left = random_.pick<uint64_t>({4, 8, 8, 40}); left > 0 && first < array.size();
       --left, first += per_block) {
    std::vector<Range> block(1, within(array, first, per_block));
    co_await read(ArrayId{array.id()}, std::move(block));
  }
}

Task<> Workload::write(ArrayId array, std::vector<Range> ranges) {
  const Lock lock(*this, array, ranges, true);
  const Client::WriteStyle style{.intent = random_.pick({Intent::write, Intent::overwrite}),
                                 .hold = random_.percent(30) ? draw_hold() : Duration(),
                                 .reads_beside = ranges.size() == 1 && random_.percent(25),
                                 .cancel_percent = random_.pick({0, 0, 0, 50})};
  if (lock) co_await client_.write(array, std::move(ranges), style);
}

/// Long enough to get a lock-ahead. All start near one spot, so their guesses run into each other.
Task<> Workload::write_strided(const wire::Array& array) {
  const uint64_t size = std::max<uint64_t>(1, records_per_block(array) / 8);
  const uint64_t stride = random_.pick<uint64_t>({1, 3, 4, 8}) * size;
  uint64_t first = scramble(hot_spot_) % array.size() + random_.below(32) * size;
  for (uint64_t left = random_.between(3, 9); left > 0 && first < array.size();
       --left, first += stride) {
    co_await put(ArrayId{array.id()}, within(array, first, size));
  }
}

/// Single records at random in a stretch, so that the arbiter grants the stretch ahead. The
/// workers' stretches may overlap.
Task<> Workload::write_clustered(const wire::Array& array) {
  constexpr uint64_t kStretch = 24;
  const uint64_t first = scramble(hot_spot_) % array.size() + random_.below(12) * kStretch / 2;
  for (uint64_t left = random_.between(6, 14); left > 0; --left) {
    co_await put(ArrayId{array.id()}, within(array, first + random_.below(kStretch), 1));
  }
}

/// Mostly the workers' own records, assigned round-robin, so that large ones are granted too.
Task<> Workload::scatter(const wire::Array& array) {
  const Range window =
      random_.pick({small_range(array), large_range(array), Range{0, array.size()}});
  const bool is_dealt = random_.percent(70);
  const auto workers = static_cast<uint64_t>(client_.rank_info().size);
  std::vector<uint64_t> indices(array.record_bytes() > 100 ? random_.between(2, 12)
                                                           : random_.pick<size_t>({2, 20, 400}));
  for (uint64_t& index : indices) {
    index = window.begin + random_.below(window.size());
    if (is_dealt)
      index = std::min(index - index % workers + client_.rank_info().rank, array.size() - 1);
  }
  const auto [lowest, highest] = std::ranges::minmax(indices);
  const std::vector<Range> hull(1, {lowest, highest + 1});
  const ArrayId id{array.id()};
  const Lock lock(*this, id, hull, true);
  if (!lock) co_return;
  used_.push_back({id, {indices[0], indices[0] + 1}});
  co_await client_.scatter(id, std::move(indices));
}

Task<> Workload::put(ArrayId array, Range range) {
  const Lock lock(*this, array, {range}, true);
  if (lock) co_await client_.put(array, range);
}

Task<> Workload::discard(ArrayId array, Range range) {
  const Lock lock(*this, array, {range}, true);
  if (lock) co_await client_.discard(array, range);
}

/// In one or two blocks, which are often ones that this worker or all workers have been at.
Range Workload::small_range(const wire::Array& array) {
  const uint64_t per_block = records_per_block(array);
  const uint64_t anchor = random_.pick(
      {random_.bits(), hot_spot_, scramble(scenario_.seed), random_.pick(used_).range.begin});
  const uint64_t block_start = anchor % array.size() / per_block * per_block;
  if (random_.percent(20)) return within(array, block_start, per_block);
  const uint64_t longest = random_.pick({per_block, per_block / 16 + 1});
  return within(array, block_start + random_.below(per_block), random_.between(1, longest));
}

Range Workload::large_range(const wire::Array& array) {
  if (random_.percent(50)) return extent_range(array, random_.below(extents_of(array)));
  const uint64_t longest = random_.pick({4, 4, 80}) * records_per_block(array);
  return within(array, random_.below(array.size()), random_.between(1, longest));
}

/// The workers' ranges touch, and together they fill whole blocks.
Range Workload::neighbours_range(const wire::Array& array) {
  const uint64_t size = std::max<uint64_t>(1, records_per_block(array) / 3);
  const Worker::RankInfo& rank_info = client_.rank_info();
  const uint64_t place = random_.below(3) * rank_info.size + rank_info.rank;
  return within(array, scramble(hot_spot_) % array.size() + place * size, size);
}

Range Workload::range_across_extents(const wire::Array& array) {
  const uint64_t border = random_.between(1, extents_of(array)) * records_per_extent(array);
  const uint64_t reach = 2 * records_per_block(array);
  const uint64_t before = random_.between(1, reach);
  return within(array, border - before, before + random_.between(1, reach));
}

/// Mostly an instant, but now and then the program computes for longer than the failure timeout.
Duration Workload::draw_hold() {
  if (scenario_.is_leisurely && random_.percent(30)) {
    return random_.between(0s, scenario_.failure_timeout / 3);
  }
  const bool is_long = random_.below(100 * static_cast<uint64_t>(scenario_.workers())) == 0;
  return is_long ? random_.between(0s, 2 * scenario_.failure_timeout)
                 : random_.latency(2 * scenario_.network_latency);
}

}  // namespace epocharray::sim
