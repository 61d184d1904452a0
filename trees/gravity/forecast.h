// How much of a run is done, in units that each take about the same time. It needs no job.
#pragma once

#include "trees/gravity/leapfrog.h"
#include "trees/space.h"

namespace epocharray::trees::gravity {

/// *Work* is the number of forces on an average body. With global steps it is the number of steps.
class Forecast {
 public:
  Forecast(const Space& space, std::uint64_t bodies);

  /// Call it as the run goes on. `work` is that of individual steps, or 0 if the steps are global.
  void note(const Leapfrog& leapfrog, double work);
  double work_done() const { return done_; }
  /// In an expanding universe it allows for the haloes that are yet to form.
  double work_left(const Leapfrog& leapfrog, const Goal& goal) const;

 private:
  double work_of_haloes(const Leapfrog& leapfrog, double end) const;

  double spacing_;  // The mean distance of the bodies in a box.
  bool is_individual_ = false;
  double done_ = 0;
  std::optional<double> time_;
  double recent_work_ = 0, recent_length_ = 0;
};

}  // namespace epocharray::trees::gravity
