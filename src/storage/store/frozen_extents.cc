// ShadowStore: keeping the blocks of one commit while later ones are made.
#include "storage/store/shadow_store.h"

namespace epocharray::store {

class ShadowStore::FrozenExtents final : public Frozen {
 public:
  FrozenExtents(ShadowStore& store, std::span<const ExtentId> extents) : store_(store) {
    for (const ExtentId extent : extents) left_[extent] = store.contents_.held.at(extent);
    const auto freeze = [this](Slot slot) { store_.slots_.freeze(slot); };
    for_each_slot(left_, freeze);
    for_each_delta(left_, [&](const BlockDelta& delta) { delta_pages_.add(delta, freeze); });
  }
  ~FrozenExtents() override {
    for_each_slot(left_, [this](Slot slot) { store_.slots_.thaw(slot); });
    for_each_delta(left_, [this](const BlockDelta& delta) { thaw(delta); });
  }

  BlockMask stored(ExtentId extent) const override { return stored_in(left_, extent); }

  Task<Read> take(BlockId block, Buffer into) override {
    const Location location = locate(left_, block).value();
    Chain chain = chain_in(left_, block);
    const Read read = co_await store_.read_chain(std::move(chain), SlotPool::kReadTries,
                                                 std::move(into), Form::encoded);
    if (read.status == Read::Status::corrupt) store_.note_corrupt(block);
    ExtentBlocks& blocks = left_.at(extent_of(block));
    blocks.erase(position_in_extent(block));
    blocks.cut_deltas(position_in_extent(block), 0,
                      [this](const BlockDelta& delta) { thaw(delta); });
    store_.slots_.thaw(location.slot);
    co_return read;
  }

 private:
  void thaw(const BlockDelta& delta) {
    delta_pages_.remove(delta, [this](Slot page) { store_.slots_.thaw(page); });
  }

  ShadowStore& store_;
  BlockTable left_;
  PageUsers delta_pages_;
};

std::unique_ptr<Store::Frozen> ShadowStore::freeze(std::span<const ExtentId> extents) {
  return std::make_unique<FrozenExtents>(*this, extents);
}

}  // namespace epocharray::store
