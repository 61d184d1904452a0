# What is known about a job. Workers link this part alone.
ea_library(status
  SOURCES checkout_times.cc history.cc host_usage.cc status.cc status_json.cc ticker.cc
  DEPENDS ea_base nlohmann_json::nlohmann_json)

# The ways to show it.
ea_library(observe
  SOURCES console.cc html_report.cc metrics.cc monitor.cc progress.cc status_text.cc units.cc
  DEPENDS ea_status ea_https)
