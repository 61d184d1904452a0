// One host's part of a store on several, as its launcher sees it: the workers' folders,
// ledger.json, and the mark which shows that none of them has been put back.
#pragma once

#include <filesystem>

#include "base/settings.h"
#include "launcher/hosts/folder_home.h"
#include "launcher/hosts/host_list.h"
#include "launcher/link/rollback_mark.h"
#include "ledger/agent/ledger_env.h"
#include "ledger/backends/etcd_ledger.h"
#include "rpc/wire/convert.h"

/// A message of Protocol Buffers goes into JSON as base 64.
template <std::derived_from<google::protobuf::MessageLite> Message>
struct nlohmann::adl_serializer<Message> {
  static void to_json(json& to, const Message& message) {
    to = epocharray::etcd::encode(message.SerializeAsString());
  }
  static void from_json(const json& from, Message& message) {
    message = epocharray::wire::parse<Message>(epocharray::etcd::decode(from.get<std::string>()));
  }
};

namespace epocharray {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Proposal, id, number, witnesses, folder_ids,
                                                mark_series, others)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LedgerBinding, ledger, members, revision, member_id,
                                                store, opening, number, copyings, copy_id)

/// Use it on the loop. Functions that have a counterpart in LedgerEnv are documented there.
class HostFolder {
 public:
  /// The folder must be locked. `workers` must outlive it.
  HostFolder(Loop& loop, std::filesystem::path path, const std::vector<Settings>& workers);

  const std::filesystem::path& path() const { return path_; }
  HostRecord load() const { return record_; }
  void save(const HostRecord& record);
  /// Writes ledger.json again if someone has removed or emptied it.
  void restore();
  wire::Offer examine_disks();
  const FolderHome& home() const { return home_; }
  DiskStanding consult_head() const;
  void set_disks_aside();
  /// As in recovery/reopen/opening.h, when the disks were last examined.
  bool was_renamed() const { return was_renamed_; }

  /// As in Settings.
  bool is_marked() const { return !marking_.empty(); }
  uint32_t mark_series() const { return mark_.series(); }
  /// Whatever the folder was before, a worker has now brought it up to date.
  void note_caught_up();

  /// If the workers' folders are empty, and that is not noted yet for the ledger of that opening:
  /// what identifies the first of them.
  std::optional<std::string> find_new_emptiness(uint64_t opening) const;
  /// Keeps, durably, that they were empty no later than `now`. It holds until a worker catches up,
  /// or that folder is replaced.
  void note_emptiness(const std::string& identity, PointInHistory now);
  PointInHistory empty_since() const;

 private:
  bool are_as_marked(const wire::Offer& offer) const;
  Task<> keep_marking();

  Loop& loop_;
  const std::filesystem::path path_;
  const std::vector<Settings>& workers_;
  HostRecord record_;
  bool was_renamed_ = false;
  FolderHome home_{path_};
  RollbackMark mark_;
  std::vector<HeldMark> position_marks_;  ///< By worker.
  Scope marking_;
};

}  // namespace epocharray
