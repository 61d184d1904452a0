// Job and Client: looking at the catalogue, and editing it.
#include <fmt/format.h>

#include "api/client.h"
#include "api/stopped_run.h"
#include "base/log.h"

namespace epocharray {
namespace {

using detail::Client;

constexpr size_t kMaxNameBytes = 1024;

void check_matches(const wire::Array& array, const ArrayInfo& wanted) {
  if (array.record_bytes() != wanted.record_bytes || array.size() != wanted.size) {
    throw UsageError(fmt::format("array '{}' has {} records of {} bytes, not {} of {}",
                                 array.name(), array.size(), array.record_bytes(), wanted.size,
                                 wanted.record_bytes));
  }
  check_type(array, wanted.type);
}

wire::Edit creation_of(const ArrayInfo& info, const Catalogue& catalogue, uint32_t block_bytes) {
  if (info.name.empty() || info.name.size() > kMaxNameBytes) {
    throw UsageError(fmt::format("an array's name must have 1 to {} bytes", kMaxNameBytes));
  }
  if (info.record_bytes == 0 || info.record_bytes > block_bytes) {
    throw UsageError(fmt::format("array '{}': a record must have 1 to {} bytes (a block), not {}",
                                 info.name, block_bytes, info.record_bytes));
  }
  wire::Edit edit;
  edit.set_kind(wire::Edit::CREATE);
  *edit.mutable_array() = encode(info, catalogue.unused_id());
  return edit;
}

}  // namespace

// ---- Looking

template <class Question>
auto detail::Client::look(const Question& question) {
  runtime_.save_gate().before_looking_at_job();
  return runtime_.enter([&](Worker&) { return question(replay_.catalogue()); });
}

template <class Question>
auto detail::Client::look_up(Topic topic, const Question& question) {
  runtime_.save_gate().before_looking_at_job();
  return runtime_.enter([&](Worker& worker) {
    if (rules_.is_in_setup() && setup_.is_saved()) {
      // Only the program's steps set attributes, so only their changes make an answer out of date.
      const Catalogue& shown = topic == Topic::arrays ? replay_.catalogue() : setup_.outcome();
      if (question(shown) != question(phases_of(worker).catalogue())) {
        setup_.catch_up(phases_of(worker), epoch());
        if (topic == Topic::attributes) setup_.note_progress_seen();
      }
    }
    return question(replay_.catalogue());
  });
}

/// What a guest has left goes with the next commit, so only an operator is shown it.
static bool is_shown_scratch(Client& client) {
  return client.runtime().settings().start == Start::visit;
}

static const wire::Array* find_shown(Client& client, const Catalogue& catalogue,
                                     std::string_view name) {
  const wire::Array* found = catalogue.find(name);
  if (found != nullptr || !is_shown_scratch(client)) return found;
  for (const auto& [id, array] : catalogue.arrays()) {
    if (array.name() == name) return &array;
  }
  return nullptr;
}

bool Job::exists(std::string_view name) const {
  ArrayId next_id{};
  const bool is_there = client_->look_up(Client::Topic::arrays, [&](const Catalogue& catalogue) {
    next_id = catalogue.unused_id();
    return find_shown(*client_, catalogue, name) != nullptr;
  });
  if (is_there) return true;
  client_->runtime().enter([&](Worker& worker) {
    // Otherwise a replay has yet to come to some creation, which may be this array's.
    if (next_id >= worker.metadata().catalogue().unused_id())
      detail::check_was_not_dropped(worker, name);
  });
  return false;
}

std::vector<ArrayInfo> Job::arrays() const {
  return client_->look_up(Client::Topic::arrays, [&](const Catalogue& catalogue) {
    std::vector<ArrayInfo> infos;
    for (const auto& [id, array] : catalogue.arrays()) {
      if (is_shown_scratch(*client_) || !array.is_scratch()) infos.push_back(info_of(array));
    }
    return infos;
  });
}

std::optional<std::string> Job::attribute(std::string_view name) const {
  return client_->look_up(Client::Topic::attributes,
                          [&](const Catalogue& catalogue) { return catalogue.attribute(name); });
}

std::vector<std::string> Job::attribute_names() const {
  return client_->look_up(Client::Topic::attributes, [](const Catalogue& catalogue) {
    std::vector<std::string> names;
    for (const auto& [name, value] : catalogue.attributes()) names.push_back(name);
    return names;
  });
}

RawArray Job::open(std::string_view name, std::string_view type) {
  const auto open_if_there = [&](const Catalogue& catalogue) -> std::optional<RawArray> {
    const wire::Array* array = find_shown(*client_, catalogue, name);
    if (array == nullptr) return std::nullopt;
    check_type(*array, type);
    return client_->handles().handle(*array, catalogue);
  };
  std::optional<RawArray> array = client_->look(open_if_there);
  if (!array && exists(name)) array = client_->look(open_if_there);  // `exists` may catch up.
  if (!array) throw UsageError(fmt::format("the store has no array '{}'", name));
  return *array;
}

// ---- Editing

RawArray Job::array(const ArrayInfo& info) { return client_->open_or_create(info); }

RawArray Job::create_with_next_phase(const ArrayInfo& info) {
  const wire::Edit creation = client_->look([&](const Catalogue& catalogue) {
    if (catalogue.find(info.name) != nullptr) {
      throw UsageError(fmt::format("array '{}' exists already", info.name));
    }
    return creation_of(info, catalogue, client_->block_bytes());
  });
  client_->defer(creation);
  return client_->handle(creation.array());
}

RawArray detail::Client::open_or_create(const ArrayInfo& info) {
  std::optional<wire::Edit> creation;
  const wire::Array array = look([&](const Catalogue& catalogue) {
    const std::optional<wire::Array> saved =
        rules_.is_in_setup() ? setup_.pass_over_creation(encode(info, {})) : std::nullopt;
    const wire::Array* found = catalogue.find(info.name);
    // An array that has replaced the saved one will do for it only if it has the same size.
    if (saved && (!found || found->id() == saved->id() || found->size() != saved->size())) {
      return *saved;
    }
    if (found == nullptr)
      return creation.emplace(creation_of(info, catalogue, block_bytes_)).array();
    check_matches(*found, info);
    return *found;
  });
  if (!creation) return handle(array);
  runtime_.enter([&](Worker& worker) {
    if (replay_.is_past_saved_phases(phases_of(worker))) check_was_not_dropped(worker, info.name);
  });
  edit(*creation);
  return handle(array);
}

RawArray detail::Client::handle(const wire::Array& array) {
  return look([&](const Catalogue& catalogue) {
    const wire::Array* now = catalogue.find(ArrayId{array.id()});
    RawArray handle = handles_.handle(now != nullptr ? *now : array, catalogue);
    if (now == nullptr) handles_.update(catalogue);
    return handle;
  });
}

void detail::Client::edit(const wire::Edit& wanted, AttemptId handle) {
  const wire::Edit edit = sparing_stopped_run(wanted);
  if (rules_.has_left()) throw UsageError(fmt::format("'{}' came after leave", name_of(edit)));
  if (handle != AttemptId{}) runtime_.attempts().check(handle);
  rules_.note_try_to_change();
  if (rules_.is_in_phase()) return edit_now(edit, handle);
  if (rules_.style() == Style::phases) return edit_in_small_phase(name_of(edit), {edit});
  if (!rules_.is_in_setup()) {
    runtime_.enter([&](Worker&) { setup_.check_is_not_repeated(edit); });
    make_setup();
    edit_now(edit, handle);
  } else if (!add_to_setup(edit)) {
    return;
  }
  has_unsaved_edits_ = true;
  if (edit.kind() != wire::Edit::CREATE) unsaved_drop_ = name_of(edit);
}

void detail::Client::defer(const wire::Edit& creation) {
  if (!rules_.is_between_phases() || rules_.has_left()) return edit(creation);
  runtime_.enter([&](Worker&) { replay_.defer(creation); });
}

void detail::Client::edit_now(const wire::Edit& edit, AttemptId handle) {
  edit.kind() == wire::Edit::HIDE ? check_may_commit()
                                  : check_may_change(ArrayId{edit.array().id()});
  const auto make = [&](Attempt& attempt) -> Task<> {
    attempt.edit(edit);
    co_return replay_.edit(edit);
  };
  runtime_.change<void>(runtime_.attempts().of_change(handle, edit.array().name()), make,
                        monitoring::Use::others);
}

void detail::Client::edit_in_small_phase(std::string_view name,
                                         const std::vector<wire::Edit>& edits) {
  const Body body = [&] {
    for (const wire::Edit& edit : edits) edit_now(edit);
    return wire::Outcome();
  };
  check_same_edit(edits.back(), run_phase(name, body).step());
}

// ---- The setup

/// Returns false if the run has saved the edit already.
bool detail::Client::add_to_setup(const wire::Edit& edit) {
  check_array_size(edit.array(), block_bytes_);
  return runtime_.enter([&](Worker& worker) {
    const Metadata& metadata = phases_of(worker);
    if (setup_.pass_over(edit, metadata, epoch())) return false;
    if (replay_.deferred().empty() && !rules_.has_accessed_early()) {
      if (const auto saved = replay_.skip_if_saved(name_of(edit), metadata)) {
        check_same_edit(edit, saved->step());
        return false;
      }
    }
    replay_.defer(edit);
    is_setup_made_ = false;
    return true;
  });
}

/// Makes those edits of the setup that the running attempt lacks. They are always its first.
void detail::Client::make_setup() {
  if (is_setup_made_ || rules_.style() == Style::phases || rules_.is_interactive()) return;
  runtime_.in_attempt<void>(monitoring::Use::others, [&](Attempt& attempt) -> Task<> {
    const std::vector<wire::Edit>& setup = replay_.deferred();
    while (attempt.edits().size() < setup.size()) attempt.edit(setup[attempt.edits().size()]);
    is_setup_made_ = true;
    co_return;
  });
}

void detail::Client::begin_access() {
  if (kept_reads_.is_serving()) return;
  rules_.begin_access();
  if (!has_caught_up_ && rules_.is_in_setup()) {
    runtime_.enter([&](Worker& worker) {
      setup_.catch_up(phases_of(worker), epoch());
      setup_.note_progress_seen();
    });
    has_caught_up_ = true;
  }
  make_setup();
}

void detail::Client::before_telling_size(ArrayId id) {
  if (has_caught_up_ || !rules_.is_in_setup() || is_forked()) return;
  runtime_.enter(
      [&](Worker& worker) { setup_.before_telling_size(id, phases_of(worker), epoch()); });
}

void detail::Client::begin_change() {
  if (kept_reads_.is_serving()) kept_reads_.miss();
  rules_.note_try_to_change();
  if (rules_.has_changes()) return;
  if (rules_.is_in_setup()) {
    runtime_.enter([&](Worker& worker) { setup_.end(phases_of(worker), epoch()); });
  }
  rules_.note_change();
}

/// A program that only edits the catalogue has no sync or phase to commit that, so its end does.
/// But a commit holds all of an epoch or none, so nothing is saved if any worker has written.
void detail::Client::save_edits_at_end() {
  if (rules_.style() == Style::phases || !has_unsaved_edits_) return;
  const bool has_own_loop = rules_.style() == Style::own_loop;
  if ((needs_sync_for_drops_ || has_own_loop) && !unsaved_drop_.empty()) {
    return write_log_line(LogLevel::warning,
                          fmt::format("'{}' was not saved: no sync followed it", unsaved_drop_));
  }
  if (has_own_loop) return;
  wire::Changes mine;
  mine.mutable_outcome()->mutable_step()->set_name("the end of the program");
  mine.mutable_poll()->set_has_work(rules_.has_changes());
  for (const Epoch first = epoch(); epoch() == first;) {
    try {
      const wire::Changes all = runtime_.in_attempt<wire::Changes>(
          monitoring::Use::sync, [&](Attempt& attempt) { return attempt.barrier(mine); });
      if (all.poll().has_work()) return;
      fail_if_end_had_other_ranks();   // The commit would make the ledger forget them.
      commit_own_epoch(Reads::go_on);  // A program may leave with read checkouts held.
    } catch (const Error& error) {
      if (!Cause{error.kind()}.worth_retrying()) throw;
      roll_back_or_retire();
    }
  }
}

}  // namespace epocharray
