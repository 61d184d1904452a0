#include "trees/files/body_output.h"

#include <cstring>

#include "dataflow/formats/file_writer.h"
#include "dataflow/formats/hdf5.h"
#include "dataflow/formats/snapshot_output.h"
#include "trees/files/body_rows.h"
#include "trees/files/input.h"

namespace epocharray::trees {
namespace {

/// In a snapshot, it is enough if one kind of particle has the column.
void check_kept_columns_exist(const PointDecoder& input, const Extras& extras) {
  for (const std::string& name : extras.keep) {
    const auto has_it = [&](const auto& table) {
      return find_column(table->columns, name).has_value();
    };
    if (name != "none" && std::ranges::none_of(input.table().kind_tables, has_it))
      column_named(input.table(), name);
  }
}

}  // namespace

BodyOutput::BodyOutput(Job& job, const Destination& destination, const PointDecoder& input,
                       const TableHeader& header, Extras extras)
    : job_(job), destination_(destination), input_(input), extras_(std::move(extras)) {
  check_kept_columns_exist(input, extras_);
  if (!header.kinds.empty() && !destination.is_array &&
      format_of(destination.name).create == create_hdf5) {
    create_snapshot_file(header);
    return;
  }
  parts_.emplace_back(input, header, extras_);
  table_.emplace(job, destination, input.table().rows, parts_[0].columns(), header);
}

BodyOutput::~BodyOutput() = default;

void BodyOutput::create_snapshot_file(TableHeader header) {
  const PointDecoder::Units& units = input_.units();
  SnapshotShape shape{std::move(header), {},        &input_.table(), units.length,
                      units.velocity,    units.mass};
  for (std::size_t kind = 0; kind < shape.header.kinds.size(); ++kind) {
    const BodyRows& part = parts_.emplace_back(input_, shape.header, extras_, kind);
    shape.columns.push_back(part.columns());
    shape.header.kinds[kind].common_mass = part.common_mass();
  }
  if (extras_.forces) shape.joined = {{"Acceleration", "acceleration"}, {"Potential", "potential"}};
  const auto create = [&](const std::string& path) {
    EmptyFile file;
    const std::vector<Placement> places = create_snapshot(path, shape);
    for (const BodyRows& part : parts_) {
      file.add_table(std::span(places).subspan(file.places.size(), part.columns().size()),
                     part.rows().end - part.rows().begin);
    }
    return file;
  };
  snapshot_.emplace(job_, destination_.name, create, destination_.need, destination_.before_naming);
}

void BodyOutput::abandon() const { table_ ? table_->abandon() : snapshot_->remove(); }

std::size_t BodyOutput::body_offset() const {
  return extras_.remainders ? 0 : offsetof(Body, position);
}

std::size_t BodyOutput::body_bytes() const {
  return (extras_.forces ? sizeof(Body) : offsetof(Body, acceleration)) - body_offset();
}

PassResults BodyOutput::collect(const Tree& tree, const Complete& complete) {
  const std::size_t bytes = body_bytes();
  by_row_.emplace(job_, "_bodies.by_row", tree, bytes);
  collected_ = sweep(job_, "collect the bodies", tree, [&](const Batch& batch) {
    std::vector<Body> bodies;
    for (const Point& point : batch.points)
      bodies.push_back(
          {.position = point.position, .velocity = point.velocity, .mass = point.mass});
    if (complete) complete(batch, bodies);
    const std::span packed = std::as_writable_bytes(std::span(bodies)).first(bodies.size() * bytes);
    for (std::size_t i = 0; i < bodies.size(); ++i)
      std::memmove(&packed[i * bytes], reinterpret_cast<std::byte*>(&bodies[i]) + body_offset(),
                   bytes);
    by_row_->add(batch, packed);
  });
  return collected_;
}

void BodyOutput::write() {
  by_row_->finish(collected_);
  table_ ? write_table(*by_row_) : write_snapshot(*by_row_);
  by_row_->drop();
}

void BodyOutput::read_bucket(const RowShuffle& by_row, std::uint64_t bucket,
                             const Take& take) const {
  const std::vector<std::byte> missing = missing_row({{"", "<f4", {sizeof(Body) / sizeof(float)}}});
  const auto decode = [offset = body_offset(), bytes = body_bytes()](const std::byte* record,
                                                                     std::byte* body) {
    std::memcpy(body + offset, record + sizeof(Point::id), bytes);
  };
  by_row.read(bucket, missing, decode, [&](std::uint64_t first_row, std::span<std::byte> bodies) {
    take(first_row, {reinterpret_cast<const Body*>(bodies.data()), bodies.size() / sizeof(Body)});
  });
  if (std::ranges::any_of(parts_, &BodyRows::copies_columns)) input_.table().check_unchanged();
}

void BodyOutput::write_table(const RowShuffle& by_row) const {
  table_->write(by_row.schedule(), [&](Phase&, std::uint64_t bucket, const RowShuffle::Sink& sink) {
    read_bucket(by_row, bucket, [&](std::uint64_t first_row, std::span<const Body> bodies) {
      parts_[0].make(first_row, bodies, sink);
    });
  });
}

void BodyOutput::write_snapshot(const RowShuffle& by_row) const {
  const bool is_direct = input_.table().rows * body_bytes() >= kLargeFileBytes;
  const auto take = [&](FileChecksum& written, std::uint64_t first_row,
                        std::span<const Body> bodies) {
    std::size_t first_place = 0;
    for (const BodyRows& part : parts_) {
      const std::uint64_t begin = std::max(first_row, part.rows().begin);
      const std::uint64_t end = std::min(first_row + bodies.size(), part.rows().end);
      if (begin < end) {
        FileWriter writer(*snapshot_, written, part.columns(), is_direct, first_place);
        part.make(begin, bodies.subspan(begin - first_row, end - begin),
                  std::bind_front(&FileWriter::write, &writer));
        writer.close();
      }
      first_place += part.columns().size();
    }
  };
  snapshot_->fill("write the snapshot", by_row.schedule(),
                  [&](Phase&, std::uint64_t bucket, FileChecksum& written) {
                    read_bucket(by_row, bucket, std::bind_front(take, std::ref(written)));
                  });
  snapshot_->publish();
}

}  // namespace epocharray::trees
