#include "data/write/outbox.h"

#include <algorithm>

namespace epocharray {
namespace {

constexpr size_t kMaxParallelReplicas = 256;
/// A slot of the hash table, with its share of the empty ones.
constexpr size_t kHeapBytesPerBlock = 48;

}  // namespace

size_t Outbox::Batch::heap_bytes() const {
  return fragments.size() + parts.size() * sizeof(Part) + blocks.size() * kHeapBytesPerBlock;
}

template <class Visitor>
void Outbox::Batch::for_each_part(const Block& block, const Visitor& visit) const {
  for (uint32_t part = block.first_part; part != kNone; part = parts[part].next) {
    visit(std::string_view(fragments).substr(parts[part].offset, parts[part].size));
  }
}

Outbox::Outbox(Context& context, Peers& peers, uint32_t block_bytes, size_t batch_bytes,
               Scope& scope)
    : context_(context),
      peers_(peers),
      block_bytes_(block_bytes),
      batch_bytes_(batch_bytes),
      became_due_(context.loop),
      changed_(context.loop) {
  scope.spawn(send_for_ever());
}

void Outbox::add(BlockId block, Placement replicas, const IntervalSet& bytes,
                 const std::byte* contents) {
  const auto offset = static_cast<uint32_t>(filling_.fragments.size());
  append_fragments(filling_.fragments, block, bytes, {contents, block_bytes_});
  const auto size = static_cast<uint32_t>(filling_.fragments.size()) - offset;
  const auto part = static_cast<uint32_t>(filling_.parts.size());
  filling_.parts.push_back({offset, size});

  const auto [found, is_new] = filling_.blocks.try_emplace(block, Batch::Block{replicas, part});
  if (!is_new) filling_.parts[found->second.last_part].next = part;
  found->second.last_part = part;
  found->second.bytes += size;
  if (filling_.heap_bytes() >= batch_bytes_ / 2) hurry();
}

std::string Outbox::parts_of(BlockId block) const {
  std::string parts;
  for (const Batch* batch : {&sending_, &filling_}) {
    const auto found = batch->blocks.find(block);
    if (found == batch->blocks.end()) continue;
    batch->for_each_part(found->second, [&](std::string_view fragments) {
      while (!fragments.empty()) parts += take_fragment(fragments, block_bytes_).parts;
    });
  }
  return parts;
}

void Outbox::hurry() {
  if (!filling_.blocks.empty() && !std::exchange(is_due_, true)) became_due_.notify_all();
}

Task<> Outbox::send_for_ever() {
  for (;;) {
    while (!is_due_) co_await became_due_.wait();
    is_due_ = false;
    std::swap(filling_, sending_);
    changed_.notify_all();
    TaskGroup replicas(context_.loop);
    std::map<WorkerId, Messages> batch = pack_batch();
    for (auto& [replica, messages] : batch) {
      replicas.spawn(deliver(replica, std::move(messages)));
      co_await replicas.wait(kMaxParallelReplicas);
    }
    co_await replicas.wait();
    sending_.fragments.clear();
    sending_.parts.clear();
    sending_.blocks.clear();
    changed_.notify_all();
  }
}

std::map<WorkerId, Outbox::Messages> Outbox::pack_batch() const {
  // Order the blocks by their first parts. Unlike the hash table's order, that is the same in every
  // run.
  std::vector<const Batch::Block*> blocks(sending_.parts.size());
  for (const auto& [id, block] : sending_.blocks) blocks[block.first_part] = &block;
  std::map<WorkerId, Messages> batch;
  for (const Batch::Block* block : blocks) {
    if (block == nullptr) continue;
    for (const WorkerId replica : {block->replicas.owner, block->replicas.backup}) {
      if (replica != WorkerId::none) pack_block(*block, batch[replica]);
    }
  }
  size_t messages = 0;
  for (const auto& [replica, own] : batch) messages += own.size();
  context_.counters.add(Counter::part_messages, messages);
  return batch;
}

/// A block is split between messages only if it does not fit into one.
void Outbox::pack_block(const Batch::Block& block, Messages& messages) const {
  if (messages.empty()) {
    messages.emplace_back();
  } else if (messages.back().payload.size() + block.bytes > block_bytes_) {
    messages.emplace_back().payload.reserve(block_bytes_);
  }
  sending_.for_each_part(block, [&](std::string_view fragments) {
    while (messages.back().payload.size() + fragments.size() > block_bytes_) {
      std::string_view rest = fragments;
      take_fragment(rest, block_bytes_);
      const std::string_view first = fragments.substr(0, fragments.size() - rest.size());
      if (messages.back().payload.size() + first.size() > block_bytes_) {
        messages.push_back({.continues_block = true});
      }
      messages.back().payload += first;
      fragments = rest;
    }
    messages.back().payload += fragments;
  });
}

Task<> Outbox::deliver(WorkerId replica, Messages messages) {
  wire::Request request;
  request.mutable_write_parts();
  TaskGroup calls(context_.loop);
  for (Message& message : messages) {
    if (message.continues_block) co_await calls.wait();
    calls.spawn(peers_.tell(replica, request, Payload::of(Buffer::of(std::move(message.payload)))));
  }
  co_await calls.wait();
}

}  // namespace epocharray
