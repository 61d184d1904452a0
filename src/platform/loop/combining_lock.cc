#include "platform/loop/combining_lock.h"

#include <utility>

namespace epocharray {

CombiningLock::~CombiningLock() {
  for (Node* node = newest_; node != nullptr;) delete std::exchange(node, node->next);
}

void CombiningLock::leave_action(std::function<void()> action) {
  Node* const node = new Node{std::move(action), newest_.load(std::memory_order_relaxed)};
  while (!newest_.compare_exchange_weak(node->next, node)) continue;
}

void CombiningLock::run_actions(absl::FunctionRef<void()> after_each) {
  Node* oldest = nullptr;
  for (Node* node = newest_.exchange(nullptr); node != nullptr;) {
    Node* const older = std::exchange(node->next, oldest);
    oldest = std::exchange(node, older);
  }
  while (oldest != nullptr) {
    oldest->action();
    delete std::exchange(oldest, oldest->next);
    after_each();
  }
}

}  // namespace epocharray
