#pragma once

#include "worker/term.h"

namespace epocharray {

/// One call of the program's. It runs as a task of the attempt, so an abort cancels it, while its
/// caller waits outside and survives that. The two share this object.
template <class T>
struct Operation {
  explicit Operation(Loop& loop) : ended(loop) {}

  /// Errors that are the program's business go to the caller. Others escape, and end the attempt.
  static Task<> run(std::function<Task<T>(Attempt&)> body, Term& term,
                    std::shared_ptr<Operation> operation) {
    const Finally end([&] {
      operation->has_ended = true;
      operation->ended.notify_all();
    });
    try {
      if constexpr (std::is_void_v<T>) {
        co_await body(*term.attempt());
      } else {
        operation->result.return_value(co_await body(*term.attempt()));
      }
    } catch (const EpochAborted&) {
      throw;
    } catch (const Error&) {
      operation->error = std::current_exception();
    }
    if (operation->error) co_await term.wait_if_curable(operation->error);
    operation->has_finished = true;
  }

  Signal ended;
  bool has_ended = false;     ///< In any way.
  bool has_finished = false;  ///< With a result or an error, and not by an abort.
  task_detail::Result<T> result;
  std::exception_ptr error;
};

}  // namespace epocharray
