#include "api/c_checkouts.h"

#include <algorithm>
#include <bit>
#include <list>
#include <memory>
#include <mutex>

struct ea_checkout {
  std::mutex mutex;  // For ending the two below, of which one is empty.
  epocharray::Checkout<const std::byte> read;
  epocharray::Checkout<std::byte> write;
  std::unique_ptr<std::byte[]> own_memory;
  std::byte* data = nullptr;
  bool is_abandoned_read = false;  // Guarded by the list's mutex.
  std::list<ea_checkout>::iterator place;
};

namespace epocharray::detail {
namespace {

constexpr uintptr_t kMostAlignment = 4096;

struct OpenCheckouts {
  std::mutex mutex;
  std::list<ea_checkout> all;
};

OpenCheckouts& open_checkouts() {
  static auto* const checkouts = new OpenCheckouts;  // Never destroyed: they may outlive the job.
  return *checkouts;
}

ea_checkout* add(const auto& fill) {
  std::list<ea_checkout> added(1);
  ea_checkout& checkout = added.front();
  fill(checkout);
  checkout.place = added.begin();
  OpenCheckouts& open = open_checkouts();
  const std::lock_guard lock(open.mutex);
  open.all.splice(open.all.end(), added);
  return &checkout;
}

}  // namespace

ea_checkout* open_for_c(Checkout<const std::byte> read) {
  return add([&](ea_checkout& checkout) {
    checkout.data = const_cast<std::byte*>(read.data());
    checkout.read = std::move(read);
  });
}

ea_checkout* open_for_c(Checkout<std::byte> write) {
  return add([&](ea_checkout& checkout) {
    const size_t alignment =
        size_t{1} << std::countr_zero(reinterpret_cast<uintptr_t>(write.data()) | kMostAlignment);
    size_t room = write.size() + alignment;
    checkout.own_memory = std::make_unique_for_overwrite<std::byte[]>(room);
    void* start = checkout.own_memory.get();
    checkout.data = static_cast<std::byte*>(std::align(alignment, write.size(), start, room));
    std::ranges::copy(write, checkout.data);
    checkout.write = std::move(write);
  });
}

void* data_of(const ea_checkout* checkout) { return checkout->data; }

void end_for_c(ea_checkout* checkout, bool is_written) {
  if (checkout == nullptr) return;
  {
    const std::lock_guard lock(checkout->mutex);
    if (!is_written) checkout->write.cancel();
    std::copy_n(checkout->data, checkout->write.size(), checkout->write.data());
    checkout->write.release();
    checkout->read.release();
  }
  OpenCheckouts& open = open_checkouts();
  const std::lock_guard lock(open.mutex);
  open.all.erase(checkout->place);
}

void abandon_checkouts_of_failed_body() {
  OpenCheckouts& open = open_checkouts();
  const std::lock_guard lock(open.mutex);
  for (ea_checkout& checkout : open.all) {
    const std::lock_guard ending(checkout.mutex);
    checkout.write.cancel();
    checkout.is_abandoned_read = !checkout.read.empty();
  }
}

bool has_abandoned_reads() {
  OpenCheckouts& open = open_checkouts();
  const std::lock_guard lock(open.mutex);
  return std::ranges::any_of(open.all, &ea_checkout::is_abandoned_read);
}

}  // namespace epocharray::detail
