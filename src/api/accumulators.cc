#include "api/accumulators.h"

#include <fmt/format.h>

#include <deque>
#include <mutex>

#include "api/client.h"

namespace epocharray {

struct detail::AccumulatorState {
  /// One for each of the worker's compute threads, so that they don't wait for each other.
  struct alignas(64) Shard {
    Shard(const Combiner& combiner, const Strips& strips, size_t memory_bytes)
        : buffer(combiner, strips, memory_bytes) {}
    std::mutex mutex;
    UpdateBuffer buffer;
    bool is_open = true;
  };

  Client* client = nullptr;
  ArrayId array{};
  ArrayInfo info;
  AttemptId id{};
  uint64_t attempt = 0;  // The worker's, which also ends at a long loop's saves.
  std::deque<Shard> shards;

  /// The caller must hold the shard's mutex.
  void send(Shard& shard) const {
    const Updates updates = shard.buffer.take();
    client->runtime().in_attempt<void>(monitoring::Use::writes, [&](Attempt& current) -> Task<> {
      if (current.number() != attempt) throw_ended();
      return current.accumulations().send(array, updates);
    });
  }

  void set_open(bool is_open) {
    for (Shard& shard : shards) {
      const std::lock_guard lock(shard.mutex);
      shard.is_open = is_open;
    }
  }

  [[noreturn]] void throw_ended() const {
    throw UsageError(fmt::format(
        "this accumulator of array '{}' belongs to an epoch that has ended; call accumulate again",
        info.name));
  }
};

RawAccumulator detail::Accumulators::begin(Target target, Reduce how,
                                           std::string_view element_type) {
  const ArrayState& array = target.array;
  Client& client = *array.client;
  const Settings& settings = client.runtime().settings();
  const Combiner combiner(how, element_type.empty() ? array.info.type : element_type,
                          array.info.record_bytes);
  const auto earlier =
      std::ranges::find(open_, array.id, [](const Open& open) { return open.state->array; });
  const size_t buffer_bytes = Accumulations::buffer_bytes(settings);
  Scratch reservation = take_scratch(
      client, earlier == open_.end() ? 4 * Accumulations::cache_share_bytes(settings) : 0);

  uint64_t attempt_number = 0;
  const auto accumulate = [&](Attempt& attempt) {
    attempt_number = attempt.number();
    return attempt.accumulate(array.id, combiner);
  };
  client.runtime().change<void>(target.attempt, accumulate, monitoring::Use::sync);
  if (earlier != open_.end()) return RawAccumulator(earlier->state);

  const std::shared_ptr<AccumulatorState> state(
      new AccumulatorState{&client, array.id, array.info, target.attempt, attempt_number});
  const Strips strips(array.records_per_block);
  for (int thread = 0; thread < settings.threads; ++thread) {
    state->shards.emplace_back(combiner, strips, buffer_bytes / settings.threads);
  }
  open_.push_back({state, std::move(reservation)});
  return RawAccumulator(state);
}

void detail::Accumulators::flush() {
  for (const Open& open : open_) {
    for (AccumulatorState::Shard& shard : open.state->shards) {
      const std::lock_guard lock(shard.mutex);
      shard.is_open = false;
      if (!shard.buffer.empty()) open.state->send(shard);
    }
  }
}

void detail::Accumulators::reopen() {
  for (const Open& open : open_) open.state->set_open(true);
}

void detail::Accumulators::clear() {
  for (const Open& open : std::exchange(open_, {})) open.state->set_open(false);
}

RawAccumulator Accumulating::accumulate(const RawArray& array, Reduce how,
                                        std::string_view element_type) const {
  detail::check_not_in_loop("accumulate");
  return client_->accumulators().begin(detail::for_writing(array.state_, array.attempt_), how,
                                       element_type);
}

void RawAccumulator::add(std::span<const uint64_t> indices,
                         std::span<const std::byte> values) const {
  if (!state_) throw UsageError("this accumulator is empty: it did not come from accumulate");
  detail::AccumulatorState& state = *state_;
  detail::check_indices(state.info, indices, values.size());
  state.client->runtime().attempts().check_not_aborted(state.id);
  state.client->runtime().save_gate().before_write();
  auto& shard = state.shards[Phase::thread_index() % state.shards.size()];
  const std::lock_guard lock(shard.mutex);
  if (!shard.is_open) state.throw_ended();
  if (!indices.empty()) state.client->rules().note_write();
  const std::byte* value = values.data();
  for (const uint64_t index : indices) {
    shard.buffer.add(index, value);
    value += state.info.record_bytes;
    if (shard.buffer.is_full()) state.send(shard);
  }
}

}  // namespace epocharray
