# What is known about a job.
ea_library(status
  SOURCES status/checkout_times.cc status/history.cc status/host_usage.cc status/status.cc
          status/older_status.cc status/ticker.cc
  DEPENDS ea_base nlohmann_json::nlohmann_json)

# How a worker finds that out.
ea_library(recorder SOURCES recorder/accounts.cc recorder/recorder.cc recorder/slowness.cc DEPENDS ea_status ea_worker)

# The ways to show it. Workers don't link this part.
ea_library(display
  SOURCES display/console.cc display/html_report.cc display/metrics.cc display/monitor.cc
          display/progress.cc display/status_text.cc display/units.cc
  DEPENDS ea_https ea_status)
