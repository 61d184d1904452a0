// ShadowStore: keeping the blocks of one commit while later ones are made.
#include "storage/store/shadow_store.h"

namespace epocharray::store {

class ShadowStore::FrozenExtents final : public Frozen {
 public:
  FrozenExtents(ShadowStore& store, std::span<const ExtentId> extents) : store_(store) {
    for (const ExtentId extent : extents) left_[extent] = store.contents_.held.at(extent);
    for_each_slot(left_, [this](Slot slot) { store_.slots_.freeze(slot); });
  }
  ~FrozenExtents() override {
    for_each_slot(left_, [this](Slot slot) { store_.slots_.thaw(slot); });
  }

  BlockMask stored(ExtentId extent) const override { return stored_in(left_, extent); }

  Task<Read> take(BlockId block, Buffer into) override {
    const Location location = locate(left_, block).value();
    const Read read =
        co_await store_.read_slot(location, SlotPool::kReadTries, std::move(into), Form::encoded);
    if (read.status == Read::Status::corrupt) store_.note_corrupt(block);
    left_.at(extent_of(block)).erase(position_in_extent(block));
    store_.slots_.thaw(location.slot);
    co_return read;
  }

 private:
  ShadowStore& store_;
  BlockTable left_;
};

std::unique_ptr<Store::Frozen> ShadowStore::freeze(std::span<const ExtentId> extents) {
  return std::make_unique<FrozenExtents>(*this, extents);
}

}  // namespace epocharray::store
