#include "launcher/announce.h"

#include <fmt/format.h>
#include <unistd.h>

#include "monitoring/display/console.h"

namespace epocharray {

void announce(std::string_view message) {
  monitoring::print_line(STDERR_FILENO, fmt::format("epocharray: {}", message));
}

}  // namespace epocharray
