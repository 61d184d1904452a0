#include "trees/fof/fof.h"

#include <fmt/format.h>

#include "trees/fof/fragments.h"

namespace epocharray::trees::fof {
namespace {

constexpr char kLargest[] = "fof.largest";
/// Whole pages of each column, for a sink that writes a file.
constexpr std::uint64_t kGroupsPerSink = 1 << 15;
/// The shuffle of the numbers gets a quarter of the memory. The sorted entries take the rest.
constexpr std::uint64_t kMemoryOverRun = 4;
constexpr std::uint64_t kFewBuckets = 64;

/// A group's number, on its way back to the item that has the group's lowest fragment.
struct Number {
  std::uint64_t fragment, number;
};

Shuffle shuffle_for_numbers(Job& job, const std::string& name, Layout layout,
                            const SortedRecords<Entry>& entries) {
  layout.thread_bytes /= kMemoryOverRun;
  const auto route = [layout](std::span<const std::byte> records, std::span<std::uint32_t> to) {
    const auto* number = reinterpret_cast<const Number*>(records.data());
    for (std::uint32_t& item : to) item = number++->fragment / layout.item_points;
  };
  return {job,
          layout,
          {name, sizeof(Number), entries.buckets(), entries.largest_bucket(),
           std::max<std::uint64_t>(1, layout.items()), route,
           /*is_light=*/entries.buckets() <= kFewBuckets}};
}

}  // namespace

struct Groups::State {
  State(Job& job, const std::string& name, const Tree& tree, const Settings& settings)
      : job(job),
        name(name),
        layout(tree.layout),
        entries(job, name + ".entries", layout, estimate_splitters(job, name, tree, settings),
                2 * layout.items(), layout.item_points),
        fragments(job, name, tree, settings, entries),
        returns(shuffle_for_numbers(job, name + ".returns", layout, entries)) {}

  /// Writes the numbers that have come back to an item, part by part.
  void store_numbers(std::uint64_t item, const ThreadScratch& scratch) const {
    const Range points = layout.item(item);
    const auto of_fragments = scratch.get<std::uint64_t>(points.size());
    const auto arrived = scratch.get<Number>(returns.size_of(item), of_fragments.size_bytes());
    returns.read(item, std::as_writable_bytes(arrived));
    std::ranges::fill(of_fragments, 0);
    for (const Number& one : arrived) of_fragments[one.fragment - points.begin] = one.number + 1;
    for (std::uint64_t first = 0; first < points.size(); first += fragments.part_points()) {
      auto used =
          of_fragments.subspan(first, std::min(fragments.part_points(), points.size() - first));
      while (!used.empty() && used.back() == 0) used = used.first(used.size() - 1);
      numbers.put(points.begin + first, used);
    }
  }

  Job& job;
  const std::string name;
  const Layout layout;
  SortedRecords<Entry> entries;
  const Fragments fragments;
  Shuffle returns;
  Array<std::uint64_t> numbers;  // A group's number plus one, at its lowest fragment.
  std::uint64_t largest = 0;
};

Groups::Groups(Job& job, const std::string& name, const Tree& tree, const Settings& settings) {
  if (!(settings.link >= 0)) throw UsageError(fmt::format("a link can't be {}", settings.link));
  state_ = std::make_shared<State>(job, name, tree, settings);
}

std::uint64_t Groups::size() const { return state_->entries.size(); }
std::uint64_t Groups::largest() const { return state_->largest; }
Schedule Groups::schedule() const { return state_->entries.schedule(); }

void Groups::list(Phase& phase, std::uint64_t item, const Sink& sink) const {
  Shuffle::Writer writer(state_->returns, phase, item);
  std::vector<Group> groups;
  std::vector<Number> numbers;
  state_->entries.read(item, [&](std::uint64_t number, std::span<const Entry> entries) {
    if (number == 0) phase.max(kLargest, entries[0].group.members);
    for (const Entry& entry : entries) {
      groups.push_back(entry.group);
      numbers.push_back({entry.fragment, number++});
      if (number % kGroupsPerSink != 0 && &entry != &entries.back()) continue;
      sink(numbers[0].number, groups);
      writer.add(std::as_bytes(std::span(numbers)));
      groups.clear();
      numbers.clear();
    }
  });
  writer.close();
}

void Groups::finish(const PassResults& results) {
  State& state = *state_;
  state.largest = results.integer(kLargest, Reduce::max);
  state.entries.drop();
  state.returns.finish(state.job, results);
  state.numbers =
      fresh_array<std::uint64_t>(state.job, state.name + ".numbers", state.layout.points);
  const ThreadScratch scratch(state.job,
                              state.layout.item_points * (sizeof(std::uint64_t) + sizeof(Number)));
  run_pass(state.job,
           {.name = "store the numbers of " + state.name,
            .schedule = Schedule::even(state.layout.items(), state.layout.shards, 1),
            .ahead = [&](std::uint64_t item) { state.returns.prefetch(item); },
            .body = [&](Phase&, std::uint64_t item) { state.store_numbers(item, scratch); }});
  state.job.phase("drop " + state.name + ".returns", [&](Phase&) { state.returns.drop(); });
}

Array<Group> Groups::store_catalogue(const std::string& name) {
  const Array<Group> catalogue = fresh_array<Group>(state_->job, name, size());
  const Sink put = [&](std::uint64_t first, std::span<Group> some) { catalogue.put(first, some); };
  finish(run_pass(state_->job,
                  {.name = "list " + name,
                   .schedule = schedule(),
                   .body = [&](Phase& phase, std::uint64_t item) { list(phase, item, put); }}));
  return catalogue;
}

std::vector<std::int64_t> Groups::numbers_of(Range points) const {
  std::vector<std::int64_t> of_points(points.size());
  const std::uint64_t part_points = state_->fragments.part_points();
  for (auto next = of_points.begin(); !points.empty();) {
    const Fragments::Part part = state_->fragments.read(
        {points.begin, std::min(points.end, (points.begin / part_points + 1) * part_points)});
    points.begin += part.labels.size();

    std::vector<std::uint64_t> of_labels(part.roots.size()), roots = part.roots;
    state_->numbers.get(part.start, of_labels);
    std::erase(roots, Components::kAlone);
    std::vector<std::uint64_t> of_roots(roots.size());
    state_->numbers.gather(roots, of_roots);
    for (std::size_t label = 0, linked = 0; label < of_labels.size(); ++label) {
      if (part.roots[label] != Components::kAlone) of_labels[label] = of_roots[linked++];
    }
    for (const std::uint16_t label : part.labels) *next++ = std::int64_t(of_labels[label]) - 1;
  }
  return of_points;
}

PassResults Groups::visit_points(const std::string& name, const PointVisit& visit) const {
  const State& state = *state_;
  const auto prefetch = [&](std::uint64_t item) {
    state.fragments.prefetch(state.layout.item(item));
    state.numbers.prefetch(state.layout.item(item));
  };
  const auto body = [&](Phase& phase, std::uint64_t item) {
    std::vector<std::uint64_t> ids;
    for (Range left = state.layout.item(item); !left.empty(); left.begin += ids.size()) {
      ids.resize(std::min(left.size(), state.fragments.part_points()));
      state.fragments.ids().get(left.begin, ids);
      visit(phase, left.begin, ids, numbers_of({left.begin, left.begin + ids.size()}));
    }
  };
  const auto home = [&](std::uint64_t item) {
    return state.fragments.ids().home_of(state.layout.item(item).begin);
  };
  return run_pass(state.job,
                  {.name = name,
                   .schedule = Schedule::even(state.layout.items(), state.layout.shards, 1),
                   .home = home,
                   .ahead = prefetch,
                   .gather = prefetch,
                   .body = body});
}

void Groups::drop() const {
  state_->fragments.drop();
  state_->numbers.drop();
}

}  // namespace epocharray::trees::fof
