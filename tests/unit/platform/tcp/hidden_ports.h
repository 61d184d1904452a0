#pragma once

namespace epocharray {

/// While it lives, all sockets of this process report port 0 for both of their ends. Two
/// connections on loopback then look like one, so a test without root can stand on a connection's
/// path.
struct HiddenPorts {
  HiddenPorts();
  HiddenPorts(const HiddenPorts&) = delete;
  HiddenPorts& operator=(const HiddenPorts&) = delete;
  ~HiddenPorts();
};

}  // namespace epocharray
