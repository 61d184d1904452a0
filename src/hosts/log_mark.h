// A note of how far a member of etcd had written, kept off its disk, in the machine's memory.
//
// Nothing on a volume can show that the volume was put back to a snapshot. The mark can, until the
// machine is rebooted. Losing it is always safe: the member is then only in doubt (comeback.h).
#pragma once

#include <optional>

#include "hosts/etcd_log.h"

namespace epocharray {

/// It blocks, and never throws for a mark that can't be kept.
class LogMark {
 public:
  /// For the member in `folder`. Removes the marks of folders that are long gone.
  explicit LogMark(const std::filesystem::path& folder);

  /// As in LogEnd.
  using Written = decltype(LogEnd::written);

  std::optional<Written> read() const;
  void write(Written written);
  void erase();

 private:
  /// Names the very folder, so that the mark can't speak for another that takes its place.
  std::string heading() const;

  const std::filesystem::path folder_;
  /// Empty if there is nowhere to keep it.
  std::filesystem::path file_;
  /// What this process wrote last, which no cleaning of that file's folder can take away.
  std::string text_;
};

}  // namespace epocharray
