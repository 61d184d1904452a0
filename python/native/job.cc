#include <absl/cleanup/cleanup.h>

#include "api/client.h"
#include "api/process_end.h"
#include "dataflow/tables/chunk_grid.h"
#include "session.h"

namespace epocharray::python {
namespace {

/// Python may keep this handle after the attempt is over. `phase` is then null.
struct PhaseHandle {
  SessionPtr session;
  Phase* phase = nullptr;

  auto call(auto action) const {
    if (phase == nullptr) throw UsageError("a phase was used after its body had returned");
    return session->call([&, &attempt = *phase](Job&) { return action(attempt); });
  }
};
using PhasePtr = std::shared_ptr<PhaseHandle>;

struct ReductionsHandle {
  SessionPtr session;
  Reductions reductions;
  detail::AttemptId attempt{};  // None unless it is a handle.

  /// Throws UsageError once the job is left.
  const Reductions& open() const {
    session->job();
    return reductions;
  }
};

struct ShareHandle {
  SessionPtr session;
  Share share;
};

struct AccumulatorHandle {
  SessionPtr session;
  RawAccumulator accumulator;
};

/// Results can't be asked for a value's type, so each accessor is tried until one does not throw.
py::object value_of(const Results& results, const std::string& name) try {
  return py::bytes(results.gathered_bytes(name));
} catch (const UsageError&) {
  try {
    return array_with<std::int64_t>(results.integers(name));
  } catch (const UsageError&) {
    return array_with<double>(results.reals(name));
  }
}

py::dict to_dict(const Results& results) {
  py::dict values;
  for (const std::string& name : results.names()) values[py::str(name)] = value_of(results, name);
  return values;
}

py::dict run_phase(const SessionPtr& session, const std::string& name, const py::function& body) {
  return to_dict(session->call([&](Job& job) {
    return job.phase(name, [&](Phase& phase) {
      const auto handle = std::make_shared<PhaseHandle>(PhaseHandle{session, &phase});
      const absl::Cleanup expire = [&] {
        const py::gil_scoped_acquire gil;
        handle->phase = nullptr;
      };
      call_back(body, handle);
    });
  }));
}

void run_loop(Session& session, const std::string& name, const py::function& save,
              const py::function& restore, const py::function& goes_on, const py::function& step) {
  // These run between phases, so their exceptions need not be classified by the library.
  const auto with_gil = [](auto action) {
    return [action](const auto&... arguments) {
      const py::gil_scoped_acquire gil;
      return action(arguments...);
    };
  };
  const PhaseLoop loop{with_gil([&] { return save().cast<std::string>(); }),
                       with_gil([&](const std::string& state) { restore(py::bytes(state)); }),
                       with_gil([&] { return goes_on().cast<bool>(); }), with_gil([&] { step(); })};
  session.call([&](Job& job) { job.loop(name, loop); });
}

/// The Job keeps the recipe, and copies and destroys it without the GIL.
void derive(Session& session, const ArrayHandle& made, const py::list& from, std::uint64_t records,
            const py::function& make) {
  std::vector<RawArray> sources;
  for (const py::handle source : from) sources.push_back(source.cast<const ArrayHandle&>().array);
  const std::shared_ptr<py::function> kept(new py::function(make),
                                           [](const py::function* function) {
                                             const py::gil_scoped_acquire gil;
                                             delete function;
                                           });
  session.call([&](Job& job) {
    job.derive(made.array.chunks(records), sources,
               [kept, records](Range range) { call_back(*kept, range.begin / records); });
  });
}

template <class T>
void reduce(const ReductionsHandle& handle, const std::string& name, Reduce how,
            const py::buffer& values) {
  const std::vector<T> numbers = numbers_of<T>(values);
  handle.open().reduce(name, how, std::span(numbers));
}

void bind_reductions(py::module_& module, py::class_<Session, SessionPtr>& job) {
  using Handle = const ReductionsHandle&;
  py::class_<ReductionsHandle>(module, "Reductions")
      .def("check_attempt_is_running",
           [](Handle self) {
             self.open();
             detail::own_client().runtime().attempts().check(self.attempt);
           })
      .def("reduce_integers", reduce<std::int64_t>)
      .def("reduce_reals", reduce<double>)
      .def("gather",
           [](Handle self, const std::string& name, std::uint64_t key, const std::string& bytes) {
             self.open().gather_bytes(name, key, std::as_bytes(std::span(bytes)));
           })
      .def("set_attribute", [](Handle self, const std::string& name, const std::string& text) {
        self.open().set_attribute(name, text);
      });
  job.def("reductions", [](const SessionPtr& self, bool names_attempt) {
    const std::shared_ptr<Job> open = self->job();
    if (!names_attempt) return ReductionsHandle{self, Reductions(*open)};
    return ReductionsHandle{self, open->reductions(),
                            detail::own_client().attempt_for_handle("reductions")};
  });
}

/// Whether a change would now be part of an attempt, which an abort makes the program repeat. The
/// library itself repeats an edit of the catalogue between phases or in the setup.
bool joins_attempt(const Session& session, bool edits_catalogue) {
  const std::shared_ptr<Job> open = session.job();
  const detail::Rules& rules = detail::own_client().rules();
  return !rules.is_between_phases() && !(edits_catalogue && rules.is_in_setup());
}

/// For a method that does not wait.
auto ask(auto method) {
  return [method](const Session& session) { return std::invoke(method, *session.job()); };
}

/// A loop is over `count` items, or over an array's chunks of `count` records.
void bind_phase(py::module_& module) {
  py::class_<ShareHandle>(module, "Share")
      .def("next",
           [](const ShareHandle& self) {
             return self.session->call(
                 [&](Job&) -> std::optional<std::uint64_t> { return self.share.next(); });
           })
      .def("skip_remaining_items", [](const ShareHandle& self) {
        self.session->call([&](Job&) { self.share.skip_remaining_items(); });
      });
  py::class_<PhaseHandle, PhasePtr>(module, "Phase")
      .def("large_chunk_records",
           [](const PhaseHandle& self, const ArrayHandle& over) {
             return self.call([&](Phase& phase) { return phase.large_chunks(over.array).records; });
           })
      .def("share",
           [](const PhasePtr& self, std::uint64_t count, const ArrayHandle* over) {
             return ShareHandle{self->session, self->call([&](Phase& phase) {
                                  return over ? phase.share(over->array.chunks(count))
                                              : phase.share(Items{count});
                                })};
           })
      .def("for_each", [](const PhaseHandle& self, std::uint64_t count, const ArrayHandle* over,
                          const py::function& body) {
        self.call([&](Phase& phase) {
          if (!over) return phase.for_each(count, [&](std::uint64_t i) { call_back(body, i); });
          phase.for_each(over->array.chunks(count),
                         [&](Range range) { call_back(body, range.begin / count); });
        });
      });
}

void bind_accumulators(py::module_& module, py::class_<Session, SessionPtr>& job) {
  py::class_<AccumulatorHandle>(module, "Accumulator")
      .def("add",
           [](const AccumulatorHandle& self, const py::buffer& indices, const py::buffer& values) {
             const auto where = numbers_of<std::uint64_t>(indices);
             const Buffer buffer(values);
             self.session->call([&](Job&) { self.accumulator.add(where, buffer.bytes()); });
           });
  job.def("accumulate",
          [](const SessionPtr& self, const ArrayHandle& over, Reduce how, const std::string& type) {
            return AccumulatorHandle{
                self, self->call([&](Job& job) { return job.accumulate(over.array, how, type); })};
          });
}

void bind_catalogue(py::class_<Session, SessionPtr>& job) {
  job.def("array",
          [](const SessionPtr& self, const std::string& name, std::uint64_t size,
             std::uint32_t record_bytes, const std::string& type) {
            return ArrayHandle{self, self->call([&](Job& job) {
                                 return job.array({name, size, record_bytes, type});
                               })};
          })
      .def("open",
           [](const SessionPtr& self, const std::string& name) {
             return ArrayHandle{self, self->job()->open(name, dataflow::kAnyLayout)};
           })
      .def("exists",
           [](const Session& self, const std::string& name) { return self.job()->exists(name); })
      .def("array_names", [](const Session& self) { return names_of(self.job()->arrays()); })
      .def("parameter",
           [](const SessionPtr& self, const std::string& name, const std::string& text) {
             self->call([&](Job& job) { job.parameter(name, text); });
           })
      .def("attribute_names", ask(&Job::attribute_names))
      .def("attribute",
           [](const Session& self, const std::string& name) {
             return py::bytes(self.job()->attribute(name).value_or(""));
           })
      .def("on", [](const SessionPtr& self, const ArrayHandle& of) {
        return ArrayHandle{self, self->job()->on(of.array)};
      });
}

}  // namespace

void bind_job(py::module_& module) {
  py::enum_<Reduce>(module, "Reduce")
      .value("sum", Reduce::sum)
      .value("min", Reduce::min)
      .value("max", Reduce::max);
  bind_phase(module);
  py::class_<Session, SessionPtr> job(module, "Job");
  bind_catalogue(job);
  bind_accumulators(module, job);
  bind_reductions(module, job);
  job.def_static("join", Session::join)
      .def("is_open", &Session::is_open)
      .def("calls", [](const Session& self) { return is_forked() ? 0 : self.calls(); })
      .def("make_interactive", ask(&Job::make_interactive))
      .def("allow_scratch",
           [](Session& self, bool is_allowed) {
             return self.call([&](Job&) { return detail::own_client().allow_scratch(is_allowed); });
           })
      .def("leave", &Session::leave)
      .def("leave_without_saving", &Session::leave_without_saving)
      .def("joins_attempt", joins_attempt)
      .def("note_half_done",
           [](Session& self, const std::string& cause) {
             self.call([&](Job&) {
               detail::own_client().runtime().attempts().note_half_done(
                   detail::Attempts::kWhicheverRuns, cause);
             });
           })
      .def("is_led_by_this_thread",
           [](const Session& self) {
             return self.is_open() && detail::own_client().runtime().attempts().is_leader();
           })
      // Unlike `rank`, this does not count as telling the program its rank.
      .def("speaks",
           [](Session& self) {
             return self.call(
                 [](Job&) { return detail::own_client().ask(&Worker::RankInfo::rank) == 0; });
           })
      .def("fail", &Session::fail)
      .def("phase", run_phase)
      .def("loop", run_loop)
      .def("derive", derive)
      .def("set_progress",
           [](Session& self, const std::string& words, double done, double total) {
             self.call([&](Job& job) { job.set_progress(words, done, total); });
           })
      .def("sync", [](Session& self) { return to_dict(self.call(std::mem_fn(&Job::sync))); })
      .def("recover", [](Session& self) { self.call(std::mem_fn(&Job::recover)); })
      .def("counters", [](Session& self) { return self.call(std::mem_fn(&Job::counters)); })
      .def("rank", ask(&Job::rank))
      .def("size", ask(&Job::size))
      .def("machines", ask(&Job::machines))
      .def("epoch", ask(&Job::epoch))
      .def("generation", ask(&Job::generation))
      .def("threads", ask(&Job::threads))
      .def("block_bytes", ask(&Job::block_bytes))
      .def("cache_bytes", ask(&Job::cache_bytes));
}

}  // namespace epocharray::python
