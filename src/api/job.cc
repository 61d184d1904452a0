// Job: joining, leaving and the catalogue. Phases and syncs are implemented by Client.
#include <fmt/format.h>

#include "api/client.h"
#include "api/process_end.h"
#include "base/log.h"
#include "launcher/link/launcher_link.h"

namespace epocharray {
namespace {

constexpr size_t kMaxNameBytes = 1024;

void check_type(const wire::Array& array, std::string_view type) {
  if (!type.empty() && !array.type().empty() && array.type() != type) {
    throw UsageError(
        fmt::format("array '{}' has records of type {}, not {}", array.name(), array.type(), type));
  }
}

void check_matches(const wire::Array& array, const ArrayInfo& wanted) {
  if (array.record_bytes() != wanted.record_bytes || array.size() != wanted.size) {
    throw UsageError(fmt::format("array '{}' has {} records of {} bytes, not {} of {}",
                                 array.name(), array.size(), array.record_bytes(), wanted.size,
                                 wanted.record_bytes));
  }
  check_type(array, wanted.type);
}

wire::Edit creation_of(const ArrayInfo& info, ArrayId id, uint32_t block_bytes) {
  if (info.name.empty() || info.name.size() > kMaxNameBytes) {
    throw UsageError(fmt::format("an array's name must have 1 to {} bytes", kMaxNameBytes));
  }
  if (info.record_bytes == 0 || info.record_bytes > block_bytes) {
    throw UsageError(fmt::format("array '{}': a record must have 1 to {} bytes (a block), not {}",
                                 info.name, block_bytes, info.record_bytes));
  }
  wire::Edit edit;
  edit.set_kind(wire::Edit::CREATE);
  wire::Array& array = *edit.mutable_array();
  array.set_id(raw(id));
  array.set_name(info.name);
  array.set_size(info.size);
  array.set_record_bytes(info.record_bytes);
  array.set_type(info.type);
  return edit;
}

}  // namespace

Job Job::join(std::function<bool()> interrupted) {
  if (detail::has_client()) throw UsageError("this process has joined a job already");
  detail::catch_terminate();
  report_joining();
  std::optional<Settings> settings = settings_from_launcher();
  if (!settings) {
    settings = standalone_settings();
    write_log_line(
        LogLevel::warning,
        fmt::format("started without `epocharray run`, so this is a job of one worker. It "
                    "keeps one copy of its data, in {}",
                    settings->data_folder));
  }
  return Job(std::make_unique<detail::Client>(std::move(*settings), std::move(interrupted)));
}

Job::Job(std::unique_ptr<detail::Client> client)
    : Accumulating(client.get()),
      owned_(std::move(client)),
      exceptions_at_join_(std::uncaught_exceptions()) {
  detail::set_client(client_);
}

Job::Job(Job&&) noexcept = default;

Job::~Job() {
  if (!owned_) return;
  try {
    if (std::uncaught_exceptions() == exceptions_at_join_) {
      client_->leave();
    } else if (!client_->rules().has_left()) {
      client_->fail_job(kUnreadException);
    }
  } catch (const std::exception& error) {
    // A destructor can't throw, and the exit code must not claim success.
    detail::exit_with_failure(error.what());
  }
  detail::set_client(nullptr);
}

void Job::leave() { client_->leave(); }

void Job::fail(const std::string& cause) {
  report_failure(cause);
  client_->fail_job(cause);
}

void Job::make_interactive() {
  if (settings_from_launcher()) throw UsageError("a job that has a launcher can't be interactive");
  client_->rules().make_interactive();
}

RawArray Job::array(const ArrayInfo& info) {
  const Catalogue& catalogue = client_->catalogue();
  if (catalogue.find(info.name) == nullptr) {
    client_->edit(creation_of(info, catalogue.unused_id(), client_->block_bytes()));
  } else {
    check_matches(*catalogue.find(info.name), info);
  }
  return open(info.name);
}

RawArray Job::create_with_next_phase(const ArrayInfo& info) {
  if (exists(info.name)) throw UsageError(fmt::format("array '{}' exists already", info.name));
  client_->defer(creation_of(info, client_->catalogue().unused_id(), client_->block_bytes()));
  return open(info.name);
}

RawArray Job::open(std::string_view name, std::string_view type) {
  const wire::Array* array = client_->catalogue().find(name);
  if (array == nullptr) throw UsageError(fmt::format("the store has no array '{}'", name));
  check_type(*array, type);
  return client_->handles().handle(*array);
}

bool Job::exists(std::string_view name) const { return client_->catalogue().find(name) != nullptr; }

std::vector<ArrayInfo> Job::arrays() const {
  std::vector<ArrayInfo> infos;
  for (const auto& [id, array] : client_->catalogue().arrays()) {
    infos.push_back(info_of(array));
  }
  return infos;
}

std::optional<std::string> Job::attribute(std::string_view name) const {
  return client_->catalogue().attribute(name);
}

std::vector<std::string> Job::attribute_names() const {
  std::vector<std::string> names;
  for (const auto& [name, value] : client_->catalogue().attributes()) names.push_back(name);
  return names;
}

Results Job::phase(std::string_view name, const std::function<void(Phase&)>& body) {
  return client_->phase(name, body);
}

void Job::loop(std::string_view name, const PhaseLoop& loop) { client_->loop(name, loop); }

void Job::set_progress(std::string_view words, double done, double total) {
  client_->runtime().record([&](Recorder& recorder) { recorder.set_progress(words, done, total); });
}

Results Job::sync() { return client_->sync(); }
void Job::recover() { client_->recover(); }

int Job::rank() const { return client_->tell_rank(); }
int Job::size() const { return client_->rank_info().size; }
int Job::machine() const { return client_->rank_info().machine; }
int Job::machines() const { return client_->rank_info().machines; }

int Job::machine_of(int rank) const {
  if (rank < 0 || rank >= size()) {
    throw UsageError(fmt::format("a job of {} workers has no rank {}", size(), rank));
  }
  const std::vector<int>& starts = client_->rank_info().machine_starts;
  return static_cast<int>(std::ranges::upper_bound(starts, rank) - starts.begin()) - 1;
}

Range Job::ranks_on(int machine) const {
  if (machine < 0 || machine >= machines()) {
    throw UsageError(fmt::format("a job on {} machines has no machine {}", machines(), machine));
  }
  const std::vector<int>& starts = client_->rank_info().machine_starts;
  return {static_cast<uint64_t>(starts[machine]), static_cast<uint64_t>(starts[machine + 1])};
}

uint64_t Job::epoch() const { return raw(client_->rank_info().stamp.epoch); }
uint64_t Job::generation() const { return raw(client_->rank_info().stamp.generation); }

int Job::threads() const { return client_->runtime().settings().threads; }
uint64_t Job::block_bytes() const { return client_->block_bytes(); }
uint64_t Job::cache_bytes() const { return client_->runtime().settings().cache_bytes; }
uint64_t Job::pinnable_bytes() const { return client_->pinnable_bytes(); }

std::map<std::string, uint64_t> Job::counters() const {
  return client_->runtime().record([](Recorder& recorder) { return recorder.counters(); });
}

}  // namespace epocharray
