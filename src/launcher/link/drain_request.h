// How `epocharray drain` asks the launcher of its host: through files in the host's folder, so it
// needs neither the job's secret nor its port. They throw if the folder can't be changed.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace epocharray {

class DrainRequest {
 public:
  explicit DrainRequest(std::filesystem::path host_folder) : folder_(std::move(host_folder)) {}

  // The command's side.
  void post() const;
  /// Whether the host may be wiped. That stays so until a launcher starts in the folder again, or
  /// the workers' files change, as when a backup is put back.
  bool is_granted() const;
  std::optional<std::string> refusal() const;

  /// Either answer closes it.
  bool is_open() const;

  // The launcher's side.
  void grant() const;
  void refuse(const std::string& why) const;
  /// Removes what an earlier launcher has left.
  void forget() const;

 private:
  std::filesystem::path folder_;
};

/// For a launcher that starts on a disk of its own. The folders that its host has left in that
/// --dir under other names must no longer say that the host may be wiped.
void revoke_grants_in(const std::filesystem::path& dir);

}  // namespace epocharray
