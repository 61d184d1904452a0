#include "unit/storage/store/workload.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "epocharray/errors.hpp"
#include "storage/store/files.h"

namespace epocharray::store {
namespace {

using namespace std::chrono_literals;
using Version = Store::Version;

constexpr uint64_t kExtents = 8;

Stamp after(const Model& model) { return {model.generation, next(model.commit.epoch)}; }

}  // namespace

/// Holds some block requests back for longer than an epoch takes, and brings about the crash.
class Workload::UnevenDisk final : public Disk {
 public:
  UnevenDisk(Workload& owner, std::unique_ptr<Disk> disk) : owner_(owner), disk_(std::move(disk)) {}

  void open(std::vector<std::string> names, std::function<void(Opened)> done) override {
    disk_->open(std::move(names), std::move(done));
  }
  void set_aside(uint64_t epoch, std::function<void(SetAside)> done) override {
    disk_->set_aside(epoch, std::move(done));
  }
  void examine(std::function<void(Examined)> done) override {
    disk_->examine([this, done](Examined found) {
      if (owner_.status_ != Status::crashed) done(std::move(found));
    });
  }
  void find_holes(FileId file,
                  std::function<void(std::error_code, std::vector<Hole>)> done) override {
    disk_->find_holes(file, [this, done](std::error_code error, std::vector<Hole> holes) {
      if (owner_.status_ != Status::crashed) done(error, std::move(holes));
    });
  }
  void start(DiskRequest request, std::function<void(std::error_code)> done) override {
    if (owner_.status_ == Status::crashed) return;
    const bool is_slow = (request.buffer.size() == kTestBlockBytes ||
                          (request.file == kBlocksFile && request.buffer)) &&
                         owner_.random_.percent(5);
    auto begin = [this, request, done] {
      disk_->start(request,
                   [this, done, is_spoiled = request.buffer.data() == owner_.spoiled_.data()](
                       std::error_code error) {
                     if (is_spoiled) *owner_.spoiled_.data() ^= std::byte{1};
                     if (owner_.plan_.requests_until_crash-- == 0) owner_.status_ = Status::crashed;
                     if (owner_.status_ != Status::crashed) done(error);
                   });
    };
    if (!is_slow) return begin();
    held_back_.push_back(owner_.loop_.after(owner_.random_.between(1ms, 8ms), begin));
  }

 private:
  Workload& owner_;
  std::unique_ptr<Disk> disk_;
  std::vector<std::unique_ptr<Pending>> held_back_;
};

Workload::Workload(Loop& loop, std::unique_ptr<Disk> disk, Model& model, Plan plan)
    : loop_(loop),
      model_(model),
      plan_(plan),
      random_(plan.seed),
      disk_(std::make_unique<UnevenDisk>(*this, std::move(disk))),
      readers_([](const std::exception_ptr&) {}) {  // The main task meets the same failed disk.
  main_.spawn(live());
}

Workload::~Workload() = default;

Task<> Workload::live() {
  try {
    co_await recover();
    for (int epoch = 0; epoch < plan_.epochs; ++epoch) co_await run_epoch();
    co_await check_everything();
    co_await store_->close();
    status_ = Status::finished;
  } catch (const DiskFailure&) {
    status_ = Status::disk_failed;
  }
}

Task<> Workload::recover() {
  const Store::Options options{"w", plan_.quota_bytes, 0s, 32 << 10};
  store_ = co_await Store::open(loop_, *disk_, options);
  EXPECT_EQ(store_->damage(), "");
  model_.generation = next(model_.generation);
  if (!model_.is_adopted || random_.percent(3)) {
    model_.is_adopted = false;
    model_.held = model_.maybe_sealed = {};
    co_await store_->install_snapshot(kTestStore, kTestBlockBytes, model_.commit, model_.metadata,
                                      nullptr);
    model_.is_adopted = true;
    co_return;
  }

  const Store::Metadata found = store_->take_metadata();
  std::string metadata = std::accumulate(found.deltas.begin(), found.deltas.end(), found.snapshot);
  if (store_->prepared() == model_.commit) {
    ++model_.coverage.found_prepared_and_committed;
    metadata += found.prepared_delta;
    store_->commit();
  } else {
    model_.coverage.found_prepared_and_aborted += store_->prepared() ? 1 : 0;
    store_->rollback();
  }
  EXPECT_EQ(store_->id(), kTestStore);
  EXPECT_EQ(metadata, model_.metadata);
  learn_seals();
  model_.maybe_sealed.clear();
  co_await check_everything();
}

Task<> Workload::check_everything() {
  EXPECT_EQ(store_->committed(), model_.commit);
  std::vector<ExtentId> extents;
  for (const auto& [extent, tokens] : model_.held) extents.push_back(extent);
  EXPECT_EQ(store_->held(), extents);
  TaskGroup reads(loop_);
  for (const auto& [extent, tokens] : model_.held) {
    for (uint32_t position = 0; position < kExtentBlocks; ++position) {
      const BlockId block = block_at(extent, position);
      EXPECT_EQ((store_->stored(extent) & mask_of(block)) != 0, tokens[position] != 0);
      if (tokens[position] != 0) {
        reads.spawn(check_read(block, Version::committed, tokens[position]));
      }
    }
  }
  co_await reads.wait();
}

Task<> Workload::check_read(BlockId block, Version version, Token expected) {
  using Status = Store::Read::Status;
  const Stamp commit = model_.commit;
  const Buffer into = block_of(1);
  const Store::Read read = co_await store_->read(block, version, into);
  model_.coverage.reads_across_commits += commit != model_.commit ? 1 : 0;
  EXPECT_EQ(read.status, expected == 0 ? Status::zeros : Status::data) << "block " << raw(block);
  EXPECT_TRUE(expected == 0 || into.view() == bytes_of(expected).view()) << "block " << raw(block);
}

Task<> Workload::run_epoch() {
  Staged staged;
  bool is_refused = false;
  try {
    for (uint64_t round = random_.below(3); round > 0; --round) {
      TaskGroup work(loop_);
      work.spawn(stage_some(staged));
      for (const ExtentId extent : std::set{any_extent(), any_extent()}) {
        work.spawn(rebuild(extent));
      }
      co_await work.wait();
      if (plan_.is_sparse) co_await change_some(staged);
    }
    co_await store_->write_deltas();
    co_await disturb();
    co_await end_epoch(staged);
  } catch (const OutOfDisk&) {
    is_refused = true;
  }
  EXPECT_LE(store_->allocated_bytes(), plan_.quota_bytes);
  model_.coverage.refusals += is_refused ? 1 : 0;
  if (is_refused) co_await abort();
}

Task<> Workload::stage_some(Staged& staged) {
  std::set<BlockId> blocks;
  for (uint64_t count = random_.below(14); count > 0; --count) {
    blocks.insert(any_block_of(any_extent()));
  }
  TaskGroup writes(loop_);
  for (const BlockId block : blocks) {
    staged[block] = random_.percent(20) ? 0 : random_.bits();
    writes.spawn(stage(block, staged[block]));
  }
  co_await writes.wait();
  for (const auto& [block, token] : staged) {
    EXPECT_TRUE(store_->is_staged(block));
    readers_.spawn(check_read(block, Version::staged, token));
  }
}

Task<> Workload::change_some(Staged& staged) {
  std::vector<std::pair<BlockId, Token>> stored;
  for (const auto& [extent, tokens] : model_.held) {
    for (uint32_t position = 0; position < kExtentBlocks; ++position) {
      if (tokens[position] != 0) stored.emplace_back(block_at(extent, position), tokens[position]);
    }
  }
  TaskGroup work(loop_);
  if (!stored.empty() && random_.percent(30)) {
    const auto [block, committed] = random_.pick(stored);
    work.spawn(spoil_and_heal(block, committed));
  }
  for (const auto& [block, committed] : stored) {
    readers_.spawn(check_part(block, committed));
    if (random_.percent(80))
      work.spawn(change(block, staged.try_emplace(block, committed).first->second));
  }
  co_await work.wait();
  if (random_.percent(50)) co_await store_->write_deltas();
}

Task<> Workload::change(BlockId block, Token& token) {
  const IntervalSet bytes(any_bytes());
  const Buffer whole = bytes_of(token);
  token = random_.bits();
  const Buffer contents = block_of(token);
  copy(bytes, contents, whole);
  model_.changed[token] = whole.view();
  const bool is_delta = co_await store_->stage_delta(block, bytes, contents);
  model_.coverage.deltas += is_delta ? 1 : 0;
  if (!is_delta) co_await stage(block, token);
  readers_.spawn(check_read(block, Version::staged, token));
}

Task<> Workload::check_part(BlockId block, Token expected) {
  const Interval bytes = any_bytes();
  const IntervalSet wanted(bytes);
  const Buffer into = block_of(1);
  const Store::Read::Status status = co_await store_->read_part(block, wanted, into);
  EXPECT_EQ(status, Store::Read::Status::data);
  EXPECT_TRUE(into.view().substr(bytes.begin, bytes.size()) ==
              bytes_of(expected).view().substr(bytes.begin, bytes.size()));
}

Task<> Workload::spoil_and_heal(BlockId block, Token token) {
  if (!store_->place_of(block).has_deltas) co_return;
  co_await store_->read(block, Version::committed, spoiled_);
  const Buffer sound = bytes_of(token);
  co_await store_->heal(block, sound);
  model_.coverage.heals += store_->place_of(block).has_deltas ? 0 : 1;
}

Task<> Workload::rebuild(ExtentId extent) {
  if (model_.held.contains(extent) || model_.maybe_sealed.contains(extent)) co_return;
  // The same blocks each time, as a real repair would restore whatever a cancelled one had.
  std::array<Token, kExtentBlocks> tokens{};
  for (const uint32_t position : {0, 2, 31}) {
    const Token token = tokens[position] = random_.bits();
    const Buffer encoded = encode(token);
    co_await store_->restore(block_at(extent, position), encoded, checksum(encoded.span()));
  }
  model_.maybe_sealed[extent] = tokens;
  co_await store_->seal(extent);
  EXPECT_TRUE(store_->holds(extent));
  ++model_.coverage.seals;
  learn_seals();
}

/// Leaves reads, cancelled writes and cancelled seals under way for the epoch's end to cope with.
Task<> Workload::disturb() {
  Scope cancelled([](const std::exception_ptr&) {});
  cancelled.spawn(rebuild(any_extent()));
  co_await sleep(loop_, random_.between(0us, 1500us));
  cancelled.spawn(stage(any_block_of(any_extent()), random_.bits()));
  for (const auto& [extent, tokens] : model_.held) {
    const BlockId block = any_block_of(extent);
    readers_.spawn(check_read(block, Version::committed, tokens[position_in_extent(block)]));
  }
}

Task<> Workload::end_epoch(const Staged& staged) {
  if (random_.percent(10)) co_return co_await abort();
  learn_seals();
  model_.coverage.seals_under_way_at_prepare += model_.maybe_sealed.empty() ? 0 : 1;
  const Store::Prepare prepare = draw_prepare();
  if (random_.percent(10)) {
    Scope cancelled([](const std::exception_ptr&) {});
    cancelled.spawn(store_->prepare(prepare));
    co_await short_wait();
    cancelled.clear();
    co_return co_await abort();
  }
  co_await store_->prepare(prepare);
  EXPECT_EQ(store_->prepared(), prepare.commit);
  if (random_.percent(15)) co_return co_await abort();

  commit(prepare, staged);
  co_await short_wait();
  store_->commit();
  if (!store_->wants_checkpoint()) co_return;
  ++model_.coverage.checkpoints;
  store_->checkpoint(model_.metadata);
}

Store::Prepare Workload::draw_prepare() {
  Store::Prepare prepare{.commit = after(model_)};
  for (int draw = 0; draw < 2; ++draw) {
    if (random_.percent(50)) prepare.gained.push_back(any_extent());
    if (random_.percent(40)) prepare.dropped.push_back(any_extent());
  }
  const size_t delta_bytes = random_.percent(5) ? 10'000 : 10;  // A long one spans pages.
  prepare.delta = std::string(delta_bytes, static_cast<char>('a' + random_.below(26)));
  return prepare;
}

/// The ledger's swap, and what the store should make of it.
void Workload::commit(const Store::Prepare& prepare, const Staged& staged) {
  ++model_.coverage.commits;
  model_.commit = prepare.commit;
  model_.metadata += prepare.delta;
  model_.maybe_sealed.clear();
  for (const ExtentId extent : prepare.gained) model_.held.try_emplace(extent);
  for (const ExtentId extent : prepare.dropped) model_.held.erase(extent);
  for (const auto& [block, token] : staged) {
    const auto found = model_.held.find(extent_of(block));
    if (found != model_.held.end()) found->second[position_in_extent(block)] = token;
  }
}

Task<> Workload::abort() {
  co_await store_->quiesce();
  store_->rollback();
  model_.generation = next(model_.generation);
  learn_seals();
  model_.maybe_sealed.clear();
}

void Workload::learn_seals() {
  std::erase_if(model_.maybe_sealed, [&](const auto& seal) {
    return store_->holds(seal.first) && model_.held.insert(seal).second;
  });
}

ExtentId Workload::any_extent() { return ExtentId{scramble(random_.below(kExtents)) >> 8}; }

BlockId Workload::any_block_of(ExtentId extent) {
  return block_at(extent, random_.pick<uint32_t>({0, 1, 2, 17, 31}));
}

Task<> Workload::stage(BlockId block, Token token) {
  if (token == 0) co_return store_->stage_zeros(block);
  const Buffer encoded = encode(token);
  co_await store_->stage(block, encoded, checksum(encoded.span()));
}

Buffer Workload::encode(Token token) const {
  const Buffer block = bytes_of(token);
  return plan_.compresses ? compress(block.data(), block) : block;
}

Buffer Workload::bytes_of(Token token) const {
  Buffer block = block_of(token);
  if (const auto changed = model_.changed.find(token); changed != model_.changed.end()) {
    changed->second.copy(reinterpret_cast<char*>(block.data()), block.size());
  }
  return block;
}

/// Around the middle of a block, so that they often overlap, and may span its pages.
Interval Workload::any_bytes() {
  const auto begin = static_cast<uint32_t>(random_.between(3000, 5000));
  return {begin, begin + random_.pick<uint32_t>({1, 30, 200, 700})};
}

Task<> Workload::short_wait() { return sleep(loop_, random_.between(0us, 600us)); }

}  // namespace epocharray::store
