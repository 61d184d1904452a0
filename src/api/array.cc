// RawArray: an array's shape and location, and changes of its size.
#include "api/client.h"

namespace epocharray {

using detail::ArrayState;

namespace {

wire::Edit edit_of(const ArrayState& array, wire::Edit::Kind kind) {
  array.check_is_no_source();
  if (array.is_derived() && kind != wire::Edit::DROP) {
    throw UsageError("array '" + array.info.name + "' is derived, so it can't be resized");
  }
  wire::Edit edit;
  edit.set_kind(kind);
  edit.set_drops_all_attributes(kind == wire::Edit::DROP);
  *edit.mutable_array() = encode(array.info, array.id);
  return edit;
}

}  // namespace

const ArrayInfo& RawArray::info() const { return state_ ? state_->info : existing(state_).info; }

uint64_t RawArray::size() const {
  if (state_ && state_->exists) state_->client->before_telling_size(state_->id);
  return info().size;
}

bool RawArray::is_derived() const { return existing(state_).is_derived(); }
uint64_t RawArray::records_per_block() const { return existing(state_).records_per_block; }
uint64_t RawArray::records_per_extent() const { return records_per_block() * kExtentBlocks; }

Range RawArray::block_of(uint64_t record) const {
  const ArrayState& array = existing(state_);
  array.check_bounds({record, record + 1});
  return {record - record % array.records_per_block,
          array.end_of_blocks(record, 1, array.info.size)};
}

int RawArray::home_of(uint64_t record) const {
  const ArrayState& array = existing(state_);
  array.check_bounds({record, record + 1});
  const ExtentId extent = extent_of(array.block_of(record));
  array.client->runtime().save_gate().before_looking_at_job();
  // After an abort any answer will do: the attempt's next call will throw.
  return array.client->runtime().enter([&](Worker& worker) { return worker.owner_rank(extent); });
}

uint64_t RawArray::owned_disk_bytes() const {
  const ArrayState& array = existing(state_);
  auto& runtime = array.client->runtime();
  runtime.save_gate().before_looking_at_job();
  // A program may branch on this sum, so a failure must not change it. Copies that are still being
  // rebuilt would be missing from the sum.
  runtime.wait([](Worker& worker) -> Task<> {
    if (worker.attempt() == nullptr || !worker.generation_state()->is_repairing()) co_return;
    co_await worker.in_attempt<void>(
        [&](Attempt&) { return worker.generation_state()->wait_for_repairs(); });
  });
  return runtime.enter([&](Worker& worker) { return worker.owned_disk_bytes(array.id); });
}

Chunks RawArray::chunks(uint64_t records) const {
  return {*this, records != 0 ? records : records_per_block()};
}

void RawArray::resize(uint64_t records) const {
  const ArrayState& array = existing(state_);
  if (records == array.info.size) return;
  wire::Edit edit =
      edit_of(array, records > array.info.size ? wire::Edit::GROW : wire::Edit::SHRINK);
  edit.mutable_array()->set_size(records);
  array.client->edit(edit, attempt_);
}

void RawArray::drop() const {
  const ArrayState& array = existing(state_);
  array.client->edit(edit_of(array, wire::Edit::DROP), attempt_);
  array.client->forget_attributes_of(array.info.name);
}

RawArray Accumulating::on(const RawArray& array) const {
  detail::existing(array.state_);
  RawArray handle = array;
  handle.attempt_ = client_->attempt_for_handle("on");
  return handle;
}

}  // namespace epocharray
