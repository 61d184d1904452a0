// The catalogue as the program has reached it. In a replay that is behind the store's.
#pragma once

#include <memory>

#include "api/array_state.h"
#include "metadata/catalogue.h"

namespace epocharray {

/// It also keeps the handles of arrays up to date. Only collective calls change it.
class ProgramView {
 public:
  ProgramView(detail::Client* client, uint32_t block_bytes)
      : client_(client), block_bytes_(block_bytes) {}
  ProgramView(const ProgramView&) = delete;
  ProgramView& operator=(const ProgramView&) = delete;
  /// Handles may live on, but must no longer reach the client.
  ~ProgramView() { jump_to({}); }

  const Catalogue& catalogue() const { return current_; }
  /// All handles of one array share their state.
  RawArray handle(const wire::Array& array);

  /// An edit of the running epoch.
  void edit(const wire::Edit& edit);
  /// Forgets those edits.
  void roll_back();
  /// Passes a sync, live or replayed.
  void pass(const wire::Outcome& outcome);
  /// Goes straight to some commit's catalogue.
  void jump_to(const Catalogue& catalogue);

 private:
  void update_handles();
  void update(detail::ArrayState& state) const;

  detail::Client* client_;
  uint32_t block_bytes_;
  Catalogue at_last_sync_;
  Catalogue current_;
  std::vector<std::weak_ptr<detail::ArrayState>> handles_;
};

ArrayInfo info_of(const wire::Array& array);

}  // namespace epocharray
