// The workload. It judges nothing: it does things at random, and records them.
//
//     client FOLDER phases|loop|passes BYTES_OF_BIG RUN_NAME
#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>
#include <future>
#include <utility>

#include "workload.h"

namespace outside {
namespace {

// Counters that show whether a job took the paths that the workload aims at.
constexpr std::string_view kPaths[] = {
    "neighbour_copies",     "neighbour_file_reads", "neighbour_reads_in_vain",
    "frames_kept",          "part_fetches",         "update_blocks_spilled",
    "batches_withdrawn",    "log_runs_spilled",     "parts_prefetched",
    "extents_placed",       "backups_placed",       "backup_hints_ignored",
    "connections_replaced", "calls_resent",         "repeats_dropped",
    "blocks_held_back",     "replicas_abandoned",   "blocks_copied_for_moves",
    "moves_recalled",       "late_writes_refused",  "slow_parts"};

// What this process touched last, which its cache is likely to hold. It outlives attempts.
class Recent {
 public:
  void Add(const std::string& array, uint64_t record) {
    const std::lock_guard lock(mutex_);
    records_.emplace_back(array, record);
    if (records_.size() > 48) records_.pop_front();
  }
  auto Records() const { return records_; }

 private:
  std::mutex mutex_;
  std::deque<std::pair<std::string, uint64_t>> records_;
} recent;

// Small ranges of `big` that this process has prefetched and not read. They outlive attempts too.
std::vector<ea::Range> left_unread;

std::string AttemptName(const ea::Job& job) {
  return std::to_string(job.epoch()) + '-' + std::to_string(job.generation());
}

// One worker's part in one attempt at an epoch. All workers draw the same plan, and a new one for
// each attempt, so that whatever leaks from an aborted attempt differs from what is committed.
class Attempt {
 public:
  // `phase` is null in a program that keeps its own loop.
  Attempt(ea::Job& job, ea::Phase* phase, const Settings& settings)
      : job_(job),
        phase_(phase),
        settings_(settings),
        name_(AttemptName(job)),
        log_(settings.folder / "record" / (name_ + ".attempt")),
        caller_(log_, settings.pool),
        plan_(Crc(std::span(settings.pool).first(8)) + (job.epoch() << 32) + job.generation()) {}

  void Run() {
    const std::string parent = job_.attribute("last").value_or("");
    const bool is_recovery = !parent.ends_with('-' + std::to_string(job_.generation()));
    Event begin("begin");
    begin.Add("rank", job_.rank()).Add("size", job_.size()).Add("run", settings_.run);
    begin.Add("machine", Machine());
    log_.Append(begin.Add("parent", parent).Add("catalogue", job_.arrays()));
    if (parent.empty()) {
      Create({"big", settings_.big_bytes, 1, ""});
      Create({"odd", 200'000, 23, ""});
      Create({"hot", 4 * job_.block_bytes(), 1, ""});
      Create({"sums", 500'000, 8, "<i8"});
      Rewrite(job_.open("big"), settings_.big_bytes / job_.open("big").records_per_extent());
    }
    job_.set_attribute("last", name_);
    ReadWhatWasPrefetched();
    ReadRecentBlocks();
    if (fs::exists(settings_.folder / "small-reads")) ReadAndChangeTheSameParts();
    const bool only_adds = job_.attribute("load") == "sums";
    if (plan_.OneIn(2) || only_adds) Accumulate(job_.open("sums"));
    // After a loss, what was streamed must be read before it is replaced.
    if (job_.attribute("load") == "stream" && !is_recovery) Stream();
    for (int round = 0; round < 3 && !only_adds; ++round) {
      while (plan_.OneIn(3)) EditCatalogue();
      Work();
    }
    if (job_.generation() % 3 == job_.epoch() % 3 && !only_adds) Place();
    if (job_.attribute("spare big") != "yes" && !only_adds) PrefetchParts();
    if (is_recovery) ReadEverything();
    if (fs::exists(settings_.folder / "read-back")) WriteAndReadBack();
    if (plan_.OneIn(50)) {
      caller_.Make({kReadBatch, job_.open("big"), {{0, 2 * job_.cache_bytes()}}});  // Too much.
    }
    RunOfHits();
    if (fs::remove(settings_.folder / "throw")) throw std::runtime_error("the client's own error");
    Contribute();
  }

 private:
  void Create(const ea::ArrayInfo& info) {
    job_.array(info);
    log_.Append(Event("edit").Add("array", info.name).Add("to", info));
  }

  void EditCatalogue() {
    ea::ArrayInfo info{"temp", plan_.Size(300'000), static_cast<uint32_t>(plan_.Size(16)), ""};
    if (!job_.exists("temp")) return Create(info);
    const ea::RawArray temp = job_.open("temp");
    Event event("edit");
    if (plan_.OneIn(4)) {
      temp.drop();
      shrunk_ = false;
    } else {
      const uint64_t size = 1 + plan_.Below(shrunk_ ? temp.size() : 300'000);
      shrunk_ |= size < temp.size();
      temp.resize(size);
      event.Add("to", temp.info());
    }
    log_.Append(event.Add("array", "temp"));
  }

  void Work() {
    const char* const kNames[] = {"big", "big", "big", "odd", "temp", "temp", "hot", "sums"};
    const char* name = kNames[plan_.Below(std::size(kNames))];
    if (name == std::string_view("big") && job_.attribute("spare big") == "yes") name = "odd";
    const ea::RawArray array = job_.open(job_.exists(name) ? name : "hot");
    // A window of a few blocks makes workers collide, and one of many makes caches spill.
    const uint64_t size = std::min(array.size(), array.records_per_block() * plan_.Size(4096));
    const uint64_t begin = plan_.Below(array.size() - size + 1);
    switch (plan_.Below(10)) {
      case 0:
        return Rewrite(array, plan_.Size(16));
      case 1:
        return Interleave(array, {begin, begin + size});
      case 2:
        return Sprinkle(array, {begin, begin + size});
      case 3:
        return ReadTogether(array, {begin, begin + size});
      case 4:
        return FillStretches(array, {begin, begin + size});
      case 5:
        return LeaveBlocksUnfinished(array);
      default:
        return Mix(array, {begin, begin + size});
    }
  }

  // Every kind of call and of prefetch, on ranges of every size.
  void Mix(const ea::RawArray& opened, ea::Range window) {
    const ea::RawArray array = job_.on(opened);
    ForEach(plan_.Size(128), [&](uint64_t, Dice& dice) {
      for (int turn = 0; turn < 6; ++turn) {
        const auto call = static_cast<Call>(dice.Below(dice.OneIn(2) ? kCalls : kWrite));
        const bool copies = call == kGet || call == kPut || call == kDiscard;
        const bool single = call == kRead || call == kWrite || call == kOverwrite;
        if (call == kGather || call == kScatter) {
          Make(call, array, Records(array, window, dice.Size(40), dice), dice);
          continue;
        }
        const uint64_t longest = array.records_per_block() * (copies && dice.OneIn(4) ? 80 : 1);
        std::vector<ea::Range> ranges;
        for (uint64_t at = window.begin, n = copies || single ? 1 : 4; n && at < window.end; --n) {
          if (ranges.empty() || dice.OneIn(2)) at += dice.Below(window.end - at);
          const uint64_t limit = single ? array.block_of(at).end : array.size();
          ranges.push_back({at, std::min(at + dice.Size(longest), limit)});
          at = ranges.back().end;
        }
        if (dice.OneIn(2)) std::ranges::reverse(ranges);
        if (dice.OneIn(4)) array.prefetch(ranges, static_cast<ea::Intent>(dice.Below(3)));
        if (dice.OneIn(500)) ranges[0] = {array.size() - 1, array.size() + 1};
        Make(call, array, ranges, dice);
      }
    });
  }

  // Single records in any order, of which some repeat. Now and then one is out of bounds.
  static std::vector<ea::Range> Records(const ea::RawArray& array, ea::Range window, uint64_t count,
                                        Dice& dice, uint64_t stride = 1) {
    std::vector<ea::Range> records;
    const uint64_t places = (window.size() + stride - 1) / stride;
    for (uint64_t n = 0; n < count; ++n) {
      uint64_t at = window.begin + dice.Below(places) * stride;
      if (n && dice.OneIn(16)) at = records[dice.Below(n)].begin;
      if (n && dice.OneIn(8)) at = std::min(records.back().begin + stride, window.end - 1);
      records.push_back({at, at + 1});
    }
    if (dice.OneIn(100)) records[dice.Below(count)] = {array.size(), array.size() + 1};
    return records;
  }

  // Each rank scatters and sets records of its own among those of all others, and gathers
  // anybody's. Some batches also have one of a few records that all ranks want, and must fail as a
  // whole.
  void Sprinkle(const ea::RawArray& array, ea::Range window) {
    Dice dice(plan_.Below(1 << 30) + job_.rank());
    const uint64_t batches = plan_.Size(12), ranks = job_.size();
    if (window.size() < 2 * ranks) return;
    const ea::Range own{window.begin + job_.rank(), window.end};
    for (uint64_t batch = 0; batch < batches; ++batch) {
      auto records = Records(array, own, dice.Size(600), dice, ranks);
      for (int n = dice.OneIn(4) ? 2 : 0; n > 0; --n) {
        const uint64_t wanted = window.begin + (window.size() - 1) * dice.Below(4) / 3;
        records.insert(records.begin() + dice.Below(records.size()), {wanted, wanted + 1});
      }
      Make(kScatter, array, records, dice);
      if (dice.OneIn(2)) Make(kGather, array, records, dice);
      for (ea::Range record : Records(array, own, dice.Size(16), dice, ranks)) {
        Make(dice.OneIn(2) ? kPut : kRead, array, {record}, dice);
      }
      Make(kGather, array, Records(array, window, dice.Size(600), dice), dice);
    }
  }

  // Each item writes single records of a stretch of its own, in any order. Now and then one strays
  // into another's stretch, where it is refused only if that very record is taken.
  void FillStretches(const ea::RawArray& opened, ea::Range window) {
    const ea::RawArray array = job_.on(opened);
    const uint64_t items = job_.size() * plan_.Size(job_.threads()), writes = plan_.Size(200);
    const uint64_t length = std::min(window.size() / items, plan_.Size(100'000));
    if (length == 0) return;
    ForEach(items, [&](uint64_t item, Dice& dice) {
      constexpr Call kSingles[] = {kPut, kPut, kWrite, kOverwrite, kScatter, kRead};
      for (uint64_t n = 0; n < writes; ++n) {
        const uint64_t stretch = dice.OneIn(25) ? dice.Below(items) : item;
        const uint64_t at = window.begin + stretch * length + dice.Below(length);
        Make(kSingles[dice.Below(std::size(kSingles))], array, {{at, at + 1}}, dice);
      }
    });
  }

  // Parts of so many blocks that their replicas must keep them on disk. Some are then read back.
  void LeaveBlocksUnfinished(const ea::RawArray& array) {
    const uint64_t block = array.records_per_block(), part = block / (job_.size() + 1);
    const uint64_t blocks = array.size() / block, count = std::min(blocks, 200 + plan_.Below(1300));
    const uint64_t first = plan_.Below(blocks - count + 1);
    Dice dice(plan_.Below(1 << 30) + job_.rank());
    if (part == 0 || !plan_.OneIn(2)) return;
    for (uint64_t n = 0; n < count; ++n) {
      const uint64_t at = (first + n) * block + job_.rank() * part;
      Make(kPut, array, {{at, at + part}}, dice);
      if (dice.OneIn(30))
        Make(kRead, array, {array.block_of(at - dice.Below(n + 1) * block)}, dice);
    }
  }

  // All workers read the same blocks at once, and so find them in their neighbours' caches. Each
  // also writes into some of them, which its neighbours must not see.
  void ReadTogether(const ea::RawArray& array, ea::Range window) {
    Dice own(plan_.Below(1 << 30) + job_.rank());
    for (uint64_t n = plan_.Size(64); n > 0; --n) {
      const ea::Range block = array.block_of(window.begin + plan_.Below(window.size()));
      const uint64_t at = block.begin + own.Below(block.size());
      if (own.OneIn(3)) Make(own.OneIn(2) ? kPut : kScatter, array, {{at, at + 1}}, own);
      Make(kRead, array, {own.OneIn(4) ? ea::Range{at, at + 1} : block}, own);
    }
  }

  // A cache outlives commits, aborts and a worker's absence, and must then hold nothing stale.
  void ReadRecentBlocks() {
    for (const auto& [name, record] : recent.Records()) {
      if (!job_.exists(name) || record >= job_.open(name).size()) continue;
      caller_.Make({kRead, job_.open(name), {job_.open(name).block_of(record)}});
    }
  }

  // Small prefetches, whose bytes then change: by this worker's write, at once or once they have
  // come; or by another's, which commits or is rolled back before they are read.
  void PrefetchParts() {
    constexpr Call kWrites[] = {kPut, kWrite, kOverwrite, kScatter, kDiscard, kWriteBatch};
    const ea::RawArray big = job_.open("big");
    Dice common(SideSeed(1)), own(SideSeed(2) + job_.rank());
    for (int n = 0; n < 40; ++n) {
      const ea::Range block = big.block_of(common.Below(big.size() - job_.block_bytes()));
      const uint64_t at = block.begin + common.Below(block.size() - 64);
      const ea::Range part{at, at + 8 + common.Below(56)}, byte{at + 3, at + 4};
      const bool writes = std::cmp_equal(common.Below(job_.size()), job_.rank());
      big.prefetch(part);
      if (own.OneIn(3)) usleep(own.Below(1000));
      if (writes) {
        const Call call = kWrites[own.Below(std::size(kWrites))];
        const ea::Range range = call == kScatter || own.OneIn(2) ? byte : block;
        caller_.Make({call, big, {range}, own.Below(1 << 20)});
        if (own.OneIn(2)) big.prefetch(part);
      }
      if (own.OneIn(2)) ReadPart(big, own.OneIn(4) ? ea::Range{at, block.end} : part, own);
      if (own.OneIn(2)) left_unread.push_back(part);
    }
  }

  // Every attempt reads the same small ranges, and changes them, so an old reply fits a new request
  // and is wrong. Meanwhile a neighbour may have the whole block, with a write of its own in it.
  void ReadAndChangeTheSameParts() {
    const ea::RawArray big = job_.open("big");
    Dice same(0), common(SideSeed(6)), own(SideSeed(7) + job_.rank());
    for (int n = 0; n < 60; ++n) {
      const ea::Range block = big.block_of(same.Below(big.size() - job_.block_bytes()));
      const ea::Range part{block.begin + 64, block.begin + 192};
      if (own.OneIn(10)) caller_.Make({kRead, big, {block}});
      if (std::cmp_equal(common.Below(job_.size()), job_.rank())) {
        caller_.Make({kPut, big, {part}, own.Below(1 << 20)});
      }
      if (n % 4) {
        caller_.Make({n % 2 ? kGetScattered : kGet, big, {part}});
      } else {
        caller_.Make({kGather, big, Records(big, part, 8, own)});
      }
    }
  }

  void ReadWhatWasPrefetched() {
    Dice dice(SideSeed(3));
    for (ea::Range part : std::exchange(left_unread, {})) ReadPart(job_.open("big"), part, dice);
  }

  void ReadPart(const ea::RawArray& array, ea::Range part, Dice& dice) {
    constexpr Call kReads[] = {kRead, kRead, kGet, kGet, kReadBatch, kGetScattered};
    caller_.Make({kReads[dice.Below(std::size(kReads))], array, {part}});
  }

  // A new array, whose extents each writer places as it likes: on itself, on its own machine, all
  // on one rank, or against another writer's hint. Some hints make no sense.
  void Place() {
    if (job_.exists("placed")) {
      job_.open("placed").drop();
      log_.Append(Event("edit").Add("array", "placed"));
    }
    const uint64_t extent = job_.open("big").records_per_extent(), ranks = job_.size();
    Create({"placed", 6 * extent + 100, 1, ""});
    const ea::RawArray placed = job_.open("placed");
    Dice common(SideSeed(4)), own(SideSeed(5) + job_.rank());
    const bool one_home = common.OneIn(4);
    for (uint64_t n = 0; n < 6; ++n) {
      const ea::Range whole{n * extent, (n + 1) * extent};
      const bool shared = common.OneIn(2);
      if (std::cmp_not_equal(common.Below(ranks), job_.rank()) && !shared) continue;
      Hint(placed, {whole, one_home ? 0 : static_cast<int>(own.Below(ranks))}, own);
      const uint64_t share = extent / ranks, at = whole.begin + share * job_.rank();
      const ea::Range range = shared ? ea::Range{at, at + own.Size(share)} : whole;
      Make(own.OneIn(10) ? kDiscard : kPut, placed, {range}, own);
      if (own.OneIn(3)) Hint(placed, {whole, static_cast<int>(own.Below(ranks))}, own);
      if (own.OneIn(3)) Make(kGet, placed, {whole}, own);
    }
  }

  // Extents that are new or wholly rewritten, which alone can move away from a slow replica. Their
  // writer comes back to some while they are on their way, and another worker fills gaps in others.
  // Two arrays take turns, so that each outlasts a commit.
  void Stream() {
    const std::string name = job_.epoch() % 2 ? "odd stream" : "even stream";
    const uint64_t extent = job_.open("big").records_per_extent(), ranks = job_.size();
    const uint64_t block = job_.block_bytes(), turns = 2 * job_.cache_bytes() / extent;
    Dice common(SideSeed(8)), own(SideSeed(9) + job_.rank());
    if (job_.exists(name) &&
        (common.OneIn(2) || job_.open(name).size() != turns * ranks * extent)) {
      job_.open(name).drop();
      log_.Append(Event("edit").Add("array", name));
    }
    if (!job_.exists(name)) Create({name, turns * ranks * extent, 1, ""});
    const ea::RawArray array = job_.open(name);
    std::vector<ea::Range> written, gaps;
    for (uint64_t turn = 0; turn < turns; ++turn) {
      const uint64_t shift = common.Below(ranks);
      for (uint64_t place = 0; place < ranks; ++place) {
        const uint64_t begin = (turn * ranks + place) * extent, end = begin + extent;
        const uint64_t gap = common.OneIn(3) ? block * common.Size(4) - common.OneIn(4) * 100 : 0;
        const bool fills = std::cmp_equal(common.Below(ranks), job_.rank());
        if (gap && fills) gaps.push_back({end - gap, end});
        if (std::cmp_not_equal((place + shift) % ranks, job_.rank())) continue;
        written.push_back({begin, end - gap});
        Make(kPut, array, {written.back()}, own);
      }
      for (uint64_t n = own.Below(4); n > 0; --n) {
        Revisit(array, written[written.size() - own.Size(written.size())], own);
      }
    }
    if (own.OneIn(2)) usleep(own.Size(1'500'000));
    for (const ea::Range gap : gaps) Make(kPut, array, {gap}, own);
    for (uint64_t n = own.Below(16); n > 0; --n) {
      Revisit(array, written[own.Below(written.size())], own);
    }
  }

  void Revisit(const ea::RawArray& array, ea::Range written, Dice& dice) {
    constexpr Call kAgain[] = {kGet, kGet, kOverwrite, kOverwrite, kWrite, kDiscard};
    ea::Range range = array.block_of(written.begin + dice.Below(written.size()));
    range.end = std::min(range.end, written.end);
    if (dice.OneIn(6)) return Make(kScatter, array, Records(array, written, 8, dice), dice);
    if (dice.OneIn(5)) range.begin += dice.Below(range.size());
    Make(kAgain[dice.Below(std::size(kAgain))], array, {range}, dice);
  }

  // A hint that makes no sense may be refused or ignored, but the epoch must go on.
  void Hint(const ea::RawArray& array, ea::Home home, Dice& dice) {
    const ea::Home kSenseless[] = {{home.range, -1},
                                   {home.range, job_.size()},
                                   {{home.range.end, home.range.begin}, 0},
                                   {{0, array.size() + (1 << 30)}, 0},
                                   {{0, 0}, 0}};
    const bool backups = fs::exists(settings_.folder / "place-backups") &&
                         home.range.begin / array.records_per_extent() % 3 != 0;
    const auto place = backups ? &ea::RawArray::place_backups : &ea::RawArray::place;
    try {
      if (dice.OneIn(4)) (array.*place)({&kSenseless[dice.Below(std::size(kSenseless))], 1});
    } catch (const ea::UsageError&) {
    }
    (array.*place)({&home, 1});
  }

  // For work that draws nothing from the plan, and so leaves the rest of it as it is.
  uint64_t SideSeed(uint64_t use) const {
    return (use << 56) + (job_.epoch() << 32) + (job_.generation() << 12);
  }

  // Everybody adds to the same records. Indices and values are both taken from the pool. For the
  // rest of the epoch, reads must show the last commit, and writes are due a UsageError.
  void Accumulate(const ea::RawArray& array) {
    const char* const kNames[] = {"sum", "sum", "min", "max"};
    const ea::Reduce kOperators[] = {ea::sum, ea::sum, ea::min, ea::max};
    const uint64_t how = plan_.Below(4), size = plan_.Size(array.size());
    const uint64_t first = plan_.Below(array.size() - size + 1);
    const ea::RawAccumulator sums = job_.accumulate(array, kOperators[how]);
    log_.Append(Event("accumulate").Add("array", array.name()));
    ForEach(plan_.Size(32), [&](uint64_t, Dice& dice) {
      const uint64_t count = dice.Size(30'000), source = dice.Below(settings_.pool.size() * 3 / 4);
      const auto values = std::span(settings_.pool).subspan(source, 8 * count);
      std::vector<uint64_t> indices(count);
      std::memcpy(indices.data(), values.data() + 1, values.size());
      for (uint64_t& index : indices) index = first + index % size;
      Event event("add");
      event.Add("array", array.name())
          .Add("how", kNames[how])
          .Add("first", first)
          .Add("size", size);
      const bool spoilt = dice.OneIn(30);
      if (spoilt) indices.back() = array.size();
      try {
        sums.add(indices, values);
      } catch (const ea::UsageError& error) {
        event.Add(error);
      }
      log_.Append(event.Add("source", source).Add("count", count).Add("spoilt", spoilt));
      Make(kGather, array, Records(array, {first, first + size}, dice.Size(16), dice), dice);
    });
  }

  // Whole extents, which move to their writers, or are freed.
  void Rewrite(const ea::RawArray& opened, uint64_t extents) {
    const ea::RawArray array = job_.on(opened);
    const ea::Chunks chunks = array.chunks(array.records_per_extent());
    const uint64_t first = plan_.Below(chunks.count());
    ForEach(std::min(extents, chunks.count()), [&](uint64_t item, Dice& dice) {
      const ea::Range extent = chunks[(first + item) % chunks.count()];
      if (dice.OneIn(8)) return Make(kDiscard, array, {extent}, dice);
      if (dice.OneIn(2)) return Make(kPut, array, {extent}, dice);
      for (uint64_t at = extent.begin; at < extent.end; at = array.block_of(at).end) {
        Make(dice.OneIn(8) ? kWrite : kOverwrite, array, {array.block_of(at)}, dice);
      }
    });
  }

  // Each rank writes every size()th cell, so that all claims touch. Now and then one strays by a
  // record into bytes that its neighbour has written, or is about to.
  void Interleave(const ea::RawArray& array, ea::Range window) {
    const uint64_t cell = plan_.Size(2 * array.records_per_block());
    const uint64_t stride = cell * job_.size();
    const uint64_t rows = std::min(window.size() / stride, plan_.Size(100));
    if (rows == 0) return;
    Dice dice(plan_.Below(1 << 30) + job_.rank());
    for (uint64_t row = 0; row < rows; ++row) {
      const uint64_t at = window.begin + row * stride + job_.rank() * cell;
      const uint64_t end = std::min(at + cell + dice.OneIn(40), array.size());
      Make(static_cast<Call>(kPut + dice.Below(3)), array, {{at, end}}, dice);
    }
    Make(kGet, array, {{window.begin, window.begin + rows * stride}}, dice);
  }

  // Each worker writes more than its cache holds, and so reads its own writes from disks. This
  // draws nothing from the plan, since the workers may disagree on whether the driver has asked for
  // it.
  void WriteAndReadBack() {
    const ea::RawArray big = job_.open("big");
    const uint64_t share = big.size() / job_.size(), piece = big.records_per_extent();
    Dice dice(Now());
    for (Call call : {kPut, kGet}) {
      for (uint64_t at = share * job_.rank(), end = at + share; at < end; at += piece) {
        Make(call, big, {{at, std::min(at + piece, end)}}, dice);
      }
    }
  }

  void ReadEverything() {
    for (const ea::ArrayInfo& info : job_.arrays()) {
      const ea::Chunks chunks = job_.open(info.name).chunks(1 << 19);
      ForEach(chunks.count(),
              [&](uint64_t item, Dice& dice) { Make(kGet, chunks.array, {chunks[item]}, dice); });
    }
  }

  // Hits on a hot block, while another checkout is held. The worker that takes the driver's bait
  // goes on until it is stopped by an error, and the driver pauses or cuts it meanwhile.
  void RunOfHits() {
    const ea::Array<std::byte> hot(job_.open("hot"));
    const ea::Range range{plan_.Below(64), 64 + plan_.Below(64)};
    const auto held = hot.read(range);
    const uint64_t first = Crc(held.span());
    const fs::path taken = settings_.folder / ("taken." + std::to_string(getpid()));
    const auto take = [&](const std::string& bait) {
      return rename((settings_.folder / bait).c_str(), taken.c_str()) == 0;
    };
    const bool baited = take("bait") || take(std::string("bait-") + Machine());
    const int64_t deadline = Now() + (baited ? 60'000 * kMillisecond : kMillisecond / 4);
    int64_t hits = 0, changed = 0, last = 0;
    Event event("hits");
    const auto record = [&] {
      event.Add("array", "hot").Add("ranges", std::vector{range}).Add("seen", first);
      event.Add("hits", hits).Add("changed", changed).Add("last", last).Add("baited", baited);
      log_.Append(event.Add("held", Crc(held.span())));
    };
    try {
      for (int64_t late = 0; late<100; late += last> deadline, ++hits) {
        const int64_t now = Now();
        changed += Crc(hot.read(range).span()) != first;
        last = now;
      }
    } catch (const ea::Error& error) {
      event.Add(error);
      record();
      throw;
    }
    record();
  }

  void Contribute() {
    const int64_t token = Now() % 1'000'000'007;
    job_.sum("sum", token);
    job_.min("min", token);
    job_.max("max", token);
    job_.gather("tokens", job_.rank(), token);
    if (job_.rank() == 0 && fs::exists(settings_.folder / "stop")) {
      job_.set_attribute("finished", settings_.run);
    }
    if (job_.rank() == 0) {
      job_.set_attribute("spare big", fs::exists(settings_.folder / "spare-big") ? "yes" : "no");
      std::string load = "usual";
      std::ifstream(settings_.folder / "load") >> load;
      job_.set_attribute("load", load);
    }
    usleep(plan_.Below(40'000));
    Event end("end");
    for (const auto& [name, value] : job_.counters()) {
      if (std::ranges::count(kPaths, name)) end.Add("counter " + name, value);
    }
    log_.Append(end.Add("token", token));
  }

  void Make(Call call, const ea::RawArray& array, std::vector<ea::Range> ranges, Dice& dice) {
    recent.Add(array.name(), ranges[0].begin);
    caller_.Make({call, array, std::move(ranges), dice.Below(settings_.pool.size() * 3 / 4)});
  }

  // Phase::for_each, or else the same by hand.
  void ForEach(uint64_t count, const std::function<void(uint64_t, Dice&)>& body) {
    const uint64_t loop = plan_.Below(1UL << 50);
    const auto run = [&](uint64_t item) {
      if (phase_) log_.Append(Event("item").Add("loop", loop).Add("item", item));
      Dice dice(loop + item);
      body(item, dice);
    };
    if (phase_) {
      log_.Append(Event("loop").Add("loop", loop).Add("count", count));
      return phase_->for_each(count, run);
    }
    std::vector<std::future<void>> threads;
    const uint64_t lanes = job_.size() * job_.threads();
    for (uint64_t lane = job_.rank(); lane < lanes; lane += job_.size()) {
      threads.push_back(std::async(std::launch::async, [=, &run] {
        for (uint64_t item = lane; item < count; item += lanes) run(item);
      }));
    }
    for (auto& thread : threads) thread.get();
  }

  ea::Job& job_;
  ea::Phase* phase_;
  const Settings& settings_;
  std::string name_;
  Log log_;
  Caller caller_;
  Dice plan_;
  bool shrunk_ = false;  // An array that has shrunk may not grow in the same epoch.
};

// Runs one epoch, or replays it. Records its results, or the error that ended it.
void Step(ea::Job& job, bool phases, int step, const Settings& settings, const Log& outcomes) {
  std::string attempt;  // Stays empty in a replay.
  const auto failed = [&](const ea::Error& error) {
    outcomes.Append(Event("failed").Add("attempt", attempt).Add(error));
  };
  auto before = job.counters();
  const auto body = [&](ea::Phase* phase) {
    before = job.counters();
    attempt = AttemptName(job);
    Attempt(job, phase, settings).Run();
  };
  ea::Results results;
  if (phases) {
    results = job.phase("step " + std::to_string(step), [&](ea::Phase& phase) {
      try {
        body(&phase);
      } catch (const ea::Error& error) {
        failed(error);
        throw;
      }
    });
  } else {
    try {
      body(nullptr);
      results = job.sync();
    } catch (const ea::Error& error) {
      failed(error);
      if (error.kind() != ea::ErrorKind::epoch_aborted && error.kind() != ea::ErrorKind::fenced)
        throw;
      return job.recover();
    }
  }
  Event event("synced");
  event.Add("attempt", job.attribute("last").value_or("")).Add("ran", attempt);
  event.Add("machine", Machine()).Add("catalogue", job.arrays());
  for (const char* name : {"sum", "min", "max"}) event.Add(name, results.integer(name));
  const auto after = job.counters();
  event.Add("moves", after.at("replicas_abandoned") - before.at("replicas_abandoned"));
  event.Add("resends", after.at("calls_resent") - before.at("calls_resent"));
  if (phases) event.Add("step", settings.run + '/' + std::to_string(step));
  outcomes.Append(event.Add("tokens", results.gathered<int64_t>("tokens")));
}

}  // namespace
}  // namespace outside

int main(int argc, char** argv) try {
  using namespace outside;
  if (argc != 5) return 2;
  Settings settings{argv[1], std::stoull(argv[3]), argv[4], {}};
  settings.pool.resize(fs::file_size(settings.folder / "pool"));
  std::ifstream(settings.folder / "pool")
      .read(reinterpret_cast<char*>(settings.pool.data()), std::ssize(settings.pool));
  const bool phases = std::string_view(argv[2]) == "phases";
  const Log outcomes(settings.folder / "record" / "outcomes");

  ea::Job job = ea::Job::join();
  outcomes.Append(Event("joined").Add("run", settings.run));
  if (std::string_view(argv[2]) == "passes") {
    RunPasses(job, settings, outcomes);
    return 0;
  }
  if (!phases) job.recover();
  for (int step = 0; job.attribute("finished") != settings.run; ++step) {
    Step(job, phases, step, settings, outcomes);
  }
  const fs::path once = settings.folder / (std::string("die-once-at-the-end-") + Machine());
  const bool dies_once = fs::exists(once);
  if (dies_once || fs::exists(settings.folder / (std::string("die-at-the-end-") + Machine()))) {
    job.leave();
    if (!dies_once || fs::create_directory(once.string() + "-" + std::getenv("EPOCHARRAY_WORKER")))
      raise(SIGKILL);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "client: %s\n", error.what());
  return 1;
}
