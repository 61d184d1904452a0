// Manifest files made of intact frames with any labels and records, and then spoiled. Whatever the
// parser makes of them must be a store that is safe to go on from.
#include <fuzzer/FuzzedDataProvider.h>

#include <set>

#include "epocharray/errors.hpp"
#include "storage/store/frame.h"
#include "storage/store/replay.h"

namespace epocharray::store {
namespace {

/// Numbers come from small ranges, so that they often agree and often collide.
uint32_t small(FuzzedDataProvider& input, uint32_t most) {
  return input.ConsumeIntegralInRange<uint32_t>(0, most);
}

void draw_extents(FuzzedDataProvider& input, google::protobuf::RepeatedPtrField<std::string>& to) {
  while (input.ConsumeBool()) {
    ExtentBlocks blocks;
    while (input.ConsumeBool()) {
      const Slot slot{small(input, 20), small(input, 5) * uint32_t{kPageBytes} / 2};
      blocks.put(small(input, kExtentBlocks - 1), {slot, 0});
    }
    if (input.ConsumeBool()) blocks.put_zeros(small(input, kExtentBlocks - 1));
    to.Add(encode_extent(ExtentId{small(input, 3)}, blocks));
  }
}

record::Record draw_record(FuzzedDataProvider& input, uint64_t offset) {
  record::Record record;
  if (offset == 0) {
    record.mutable_head()->set_sequence(small(input, 2));
    record.mutable_head()->set_block_bytes(2 * kPageBytes);
    record.mutable_head()->set_log_offset((1 + small(input, 2)) * kPageBytes);
  } else if (const uint32_t kind = small(input, 3); kind == 0) {
    draw_extents(input, *record.mutable_checkpoint_part()->mutable_extents());
  } else if (kind == 1) {
    record::Prepare& prepare = *record.mutable_prepare();
    prepare.set_epoch(small(input, 3));
    while (input.ConsumeBool()) prepare.add_gained(small(input, 3));
    while (input.ConsumeBool()) prepare.add_dropped(small(input, 3));
    draw_extents(input, *prepare.mutable_staged());
  } else if (kind == 2) {
    draw_extents(input, *record.mutable_seals()->mutable_extents());
  } else {
    record.mutable_outcome();
  }
  // These bytes go out under the frame's checksum, and can add or override any field.
  if (input.ConsumeBool()) record.MergeFromString(input.ConsumeRandomLengthString(40));
  return record;
}

std::string draw_file(FuzzedDataProvider& input) {
  std::string file;
  while (input.ConsumeBool() && file.size() < 12 * kPageBytes) {
    const FrameLabel label{.format_version = kFormatVersion + small(input, 255) / 255,
                           .store = StoreId{1 + small(input, 15) / 15},
                           .salt = small(input, 15) / 15,
                           .stamp = {.epoch = Epoch{small(input, 3)}},
                           .offset = file.size()};
    file += encode_frame(label, draw_record(input, file.size())).view();
  }
  while (input.ConsumeBool() && !file.empty()) {
    const size_t at = small(input, 11) * kPageBytes + small(input, 100);
    file[at % file.size()] = input.ConsumeIntegral<char>();
  }
  if (input.ConsumeBool()) file.resize(input.ConsumeIntegralInRange<size_t>(0, file.size()));
  return file;
}

void check_tables(const Replayed& store) {
  std::set<uint32_t> pages;
  const auto check_unique = [&](Slot slot) {
    EA_CHECK(slot.bytes > 0 && slot.bytes <= store.block_bytes);
    for (uint32_t page = 0; page < slot.run().pages; ++page) {
      EA_CHECK(pages.insert(slot.first_page + page).second);
    }
  };
  for_each_slot(store.held, check_unique);
  for_each_slot(store.changes.staged, check_unique);
  for (const auto& [extent, blocks] : store.held) EA_CHECK(blocks.zeroed() == 0);
}

/// Does what a store does next: cuts off any damage, commits what is prepared, and records that.
void check_going_on(Replayed store, std::string file) {
  if (store.prepared) resolve_prepared(store, true);
  check_tables(store);
  record::Record outcome;
  outcome.mutable_outcome();
  const uint64_t end = store.position.end_offset;
  file.resize(end);
  file +=
      encode_frame({kFormatVersion, store.id, store.position.salt, store.committed, end}, outcome)
          .view();

  const Replayed again = replay({file, ""}, "");
  EA_CHECK(again.damage.empty() && again.committed == store.committed && !again.prepared);
  EA_CHECK(extents_in(again.held) == extents_in(store.held));
  EA_CHECK(again.metadata.deltas == store.metadata.deltas);
}

void check(FuzzedDataProvider input) {
  const std::array files = {draw_file(input),
                            draw_file(input) + input.ConsumeRemainingBytesAsString()};
  Replayed store;
  try {
    store = replay({files[0], files[1]}, "");
  } catch (const UsageError&) {
    return;
  }
  check_tables(store);
  if (store.id != StoreId::none) check_going_on(store, files[raw(store.position.file)]);
}

}  // namespace
}  // namespace epocharray::store

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  epocharray::store::check({data, size});
  return 0;
}
