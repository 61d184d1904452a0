// An output file, which has a temporary name until it is complete, durable, and read back.
//
// The ledger keeps a paused worker from changing the store, but nothing keeps it from changing a
// file. When the worker wakes, it makes the system call that it was about to make, however long ago
// the others went on without it. So each attempt to create the file takes a name that was never
// used, and only the file of the attempt that commits is filled. Any late system call is then
// harmless:
// - a creation makes a file that nobody reads;
// - a write repeats bytes that the others wrote there, as both come from the same commit.
//   It would still undo a later edit. Nothing proves that a worker which has left the job is dead,
//   so if the job's workers have changed since the first write, a fresh copy gets the name instead;
// - a rename or a removal was decided by a commit, and either does that or finds the name gone.
//
// A run that goes on from a checkpoint may have named the file after that checkpoint. It then only
// completes the checksum, and takes the file of that name if it matches.
#pragma once

#include "dataflow/formats/file_checksum.h"
#include "dataflow/passes/pass.h"
#include "dataflow/tables/table.h"
#include "epocharray/outputs.hpp"

namespace epocharray::dataflow {

/// How much a caller needs a file. A resumed run has to go through the phases that it has saved,
/// even if their file is gone or is no longer wanted. So a file can be *given up*: its remaining
/// phases then write nothing, and it is removed instead of named.
enum class Need {
  required,     ///< It is an error if the file is gone.
  repeatable,   ///< Required, but given up if it is gone or harmed after a stop.
  replaceable,  ///< The caller can write it again. It is given up if a stop has harmed it.
  unwanted,     ///< It is given up, unless it has its name already.
};

/// A file as its format has made it, with room for the rows.
struct EmptyFile {
  std::vector<Placement> places;  ///< Of each column.
  std::vector<Range> room;        ///< The bytes that will be written.

  /// For a table of so many rows, whose columns have those places.
  void add_table(std::span<const Placement> table, std::uint64_t rows);
};

class PartialFile {
 public:
  static constexpr std::string_view kFinishPhase = "finish the output";

  using Create = std::function<EmptyFile(const std::string& path)>;
  /// Writes an item's bytes, and adds each of them to `written`.
  using Write = std::function<void(Phase&, std::uint64_t item, FileChecksum& written)>;
  /// Runs on one worker, just before the rename. It may throw, which leaves the file as it is.
  using BeforeNaming = std::function<void(const FileContents&)>;

  /// Collective. Creates NAME.partial-TAG, and removes those that earlier attempts and jobs left,
  /// unless a run that this job spares may need them.
  PartialFile(Job& job, std::string name, const Create& create, Need need = Need::required,
              BeforeNaming before_naming = {});

  /// It follows from the saved phases, so all workers agree on it.
  bool is_given_up() const { return is_given_up_; }
  const std::string& path() const { return path_; }
  /// For a `Write`, which must then leave the file alone.
  bool wants_only_checksum() const { return wants_only_checksum_; }
  const std::vector<Placement>& places() const { return places_; }
  /// The same file, without the places of its first `count` columns.
  PartialFile without_columns(std::size_t count) const {
    PartialFile rest = *this;
    rest.places_.erase(rest.places_.begin(), rest.places_.begin() + count);
    return rest;
  }

  /// Call it if the saved phases began the file for other columns, as an older version's may have.
  /// Its remaining phases then give it up. Throws UsageError if it is required.
  void note_other_columns() const;

  /// Collective. A pass whose items write to the file. Each must close what it opens, and check
  /// that, and must write through File::share_among_hosts. The rows of every saved item are then
  /// durable.
  PassResults fill(const std::string& pass, const Schedule& schedule, const Write& write) const;
  /// Collective. Does all that publishing needs, except the rename. Throws UsageError if the file
  /// must be copied, and can't be, or if it does not hold what was written. `publish` calls it,
  /// unless the caller has.
  void finish() const;
  /// Collective. Gives the filled file its name, and the permissions of any file that it replaces.
  /// A job that resumes after this fails if a required file has been removed or changed since.
  void publish() const;
  /// Once it is finished.
  const FileContents& contents() const { return contents_; }
  /// Collective.
  void remove() const;

 private:
  /// Tells whether two phases ran on the same processes, with no abort between them. A generation
  /// alone can't, since those repeat after a ledger is rebuilt.
  struct Crew {
    std::int64_t generation = 0, processes = 0;

    static void contribute(const Job& job, const Phase& phase);
    static Crew of(const Results& results);
    friend bool operator==(const Crew&, const Crew&) = default;
  };
  /// It follows from the saved phases, and is shared by the tables of one file.
  struct Writing {
    FileChecksum checksum;
    std::optional<Crew> first_crew;
    std::uint64_t bytes_at_creation = 0;
    bool has_skipped_writes = false;
  };

  /// This worker's own view, for use inside a phase.
  bool should_give_up() const;
  bool may_have_its_name() const;
  void check_named_file(Phase& phase) const;
  Results look_at_file() const;
  bool has_right_end(const std::string& path, std::uint64_t bytes) const;
  bool has_wrong_size() const;
  void check_bytes() const;
  Results take_the_name() const;
  bool rename_file() const;
  detail::Output output() const;
  void change_to_a_copy(std::uint64_t bytes, std::uint64_t first_generation) const;

  Job& job_;
  std::string name_;
  Need need_;
  BeforeNaming before_naming_;
  std::uint64_t tag_ = 0;
  std::uint64_t begun_in_epoch_ = 0;
  mutable std::string path_;
  mutable std::string spare_path_;  // Of a file that was copied, or of a copy that was given up.
  std::vector<Placement> places_;
  std::shared_ptr<Writing> writing_;  // Null if the saved creation is that of version 0.1.
  bool has_seen_creation_ = false;    // Otherwise this worker has replayed it.
  mutable std::optional<Results> finished_;
  mutable FileContents contents_;
  mutable bool is_replaying_ = false;  // As of `finish`.
  mutable bool has_seen_check_ = false;
  mutable bool is_given_up_ = false;
  mutable bool has_other_columns_ = false;
  mutable bool wants_only_checksum_ = false;
};

/// For an output that the saved phases began for other columns, and that can't be given up.
[[noreturn]] void refuse_other_columns(const std::string& name);

}  // namespace epocharray::dataflow
