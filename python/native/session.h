// The life of a Job inside an interpreter, where a Python handle may outlive the job.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <pybind11/stl.h>

#include "buffers.h"
#include "epocharray/job.hpp"
#include "errors.h"

namespace epocharray::python {

/// Every Python handle shares its Session, and reaches the Job only through it. So a handle that
/// is used after the end raises, and a call or a view that is under way keeps the Job's memory.
///
/// Guarded by the GIL.
class Session {
 public:
  /// Call `leave` or `fail` before the interpreter is taken down.
  static std::shared_ptr<Session> join();
  ~Session();

  bool is_open() const;
  /// Throws UsageError unless it is open.
  EA_EXPORTED std::shared_ptr<Job> job() const;

  /// Runs `action(job)` without the GIL. If a signal's handler raises meanwhile, the job fails, and
  /// that exception comes out.
  auto call(auto action) {
    const std::shared_ptr<Job> held = job();
    ++calls_;
    const absl::Cleanup count = [this] { --calls_; };
    const auto without_gil = [&] {
      const py::gil_scoped_release released;
      return action(*held);
    };
    try {
      if constexpr (std::is_void_v<decltype(action(*held))>) {
        without_gil();
        raise_interruption();
      } else {
        auto result = without_gil();
        raise_interruption();
        return result;
      }
    } catch (const Error&) {
      raise_interruption();
      throw;
    }
  }

  /// How many threads are in `call`. None may be when the interpreter is taken down.
  int calls() const { return calls_; }

  void leave();
  void leave_without_saving();
  void fail(const std::string& cause, bool denies_success = false);

 private:
  bool is_interrupted();
  EA_EXPORTED void raise_interruption();

  std::shared_ptr<Job> job_;
  int calls_ = 0;
  unsigned long main_thread_ = 0;  // Only there does Python run signal handlers.
  std::optional<py::error_already_set> interruption_;
};

using SessionPtr = std::shared_ptr<Session>;

struct ArrayHandle {
  SessionPtr session;
  RawArray array;

  /// Throws UsageError if the array was dropped or replaced, or its creation was rolled back.
  const RawArray& existing() const {
    static_cast<void>(array.records_per_block());
    return array;
  }
  /// As Session::call, with the array.
  auto call(auto action) const {
    return session->call([&](Job&) { return action(existing()); });
  }
};

/// Equally long runs of records, which take `bytes` together.
std::vector<Range> runs_of(const ArrayInfo& array, const std::vector<std::uint64_t>& starts,
                           std::size_t bytes);
std::vector<std::uint64_t> indices_in(std::span<const Range> runs);
std::vector<std::string> names_of(const std::vector<ArrayInfo>& arrays);

void bind_store(py::module_& module);
void bind_arrays(py::module_& module);
void bind_job(py::module_& module);
void bind_files(py::module_& module);

}  // namespace epocharray::python
