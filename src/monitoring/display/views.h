// A Status as text, for people and for Prometheus. Pure functions.
#pragma once

#include "monitoring/status/status.h"

namespace epocharray::monitoring {

/// Tells a report from any other file.
constexpr std::string_view kReportBeginning =
    "<!doctype html>\n<html lang=en><meta charset=utf-8>"
    "<meta name=viewport content=\"width=device-width\"><title>epocharray: ";

/// For a terminal: one line that fits `columns`, with the least important figures left out.
std::string progress_bar(const Status& status, size_t columns);
/// For a log: the same figures, all of them, in plain ASCII.
std::string progress_line(const Status& status);

/// What `epocharray status` prints.
std::string status_text(const Status& status);
/// Whom a sync is waiting for, and what they are doing. Empty if it waits for none of the workers
/// in `status`.
std::string laggards_text(const Status& status, const Summary& summary, size_t most_names);
/// Such as "the link to node7 (12 workers, 14 s)". Empty if no machine is awaited.
std::string awaited_text(const Summary& summary, size_t most_machines);

/// In Prometheus's text format.
std::string metrics_text(const Status& status);

/// A page that needs no other file, and has no script. `picture_png` may be empty.
std::string html_report(const Status& status, std::string_view picture_png);

}  // namespace epocharray::monitoring
