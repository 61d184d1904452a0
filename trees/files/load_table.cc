// The load_points of point_decoder.h.
#include <fmt/format.h>

#include "trees/files/good_rows.h"

namespace epocharray::trees {
namespace {

LoadedPoints load_all(Job& job, const std::string& name, const PointDecoder& decoder) try {
  return load_points(job, name, decoder.table().rows,
                     std::bind_front(&PointDecoder::read, &decoder), decoder.origin(),
                     decoder.space());
} catch (const UnusableRow& error) {
  const Results results = job.phase("look at a bad row", [&](Phase& phase) {
    phase.for_each(1, [&](std::uint64_t) {
      const std::string fault = decoder.fault_of(error.row());
      phase.gather_bytes("fault", 0, std::as_bytes(std::span(fault)));
    });
    decoder.table().check_unchanged();
  });
  throw UnusableRow(
      fmt::format("{}: row {} {}. To leave out such rows, give --skip-bad", decoder.table().origin,
                  error.row(), results.gathered_bytes("fault")),
      error.row());
}

LoadedPoints load_good(Job& job, const std::string& name, const PointDecoder& decoder,
                       const GoodRows& good) {
  const PointOrigin all = decoder.origin();
  PointOrigin origin = all;
  origin.skipped_rows = decoder.table().rows - good.count();
  origin.pick = [&](std::span<const std::uint64_t> picked, std::span<Point> points) {
    std::vector<std::uint64_t> rows(picked.size());
    for (std::size_t i = 0; i < rows.size(); ++i) good.find(picked[i], {&rows[i], 1});
    all.pick(rows, points);
  };
  return load_points(job, name, good.count(), std::bind_front(&GoodRows::read, &good), origin,
                     decoder.space());
}

}  // namespace

LoadedPoints load_points(Job& job, const std::string& name, const PointDecoder& decoder) {
  if (!decoder.on_skipped()) return load_all(job, name, decoder);
  const GoodRows good(job, name + ".good_rows", decoder);
  const std::uint64_t skipped = decoder.table().rows - good.count();
  decoder.on_skipped()(skipped);
  LoadedPoints loaded =
      skipped == 0 ? load_all(job, name, decoder) : load_good(job, name, decoder, good);
  good.drop();
  return loaded;
}

}  // namespace epocharray::trees
