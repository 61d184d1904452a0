// The Fourier transform of a stored array of one, two or three dimensions, along all of them.
#pragma once

#include "epocharray/job.hpp"

namespace epocharray::trees::fft {

/// The four choices give what NumPy's fftn, ifftn, rfftn and irfftn give, in float64.
struct FftTask {
  std::string input;   ///< An array of real or complex numbers.
  std::string output;  ///< It replaces any array of this name, once it is whole.
  bool is_inverse = false;
  /// The values in space are real, and the last axis has only the first half of the waves.
  bool is_real = false;
  /// Of that axis in space, for an inverse. By default it is even.
  std::optional<std::uint64_t> length = std::nullopt;
  std::string type{};  ///< As in ArrayInfo, if the input is to be seen as another.
};

/// Collective. Throws UsageError for any other array.
void run_fft(Job& job, const FftTask& task);

}  // namespace epocharray::trees::fft
