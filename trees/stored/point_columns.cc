#include "trees/stored/point_columns.h"

#include "dataflow/passes/arrays.h"

namespace epocharray::trees {

PointColumns::PointColumns(Job& job, const std::string& name, std::uint64_t points)
    : sources_(fresh_array<SourcePoint>(job, name, points)),
      states_(fresh_array<PointState>(job, name + ".states", points)) {}

PointColumns PointColumns::open(Job& job, const std::string& name) {
  PointColumns columns;
  columns.sources_ = job.open<SourcePoint>(name);
  columns.states_ = job.open<PointState>(name + ".states");
  return columns;
}

const Array<PointState>& PointColumns::states() const {
  if (*locked_) {
    throw UsageError("a step is changing the velocities and results in '" + name() +
                     "', so only ids, positions and masses can be read: let the rule take "
                     "SourcePoints, or read the rest in a sweep before the step");
  }
  return states_;
}

void PointColumns::get(std::uint64_t first, std::span<Point> into) const {
  const Array<PointState>& all_states = states();
  for (std::uint64_t at = first, end = first + into.size(); at < end;) {
    const Range part{at, std::min({end, sources_.block_of(at).end, all_states.block_of(at).end})};
    const Checkout<const SourcePoint> sources = sources_.read(part);
    const Checkout<const PointState> states = all_states.read(part);
    const auto join_ahead = [](const SourcePoint& source, const PointState& state) {
      prefetch_ahead(&source);
      prefetch_ahead(&state);
      return join(source, state);
    };
    std::transform(sources.begin(), sources.end(), states.begin(), &into[at - first], join_ahead);
    at = part.end;
  }
}

void PointColumns::prefetch(Range range, Intent intent) const {
  if (range.begin >= range.end) return;
  sources_.prefetch(range, intent);
  states().prefetch(range, intent);
}

void PointColumns::place(const Home& home) const {
  sources_.place({&home, 1});
  states().place({&home, 1});
}

void PointColumns::drop() const {
  sources_.drop();
  states_.drop();
}

PointColumns PointColumns::with_states(Array<PointState> states) const {
  PointColumns columns;
  columns.sources_ = sources_;
  columns.states_ = std::move(states);
  return columns;
}

PointColumns PointColumns::lock_states() const {
  PointColumns key = *this;
  key.locked_ = std::make_shared<bool>(std::exchange(*locked_, true));
  return key;
}

}  // namespace epocharray::trees
