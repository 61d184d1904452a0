#include "platform/loop/watch.h"

#include <absl/container/inlined_vector.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>
#include <span>
#include <system_error>

#include "base/check.h"

namespace epocharray {
namespace {

constexpr size_t kEventsPerRound = 64;
/// Each costs two system calls. Replies to a wide read arrive together, and share their wake-ups.
constexpr size_t kMaxBorrowed = 4;

uint32_t bit_of(Watch::Event event) { return event == Watch::Event::readable ? EPOLLIN : EPOLLOUT; }

}  // namespace

Poller::Poller() : set_(epoll_create1(EPOLL_CLOEXEC)) {
  if (!set_) throw std::system_error(errno, std::generic_category(), "can't make an epoll set");
}

void Poller::run_ready() {
  std::array<epoll_event, kEventsPerRound> events;  // NOLINT(*-member-init): the call fills it.
  const int count = epoll_wait(set_.get(), events.data(), kEventsPerRound, 0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    std::unique_lock lock(mutex_);
    const auto found = watches_.find(uint64_t{event.data.u64});
    const std::shared_ptr<Watch> watch = found != watches_.end() ? found->second.lock() : nullptr;
    lock.unlock();
    const bool has_failed = (event.events & (EPOLLERR | EPOLLHUP)) != 0;
    if (watch) watch->fire(has_failed ? EPOLLIN | EPOLLOUT : event.events, /*is_from_poller=*/true);
  }
}

// ---- Watch

std::shared_ptr<Watch> Watch::make(std::shared_ptr<Poller> poller, int descriptor) {
  auto watch = std::make_shared<Watch>(poller, descriptor);
  {
    const std::lock_guard lock(poller->mutex_);
    watch->id_ = ++poller->last_id_;
    poller->watches_.emplace(watch->id_, watch);
  }
  epoll_event none{.events = EPOLLONESHOT, .data = {.u64 = watch->id_}};
  if (epoll_ctl(poller->descriptor(), EPOLL_CTL_ADD, descriptor, &none) == 0) return watch;
  throw std::system_error(errno, std::generic_category());
}

void Watch::arm(Event event) {
  const std::lock_guard lock(mutex_);
  armed_events_ |= bit_of(event);
  // The borrower may be asleep, without this descriptor.
  if (event == Event::readable && borrower_ != Desk::own()) borrower_ = nullptr;
  update_poller();
}

void Watch::borrow() {
  Desk* const desk = Desk::own();
  if (desk == nullptr || desk->borrowed_.size() >= kMaxBorrowed) return;
  const std::lock_guard lock(mutex_);
  if (borrower_ != nullptr) return;
  borrower_ = desk;
  if (std::ranges::count(desk->borrowed_, this, &std::shared_ptr<Watch>::get) == 0)
    desk->borrowed_.push_back(shared_from_this());
  update_poller();
}

void Watch::stop() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_stopped_, true)) return;
  armed_events_ = 0;
  // A socket stays open for as long as a thread polls it.
  if (borrower_ != nullptr) eventfd_write(std::exchange(borrower_, nullptr)->bell_.get(), 1);
  epoll_ctl(poller_->descriptor(), EPOLL_CTL_DEL, descriptor_, nullptr);
  const std::lock_guard of_poller(poller_->mutex_);
  poller_->watches_.erase(id_);
}

bool Watch::is_awaited_at(const Desk& desk) {
  const std::lock_guard lock(mutex_);
  return !is_stopped_ && borrower_ == &desk && (armed_events_ & EPOLLIN) != 0;
}

void Watch::give_back(const Desk& desk) {
  const std::lock_guard lock(mutex_);
  if (borrower_ != &desk) return;
  borrower_ = nullptr;
  update_poller();
}

/// The Poller forgets a descriptor's events when it has reported one.
void Watch::fire(uint32_t events, bool is_from_poller) {
  {
    const std::lock_guard lock(mutex_);
    if (is_from_poller) polled_events_ = 0;
    events &= is_stopped_ ? 0 : armed_events_;
    armed_events_ &= ~events;
    update_poller();
  }
  for (const Event event : {Event::readable, Event::writable}) {
    if ((events & bit_of(event)) != 0) handler_(event);
  }
}

/// Needs the lock.
void Watch::update_poller() {
  const uint32_t events = armed_events_ & (borrower_ != nullptr ? ~EPOLLIN : ~0U);
  if (is_stopped_ || std::exchange(polled_events_, events) == events) return;
  epoll_event wanted{.events = events | EPOLLONESHOT, .data = {.u64 = id_}};
  EA_CHECK(epoll_ctl(poller_->descriptor(), EPOLL_CTL_MOD, descriptor_, &wanted) == 0);
}

// ---- Desk

bool Desk::try_sit() {
  EA_CHECK(t_own == nullptr);
  if (is_taken_.load(std::memory_order_relaxed) || is_taken_.exchange(true)) return false;
  t_own = this;
  if (!bell_) bell_ = Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!bell_) leave();
  return t_own != nullptr;
}

void Desk::leave() {
  for (const std::shared_ptr<Watch>& watch : borrowed_) watch->give_back(*this);
  borrowed_.clear();
  t_own = nullptr;
  is_taken_.store(false, std::memory_order_release);
}

bool Desk::poll(Latch& latch, Duration limit) {
  absl::InlinedVector<Watch*, kMaxBorrowed> watches;
  absl::InlinedVector<pollfd, kMaxBorrowed + 1> awaited;
  for (const std::shared_ptr<Watch>& watch : borrowed_) {
    if (!watch->is_awaited_at(*this)) continue;
    watches.push_back(watch.get());
    awaited.push_back({watch->descriptor_, POLLIN});
  }
  if (watches.empty()) return false;
  awaited.push_back({bell_.get(), POLLIN});
  if (!latch.begin_polling(bell_.get())) return true;
  const auto limit_ms = std::chrono::ceil<std::chrono::milliseconds>(limit).count();
  ::poll(awaited.data(), awaited.size(), static_cast<int>(limit_ms));
  latch.end_polling(bell_.get());
  if (eventfd_t rings = 0; awaited.back().revents != 0) eventfd_read(bell_.get(), &rings);
  for (size_t index = 0; index < watches.size(); ++index) {
    if (awaited[index].revents != 0) watches[index]->fire(EPOLLIN, /*is_from_poller=*/false);
  }
  return true;
}

}  // namespace epocharray
