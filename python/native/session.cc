#include "session.h"

#include "launcher/link/launcher_link.h"

namespace epocharray::python {

SessionPtr Session::join() {
  if (is_forked()) throw UsageError("a process that was forked from a worker can't join a job");
  const auto session = std::make_shared<Session>();
  session->main_thread_ =
      py::module_::import("threading").attr("main_thread")().attr("ident").cast<unsigned long>();
  try {
    const py::gil_scoped_release released;
    // The Job may outlive the Session, but then nobody waits in it.
    session->job_ =
        std::make_shared<Job>(Job::join([self = session.get()] { return self->is_interrupted(); }));
  } catch (const Error&) {
    session->raise_interruption();
    throw;
  }
  watch_for_forks();
  session->raise_interruption();
  return session;
}

Session::~Session() {
  // A forked child lacks the Job's threads, so the Job's destructor would wait for ever.
  if (is_forked()) new std::shared_ptr<Job>(job_);  // Leaked on purpose.
}

bool Session::is_open() const { return job_ != nullptr && !is_forked(); }

std::shared_ptr<Job> Session::job() const {
  if (is_forked()) throw UsageError("a process that was forked from a worker can't use its job");
  if (!job_) throw UsageError("this process has left the job, or the job has failed");
  return job_;
}

/// Python does not tell `atexit` its exit code, so the program may be leaving because it has
/// failed.
void Session::leave() {
  if (!is_open()) return;
  call([](Job& job) { job.leave(/*saves_drops=*/false); });
  job_.reset();
}

void Session::leave_without_saving() {
  if (!is_open()) return;
  call([](Job& job) { job.leave_without_saving(); });
  job_.reset();
}

void Session::fail(const std::string& cause, bool denies_success) {
  if (is_forked()) return;
  if (denies_success) deny_success();
  // The job may have been left, but its exit code is still open.
  if (!job_) return denies_success || settings_from_launcher() ? report_failure(cause) : void();
  const std::shared_ptr<Job> job = std::move(job_);
  const py::gil_scoped_release released;
  job->fail(cause, denies_success);
}

bool Session::is_interrupted() {
  if (PyThread_get_thread_ident() != main_thread_) return false;
  const py::gil_scoped_acquire gil;
  if (PyErr_CheckSignals() == 0) return false;
  interruption_.emplace();
  return true;
}

void Session::raise_interruption() {
  if (!interruption_ || PyThread_get_thread_ident() != main_thread_) return;
  const py::error_already_set raised = *std::exchange(interruption_, std::nullopt);
  fail(raised.type().attr("__name__").cast<std::string>());
  throw raised;
}

}  // namespace epocharray::python
