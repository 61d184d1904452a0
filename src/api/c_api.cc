#include "epocharray/epocharray.h"

#include <absl/cleanup/cleanup.h>

#include <mutex>
#include <shared_mutex>

#include "api/c_checkouts.h"
#include "epocharray/epocharray.hpp"

using namespace epocharray;

namespace {

/// Whether a job is still there, for the handles that a thread may keep for longer. Thread-safe.
class JobLife {
 public:
  /// Throws UsageError after `end`, which in turn waits for the result to be destroyed.
  [[nodiscard]] std::shared_lock<std::shared_mutex> hold() {
    if (!has_ended_) {
      std::shared_lock lock(mutex_);
      if (!has_ended_) return lock;
    }
    throw UsageError("this handle has outlived its job");
  }

  void end() {
    has_ended_ = true;
    const std::lock_guard lock(mutex_);
  }

 private:
  std::shared_mutex mutex_;
  std::atomic<bool> has_ended_ = false;
};

}  // namespace

struct ea_job {
  ~ea_job() { life->end(); }

  Job job;
  Results results;
  std::shared_ptr<JobLife> life = std::make_shared<JobLife>();
};

struct ea_array {
  RawArray raw;
};

struct ea_reductions {
  Reductions raw;
  std::shared_ptr<JobLife> job;
};

struct ea_accumulator {
  RawAccumulator raw;
  size_t record_bytes = 0;
  std::shared_ptr<JobLife> job;
};

namespace {

static_assert(EA_OVERLAP == int(ErrorKind::overlap) && EA_JOB_FAILED == int(ErrorKind::job_failed));
static_assert(EA_WRITE == int(Intent::write) && EA_OVERWRITE == int(Intent::overwrite));
static_assert(EA_MIN == int(Reduce::min) && EA_MAX == int(Reduce::max));

thread_local std::string t_last_error;

/// The attempt whose body is running. An `ea_phase*` is no address, but the number of an attempt.
/// So it is never reused, and a thread may keep it for as long as it likes. Thread-safe.
class RunningBody {
 public:
  struct State {
    Phase phase;
    std::optional<Share> share;
    std::optional<Chunks> chunks;  // If the loop is over an array.
  };

  ea_phase* begin(const Phase& phase) {
    const std::lock_guard lock(mutex_);
    state_ = std::make_shared<State>(State{phase});
    return reinterpret_cast<ea_phase*>(++latest_);  // NOLINT(performance-no-int-to-ptr)
  }

  void end(bool has_failed) {
    const std::lock_guard lock(mutex_);
    state_.reset();
    if (has_failed) last_failed_ = latest_;
  }

  /// These two throw if the handle's body has returned.
  std::shared_ptr<const State> get(const ea_phase* handle) {
    const std::lock_guard lock(mutex_);
    check(handle);
    return state_;
  }

  void set(const ea_phase* handle, State state) {
    const std::lock_guard lock(mutex_);
    check(handle);
    state_ = std::make_shared<State>(std::move(state));
  }

 private:
  void check(const ea_phase* handle) const {
    const auto number = reinterpret_cast<uintptr_t>(handle);
    if (number == latest_ && state_) return;
    if (number != 0 && number <= last_failed_) {
      throw EpochAborted("this ea_phase belongs to an attempt that was aborted");
    }
    throw UsageError("an ea_phase was used after its body had returned");
  }

  std::mutex mutex_;
  uintptr_t latest_ = 0;
  uintptr_t last_failed_ = 0;
  std::shared_ptr<const State> state_;
};

RunningBody& running_body() {
  static auto* const body = new RunningBody;  // Never destroyed: old threads may outlive the job.
  return *body;
}

ea_status guarded(auto action) noexcept {
  try {
    action();
    return EA_OK;
  } catch (const Error& error) {
    t_last_error = error.what();
    return static_cast<ea_status>(error.kind());
  } catch (const std::exception& error) {
    t_last_error = error.what();
    return EA_SYSTEM_ERROR;
  }
}

ea_status guarded(JobLife& job, auto action) noexcept {
  return guarded([&] {
    const auto held = job.hold();
    action();
  });
}

/// The reverse of `guarded`: turns a status back into an exception.
[[noreturn]] void throw_status(ea_status status) {
  const bool is_kind = status >= EA_OVERLAP && status <= EA_JOB_FAILED;
  throw_error(is_kind ? static_cast<ErrorKind>(status) : ErrorKind::job_failed,
              t_last_error.empty() ? "its body returned " + std::to_string(status) : t_last_error);
}

void run_item(ea_item_body body, Range range, void* context) {
  t_last_error.clear();
  const ea_status status = body(range.begin, range.end, context);
  if (status != EA_OK) throw_status(status);
}

Chunks chunks_of(const Phase& phase, const ea_array* array, uint64_t records) {
  return records == 0 ? phase.large_chunks(array->raw) : array->raw.chunks(records);
}

template <class Byte, class Void>
std::span<Byte> bytes_at(Void* data, const ea_array* array, uint64_t begin, uint64_t end) {
  if (begin > end || end > array->raw.size()) array->raw.read({begin, end});  // It throws.
  return {static_cast<Byte*>(data), (end - begin) * array->raw.info().record_bytes};
}

/// Fortran passes any integer. Taking a wrong one for EA_OVERWRITE would wipe the records.
void check_intent(int intent) {
  if (intent < EA_READ || intent > EA_OVERWRITE) {
    throw UsageError(std::to_string(intent) + " is not EA_READ, EA_WRITE or EA_OVERWRITE");
  }
}

Reduce operator_of(int how) {
  if (how < EA_SUM || how > EA_MAX) {
    throw UsageError(std::to_string(how) + " is not EA_SUM, EA_MIN or EA_MAX");
  }
  return static_cast<Reduce>(how);
}

template <class T>
void copy_out(const auto& values, T* into, size_t room, size_t* count) {
  std::copy_n(values.begin(), std::min(room, values.size()), into);
  if (count != nullptr) *count = values.size();
}

}  // namespace

const char* ea_last_error() { return t_last_error.c_str(); }

ea_status ea_error(const char* message) {
  return guarded([&] { throw JobFailed(message); });
}

ea_status ea_join(ea_job** job) {
  return guarded([&] { *job = new ea_job{Job::join()}; });
}

ea_status ea_leave(ea_job* job) {
  const std::unique_ptr<ea_job> owned(job);
  return guarded([&] { job->job.leave(); });
}

ea_status ea_leave_without_saving(ea_job* job) {
  const std::unique_ptr<ea_job> owned(job);
  return guarded([&] { job->job.leave_without_saving(); });
}

ea_status ea_fail(ea_job* job, const char* cause) {
  const std::unique_ptr<ea_job> owned(job);
  return guarded([&] { job->job.fail(cause != nullptr ? cause : "ea_fail was given no cause"); });
}

int ea_rank(const ea_job* job) { return job->job.rank(); }
int ea_size(const ea_job* job) { return job->job.size(); }
int ea_threads(const ea_job* job) { return job->job.threads(); }
uint64_t ea_epoch(const ea_job* job) { return job->job.epoch(); }
uint64_t ea_generation(const ea_job* job) { return job->job.generation(); }

ea_status ea_run_phase(ea_job* job, const char* name, ea_phase_body body, void* context) {
  return guarded([&] {
    job->results = job->job.phase(name, [&](Phase& phase) {
      ea_status status = EA_JOB_FAILED;
      ea_phase* const handle = running_body().begin(phase);
      const absl::Cleanup end = [&] {
        running_body().end(status != EA_OK);
        if (status != EA_OK) detail::abandon_checkouts_of_failed_body();
      };
      t_last_error.clear();
      status = body(handle, context);
      if (status != EA_OK) throw_status(status);
    });
  });
}

ea_status ea_for_each(ea_phase* phase, uint64_t count, ea_item_body body, void* context) {
  return guarded([&] {
    Phase attempt = running_body().get(phase)->phase;
    attempt.for_each(count, [&](uint64_t item) { run_item(body, {item, item + 1}, context); });
  });
}

ea_status ea_for_each_chunk(ea_phase* phase, const ea_array* array, uint64_t records,
                            ea_item_body body, void* context) {
  return guarded([&] {
    Phase attempt = running_body().get(phase)->phase;
    attempt.for_each(chunks_of(attempt, array, records),
                     [&](Range range) { run_item(body, range, context); });
  });
}

int ea_thread_index() { return Phase::thread_index(); }

ea_status ea_share_items(ea_phase* phase, uint64_t count) {
  return guarded([&] {
    Phase attempt = running_body().get(phase)->phase;
    running_body().set(phase, {attempt, attempt.share(Items{count})});
  });
}

ea_status ea_share_array(ea_phase* phase, const ea_array* array, uint64_t records) {
  return guarded([&] {
    Phase attempt = running_body().get(phase)->phase;
    const Chunks chunks = chunks_of(attempt, array, records);
    running_body().set(phase, {attempt, attempt.share(chunks), chunks});
  });
}

ea_status ea_next(ea_phase* phase, uint64_t* begin, uint64_t* end) {
  return guarded([&] {
    const auto body = running_body().get(phase);
    if (!body->share) throw UsageError("ea_next was called before any loop had begun");
    Range range;
    if (const Share::Item item = body->share->next()) {
      range = body->chunks ? (*body->chunks)[*item] : Range{*item, *item + 1};
    }
    *begin = range.begin;
    *end = range.end;
  });
}

ea_status ea_skip_remaining_items(ea_phase* phase) {
  return guarded([&] {
    const auto body = running_body().get(phase);
    if (body->share) body->share->skip_remaining_items();
  });
}

ea_status ea_sync(ea_job* job) {
  return guarded([&] { job->results = job->job.sync(); });
}

ea_status ea_recover(ea_job* job) {
  return guarded([&] { job->job.recover(); });
}

ea_status ea_create(ea_job* job, const char* name, uint64_t records, uint32_t record_bytes,
                    const char* type, ea_array** array) {
  return guarded([&] {
    *array = new ea_array{job->job.array({name, records, record_bytes, type ? type : ""})};
  });
}

ea_status ea_open(ea_job* job, const char* name, ea_array** array) {
  return guarded([&] { *array = new ea_array{job->job.open(name)}; });
}

ea_status ea_on(ea_job* job, const ea_array* array, ea_array** handle) {
  return guarded([&] { *handle = new ea_array{job->job.on(array->raw)}; });
}

void ea_close(ea_array* array) { delete array; }

uint64_t ea_records(const ea_array* array) { return array->raw.size(); }
uint32_t ea_record_bytes(const ea_array* array) { return array->raw.info().record_bytes; }

uint64_t ea_records_per_block(const ea_array* array) {
  uint64_t records = 0;
  guarded([&] { records = array->raw.records_per_block(); });
  return records;
}

ea_status ea_get(const ea_array* array, uint64_t begin, uint64_t end, void* into) {
  return guarded([&] { array->raw.get(begin, bytes_at<std::byte>(into, array, begin, end)); });
}

ea_status ea_put(const ea_array* array, uint64_t begin, uint64_t end, const void* from) {
  return guarded(
      [&] { array->raw.put(begin, bytes_at<const std::byte>(from, array, begin, end)); });
}

ea_status ea_gather_records(const ea_array* array, const uint64_t* indices, size_t count,
                            void* into) {
  const std::span bytes(static_cast<std::byte*>(into), count * ea_record_bytes(array));
  return guarded([&] { array->raw.gather({indices, count}, bytes); });
}

ea_status ea_scatter(const ea_array* array, const uint64_t* indices, size_t count,
                     const void* records) {
  return guarded([&] {
    array->raw.scatter({indices, count}, {static_cast<const std::byte*>(records),
                                          count * array->raw.info().record_bytes});
  });
}

ea_status ea_check_out(const ea_array* array, uint64_t begin, uint64_t end, ea_intent intent,
                       ea_checkout** checkout, void** data) {
  return guarded([&] {
    const RawArray& raw = array->raw;
    check_intent(intent);
    const Range range{begin, end};
    *checkout = intent == EA_READ ? detail::open_for_c(raw.read(range))
                                  : detail::open_for_c(intent == EA_WRITE ? raw.write(range)
                                                                          : raw.overwrite(range));
    *data = detail::data_of(*checkout);
  });
}

void ea_release(ea_checkout* checkout) { detail::end_for_c(checkout, /*is_written=*/true); }
void ea_cancel(ea_checkout* checkout) { detail::end_for_c(checkout, /*is_written=*/false); }

ea_status ea_prefetch(const ea_array* array, uint64_t begin, uint64_t end, ea_intent intent) {
  return guarded([&] {
    check_intent(intent);
    array->raw.prefetch({begin, end}, static_cast<Intent>(intent));
  });
}

ea_status ea_discard(const ea_array* array, uint64_t begin, uint64_t end) {
  return guarded([&] { array->raw.discard({begin, end}); });
}

ea_status ea_resize(const ea_array* array, uint64_t records) {
  return guarded([&] { array->raw.resize(records); });
}

ea_status ea_drop(const ea_array* array) {
  return guarded([&] { array->raw.drop(); });
}

ea_status ea_open_reductions(ea_job* job, ea_reductions** handle) {
  return guarded([&] { *handle = new ea_reductions{job->job.reductions(), job->life}; });
}

ea_status ea_reduce_integers_on(const ea_reductions* handle, const char* name, ea_reduce how,
                                const int64_t* values, size_t count) {
  return guarded(*handle->job,
                 [&] { handle->raw.reduce(name, operator_of(how), std::span(values, count)); });
}

ea_status ea_reduce_reals_on(const ea_reductions* handle, const char* name, ea_reduce how,
                             const double* values, size_t count) {
  return guarded(*handle->job,
                 [&] { handle->raw.reduce(name, operator_of(how), std::span(values, count)); });
}

ea_status ea_gather_on(const ea_reductions* handle, const char* name, uint64_t key,
                       const void* bytes, size_t count) {
  return guarded(*handle->job, [&] {
    handle->raw.gather_bytes(name, key, {static_cast<const std::byte*>(bytes), count});
  });
}

ea_status ea_set_attribute_on(const ea_reductions* handle, const char* name, const char* value) {
  return guarded(*handle->job, [&] { handle->raw.set_attribute(name, value); });
}

void ea_close_reductions(ea_reductions* handle) { delete handle; }

ea_status ea_reduce_integers(ea_job* job, const char* name, ea_reduce how, const int64_t* values,
                             size_t count) {
  const ea_reductions own{job->job, job->life};
  return ea_reduce_integers_on(&own, name, how, values, count);
}

ea_status ea_reduce_reals(ea_job* job, const char* name, ea_reduce how, const double* values,
                          size_t count) {
  const ea_reductions own{job->job, job->life};
  return ea_reduce_reals_on(&own, name, how, values, count);
}

ea_status ea_gather(ea_job* job, const char* name, uint64_t key, const void* bytes, size_t count) {
  const ea_reductions own{job->job, job->life};
  return ea_gather_on(&own, name, key, bytes, count);
}

ea_status ea_parameter(ea_job* job, const char* name, const char* value) {
  return guarded([&] { job->job.parameter(name, value); });
}

ea_status ea_set_attribute(ea_job* job, const char* name, const char* value) {
  const ea_reductions own{job->job, job->life};
  return ea_set_attribute_on(&own, name, value);
}

ea_status ea_integers(const ea_job* job, const char* name, int64_t* values, size_t room,
                      size_t* count) {
  return guarded([&] { copy_out(job->results.integers(name), values, room, count); });
}

ea_status ea_reals(const ea_job* job, const char* name, double* values, size_t room,
                   size_t* count) {
  return guarded([&] { copy_out(job->results.reals(name), values, room, count); });
}

ea_status ea_gathered(const ea_job* job, const char* name, void* bytes, size_t room,
                      size_t* count) {
  return guarded(
      [&] { copy_out(job->results.gathered_bytes(name), static_cast<char*>(bytes), room, count); });
}

ea_status ea_attribute(const ea_job* job, const char* name, char* value, size_t room,
                       size_t* count) {
  return guarded([&] { copy_out(job->job.attribute(name).value_or(""), value, room, count); });
}

ea_status ea_accumulate(ea_job* job, const ea_array* array, ea_reduce how,
                        ea_accumulator** accumulator) {
  return guarded([&] {
    const RawArray& raw = array->raw;
    *accumulator = new ea_accumulator{job->job.accumulate(raw, operator_of(how)),
                                      raw.info().record_bytes, job->life};
  });
}

ea_status ea_add(const ea_accumulator* accumulator, const uint64_t* indices, size_t count,
                 const void* values) {
  const std::span bytes(static_cast<const std::byte*>(values), count * accumulator->record_bytes);
  return guarded(*accumulator->job, [&] { accumulator->raw.add({indices, count}, bytes); });
}

void ea_close_accumulator(ea_accumulator* accumulator) { delete accumulator; }
