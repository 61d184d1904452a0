#include "trees/fft/transform.h"

namespace epocharray::trees::fft {

Transform::Transform(const Grid& grid, std::string name, Domain from, int fields)
    : grid_(grid),
      name_(std::move(name)),
      from_(from),
      to_(from == Domain::space ? Domain::waves : Domain::space),
      direction_(from == Domain::space ? Direction::forward : Direction::inverse),
      fields_(fields),
      has_middle_pass_(grid.tiling(Domain::space).parts(1) > 1),
      stored_(grid, name_ + ".first", from, has_middle_pass_ ? Domain::between : to_, fields) {}

void Transform::put(std::uint64_t item, const Tile& tile) const {
  transform(from_, tile);
  stored_.put(item, tile);
}

void Transform::finish() {
  if (!has_middle_pass_) return;
  const Exchange next(grid_, name_ + ".second", Domain::between, to_, fields_);
  grid_.for_each_tile("transform " + name_, Domain::between, [&](Phase&, std::uint64_t item) {
    const Tile tile = stored_.get(item);
    transform(Domain::between, tile);
    next.put(item, tile);
  });
  std::exchange(stored_, next).drop();
}

Tile Transform::get(std::uint64_t item) const {
  const Tile tile = stored_.get(item);
  transform(to_, tile);
  return tile;
}

/// Does that domain's share of the axes.
void Transform::transform(Domain domain, const Tile& tile) const {
  const std::span values(tile.values, fields_ * tile.cells());
  const Index3 strides{tile.size[1] * tile.size[2], tile.size[2], 1};
  const auto along = [&](int axis) {
    transform_lines(values, tile.size[axis], strides[axis], direction_);
  };
  if (domain != Domain::space) return along(domain == Domain::waves ? 0 : 1);
  if (!has_middle_pass_ && direction_ == Direction::inverse) along(1);
  if (grid_.shape().is_real) {
    transform_real_lines(values, grid_.shape().lengths[2], direction_);
  } else {
    along(2);
  }
  if (!has_middle_pass_ && direction_ == Direction::forward) along(1);
}

}  // namespace epocharray::trees::fft
