#include "trees/files/body_output.h"

#include <cstring>

namespace epocharray::trees {
namespace {

Columns columns_of(const PointDecoder::Units& units, bool with_forces) {
  Columns columns = point_columns();
  columns[*find_column(columns, "position")].unit = units.length;
  columns[*find_column(columns, "velocity")].unit = units.velocity;
  columns[*find_column(columns, "mass")].unit = units.mass;
  if (with_forces) {
    columns.push_back({"acceleration", "<f8", {3}});
    columns.push_back({"potential", "<f8"});
  }
  return columns;
}

}  // namespace

BodyOutput::BodyOutput(Job& job, const Destination& destination, const PointDecoder& input,
                       const TableHeader& header, bool with_forces)
    : job_(job),
      input_(input),
      with_forces_(with_forces),
      output_(job, destination, input.table().rows, columns_of(input.units(), with_forces),
              header) {}

std::size_t BodyOutput::body_bytes() const {
  return with_forces_ ? sizeof(Body) : offsetof(Body, acceleration);
}

PassResults BodyOutput::write(const Tree& tree, const Complete& complete) const {
  const std::size_t bytes = body_bytes();
  RowShuffle by_row(job_, "_bodies.by_row", tree, bytes);
  PassResults results = sweep(job_, "collect the bodies", tree, [&](const Batch& batch) {
    std::vector<Body> bodies;
    for (const Point& point : batch.points)
      bodies.push_back({point.position, point.velocity, point.mass});
    if (complete) complete(batch, bodies);
    const std::span packed = std::as_writable_bytes(std::span(bodies)).first(bodies.size() * bytes);
    for (std::size_t i = 0; i < bodies.size(); ++i)
      std::memmove(&packed[i * bytes], &bodies[i], bytes);
    by_row.add(batch, packed);
  });
  by_row.finish(results);
  write_rows(by_row);
  return results;
}

void BodyOutput::write_rows(RowShuffle& by_row) const {
  output_.write_rows(by_row, [&](const std::byte* record, std::byte* row) {
    std::memcpy(row, record, sizeof(Point::id) + body_bytes());
  });
}

}  // namespace epocharray::trees
