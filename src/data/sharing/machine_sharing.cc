#include "data/sharing/machine_sharing.h"

#include <cstring>

#include "io/disk.h"
#include "io/off_loop.h"
#include "storage/codec/encoded_block.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

/// The end of a neighbour's fetch is polled for. Announcing it would cost a message and a wake-up.
constexpr Duration kPollPeriod = 2ms;
/// Waits for a neighbour's fetch and for its file are given up after these fractions of the failure
/// timeout, since the neighbour may be paused or dead, or its disk may hang.
constexpr int kFetchWaitsPerTimeout = 20;
constexpr int kReadWaitsPerTimeout = 5;

}  // namespace

MachineSharing::MachineSharing(Context& context, SharedMemory& memory, DirectoryWriter* own,
                               const Peers& peers, const Store& store, Cache& cache)
    : context_(context),
      own_(own),
      peers_(peers),
      store_(store),
      cache_(cache),
      polled_(context.loop) {
  if (own == nullptr) return;
  const Roster& roster = peers.roster();
  for (const Roster::Member& member : roster.members_on(roster.member(peers.self()).machine)) {
    if (member.id == peers.self() || member.shared_memory == 0) continue;
    if (auto directory = DirectoryReader::of(memory.attach(member.shared_memory), member.process)) {
      neighbours_.push_back({member.id, std::move(*directory)});
    }
  }
  context_.counters.raise_to(Counter::max_neighbours, neighbours_.size());
  if (!neighbours_.empty())
    cache_.know_duplicates(std::bind_front(&MachineSharing::is_cached_near, this));
}

MachineSharing::~MachineSharing() {
  cache_.know_duplicates(nullptr);
  if (own_ != nullptr) own_->close();
}

void MachineSharing::open(const Layout& layout) {
  layout_ = &layout;
  if (neighbours_.empty()) return;
  // Extents are rebuilt during a generation's first epoch, and no prepare record lists those. So
  // the first two epochs list all extents afresh.
  if (epochs_opened_ < 2) {
    ++epochs_opened_;
    own_->update_all_extents(store_);
  } else {
    for (const ExtentId extent : changed_extents_) own_->update_extent(extent, store_);
  }
  changed_extents_ = {};
  for (Member& member : neighbours_) member.is_slow_to_fetch = member.is_slow_to_read = false;
  own_->open(peers_.stamp());
}

void MachineSharing::close() {
  if (neighbours_.empty()) return;
  own_->close();
  changed_extents_ = store_.prepared_extents();
}

void MachineSharing::offer(const Cache::Entry& entry) {
  if (!neighbours_.empty()) own_->list_frame(entry.block, entry.frame.span());
}

bool MachineSharing::is_stored_near(BlockId block) const {
  const Placement placement = layout_->at(extent_of(block));
  return placement.includes(peers_.self()) ||
         std::ranges::any_of(neighbours_, [&](const Member& member) {
           return placement.includes(member.id) && !member.is_slow_to_read;
         });
}

bool MachineSharing::is_cached_near(BlockId block) const {
  return std::ranges::any_of(neighbours_, [&](const Member& member) {
    return member.has_readable_memory && member.directory.find_frame(block, peers_.stamp());
  });
}

Task<Buffer> MachineSharing::committed(BlockId block, Buffer into, Fetcher& fetcher) {
  const Placement placement = layout_->at(extent_of(block));
  if (neighbours_.empty() || !placement)
    co_return co_await fetcher.quickest(block, std::move(into));

  bool is_filled = co_await from_caches(block, into);
  if (is_filled) co_return into;
  if (store_.holds(extent_of(block))) co_return co_await fetcher.quickest(block, std::move(into));
  is_filled = co_await from_file(block, placement, into);
  if (is_filled) co_return into;
  if (Member* member = find_fetcher(block)) {
    co_await await_fetch(*member, block);
    is_filled = co_await from_caches(block, into);
    if (is_filled) co_return into;
  }
  own_->list_fetch(block);
  const Finally remove_entry([&] { own_->remove_frame(block); });
  co_return co_await fetcher.quickest(block, std::move(into));
}

// ---- The neighbours' caches and files

Task<bool> MachineSharing::from_caches(BlockId block, Buffer into) {
  for (Member& member : neighbours_) {
    if (!member.has_readable_memory) continue;
    const auto frame = member.directory.find_frame(block, peers_.stamp());
    if (!frame || frame->address == 0) continue;
    const DirectoryReader::Copy copy = co_await member.directory.copy(*frame, into.span());
    if (copy == DirectoryReader::Copy::valid) {
      context_.counters.add(Counter::neighbour_copies);
      co_return true;
    }
    context_.counters.add(Counter::neighbour_reads_in_vain);
    member.has_readable_memory = copy != DirectoryReader::Copy::refused;
  }
  co_return false;
}

/// A read that hangs keeps its buffer, which it may still write to. `into` is then replaced by
/// another frame.
Task<bool> MachineSharing::from_file(BlockId block, Placement placement, Buffer& into) {
  for (Member& member : neighbours_) {
    if (!placement.includes(member.id) || member.is_slow_to_read) continue;
    const auto stored = member.directory.find_stored(block, peers_.stamp());
    if (!stored || stored->place.encoded_bytes > into.size()) continue;
    if (stored->place.encoded_bytes == 0) {
      std::memset(into.data(), 0, into.size());
      co_return true;
    }
    const bool is_read = co_await read_file(member, *stored, into);
    context_.counters.add(is_read ? Counter::neighbour_file_reads
                                  : Counter::neighbour_reads_in_vain);
    co_return is_read;
  }
  co_return false;
}

Task<bool> MachineSharing::read_file(Member& member, DirectoryReader::Stored stored, Buffer& into) {
  struct Read {
    explicit Read(Loop& loop) : ended(loop) {}
    Signal ended;
    std::optional<std::error_code> result;
  };
  const auto read = std::make_shared<Read>(context_.loop);
  const uint32_t encoded_bytes = stored.place.encoded_bytes;
  context_.counters.add(Counter::disk_reads);
  context_.counters.add(Counter::disk_bytes_read, round_up_to_page(encoded_bytes));
  member.directory.neighbour().read_blocks_file(stored.place.offset,
                                                into.first(round_up_to_page(encoded_bytes)),
                                                [read](std::error_code error) {
                                                  read->result = error;
                                                  read->ended.notify_all();
                                                });
  while (!read->result) {
    co_await read->ended.wait_for(Duration(context_.settings.failure_timeout) /
                                  kReadWaitsPerTimeout);
    if (read->result) break;
    member.is_slow_to_read = true;
    if (Buffer other = cache_.try_allocate()) {
      into = std::move(other);
      co_return false;
    }
  }
  bool is_sound = false;
  OffLoop verifying(context_.loop, encoded_bytes, [&] {
    is_sound = !*read->result &&
               member.directory.is_valid(stored, into.span().first(encoded_bytes)) &&
               expand(into.span(), encoded_bytes);
  });
  co_await verifying.done();
  co_return is_sound;
}

// ---- The neighbours' fetches

MachineSharing::Member* MachineSharing::find_fetcher(BlockId block) {
  for (Member& member : neighbours_) {
    if (member.is_slow_to_fetch || !member.has_readable_memory) continue;
    const auto frame = member.directory.find_frame(block, peers_.stamp());
    if (frame && frame->address == 0) return &member;
  }
  return nullptr;
}

Task<> MachineSharing::await_fetch(Member& member, BlockId block) {
  context_.counters.add(Counter::neighbour_fetches_awaited);
  const Time deadline =
      context_.loop.now() + Duration(context_.settings.failure_timeout) / kFetchWaitsPerTimeout;
  awaited_.insert(block);
  const Finally forget([&] { awaited_.erase(block); });
  if (!is_polling_) scope_.spawn(poll());
  while (awaited_.contains(block) && !member.is_slow_to_fetch) {
    co_await polled_.wait();
    const auto frame = member.directory.find_frame(block, peers_.stamp());
    if (!frame || frame->address != 0) co_return;
    if (context_.loop.now() >= deadline) member.is_slow_to_fetch = true;
  }
}

void MachineSharing::stop_awaiting(BlockId block) {
  if (awaited_.erase(block) > 0) polled_.notify_all();
}

Task<> MachineSharing::poll() {
  is_polling_ = true;
  while (!awaited_.empty()) {
    co_await sleep(context_.loop, kPollPeriod);
    polled_.notify_all();
  }
  is_polling_ = false;
}

}  // namespace epocharray
