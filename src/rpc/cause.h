#pragma once

#include <exception>
#include <functional>
#include <optional>
#include <string>

#include "base/ids.h"
#include "epocharray/errors.hpp"

namespace epocharray {

/// Why a generation ends, and so what the program is told.
struct Cause {
  /// Only the cluster's faults are retried without a limit: see `limit_retries`.
  enum class Origin {
    cluster,  ///< A crash, a pause, a partition, or a change of membership.
    worker,   ///< An error within the worker that ends the generation, such as std::bad_alloc.
    program,  ///< The program threw EpochAborted or Fenced of its own accord.
  };

  ErrorKind kind = ErrorKind::epoch_aborted;
  std::string message;
  WorkerId suspected = WorkerId::none;
  Origin origin = Origin::cluster;
  /// Whether the suspect has been restarted, or its connection has failed. If not, it was silent.
  bool was_disconnected = false;
  /// Whether the suspect's machine was given up before the failure timeout (MachineWatch).
  bool was_early = false;

  /// Whether no member has a sound copy of some block, in a job that may go back to a checkpoint.
  bool has_lost_data = false;

  struct FullDisk {
    bool is_quota = false;  ///< If not, it is the file system that the machine's workers share.
    /// Whether the attempt found room elsewhere for all the copies that full disks should give up.
    bool others_take_its_copies = false;
  };
  /// Set if the reporter's own disk is full, and the job may move copies to spare it.
  std::optional<FullDisk> full_disk = std::nullopt;

  /// Whether another attempt at the same epoch may fare better.
  bool worth_retrying() const {
    return kind == ErrorKind::epoch_aborted || kind == ErrorKind::fenced;
  }
};

/// Part of the message of any error that a lack of file descriptors has caused.
constexpr const char* kNoDescriptors = "Too many open files";

/// The message of a worker that finds that another has started a view change. The ledger has the
/// real cause.
constexpr const char* kGenerationEnded = "the generation has ended";

/// Ends a generation for a Cause that `has_lost_data`.
struct LostData : EpochAborted {
  using EpochAborted::EpochAborted;
};

/// An Error keeps its kind. Any other exception is a fault in this worker or in a peer, and is
/// worth another attempt.
inline Cause cause_of(const std::exception_ptr& exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const LostData& error) {
    return {.message = error.what(), .has_lost_data = true};
  } catch (const Error& error) {
    return {error.kind(), error.what()};
  } catch (const std::exception& error) {
    return {ErrorKind::epoch_aborted, error.what(), WorkerId::none, Cause::Origin::worker};
  }
}

/// Asks for the generation to end. It returns, and the caller is cancelled a little later.
using Abort = std::function<void(Cause)>;

}  // namespace epocharray
