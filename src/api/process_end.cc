#include "api/process_end.h"

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <cstdlib>
#include <future>

#include "api/client.h"
#include "launcher/link/launcher_link.h"

namespace epocharray::detail {
namespace {

// These are globals because the handlers have no other way to find them. None of them has a
// destructor that exit() would run.
std::atomic<Client*> g_client = nullptr;
std::atomic<bool> g_has_joined = false;
/// A forked child inherits the handlers, but not the job.
std::atomic<bool> g_is_forked = false;
/// Held while exit() uses the Client, which another thread may be about to destroy.
std::mutex g_exiting;
/// The process's exit code after a failure. When exit() fails the job, other threads get exceptions
/// and may end the process first. They must use the code that was given to exit().
std::atomic<int> g_failure_code = 1;
std::terminate_handler g_previous_terminate = nullptr;

/// Ends the process if the other workers can't be told in time.
void fail_job(const std::string& message) {
  report_failure(message);
  Client* const client = g_client;
  if (client == nullptr) return;
  // On a new thread, because the calling thread may be holding the loop's lock.
  const std::future<void> told = std::async(std::launch::async, [&] { client->fail_job(message); });
  if (told.wait_for(client->runtime().settings().failure_timeout) == std::future_status::timeout) {
    std::fflush(nullptr);
    std::_Exit(g_failure_code);
  }
}

[[noreturn]] void on_terminate() {
  try {
    if (std::current_exception() && !g_is_forked) throw;
  } catch (const std::exception& error) {
    exit_with_failure(error.what());
  } catch (...) {
    exit_with_failure("an exception that is no std::exception");
  }
  if (g_previous_terminate != nullptr) g_previous_terminate();
  std::abort();
}

/// Leaves the library's threads with nothing to do, since static objects are about to be destroyed.
void end_job_at_exit(int code, void* /*unused*/) {
  if (g_is_forked) return;
  report_exit(code);
  if (code == 0 && is_success_denied()) {
    std::fflush(nullptr);
    std::_Exit(1);
  }
  const std::lock_guard lock(g_exiting);
  Client* const client = g_client;
  if (client == nullptr) return;
  client->runtime().stop_updates();
  if (client->rules().has_left() || code == kExitRestartMe) return;
  if (code != 0) {
    g_failure_code = code;
    return fail_job(fmt::format("the program called exit({})", code));
  }
  try {
    client->leave();
  } catch (const std::exception& error) {
    exit_with_failure(fmt::format("the program called exit(0): {}", error.what()));
  }
}

}  // namespace

void catch_terminate() {
  if (std::get_terminate() != on_terminate) g_previous_terminate = std::set_terminate(on_terminate);
}

void set_client(Client* client) {
  const std::lock_guard lock(g_exiting);
  g_client = client;
  // The handler is registered this late so that it runs before the destructors of the statics that
  // joining has made. Unlike atexit, on_exit passes the exit code.
  if (client == nullptr || g_has_joined.exchange(true)) return;
  on_exit(end_job_at_exit, nullptr);
  pthread_atfork(nullptr, nullptr, [] { g_is_forked = true; });
}

bool is_forked() { return g_is_forked.load(std::memory_order_relaxed); }

void check_not_forked() {
  if (is_forked()) throw UsageError("a process that was forked from a worker can't use its job");
}

bool has_client() { return g_client != nullptr; }
Client& own_client() { return *g_client; }

void exit_with_failure(const std::string& message) {
  fail_job(message);
  std::fflush(nullptr);
  std::_Exit(g_failure_code);
}

}  // namespace epocharray::detail
