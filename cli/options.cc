#include "options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <cmath>

#include "epocharray/errors.hpp"
#include "launcher/link/job_options.h"

namespace epocharray::cli {
namespace {

constexpr double kLongestTimeSeconds = 1e6;

/// Text that is not a number passes this check. CLI11 refuses it later, when it converts it.
CLI::Validator refuse_numbers(bool (*is_wrong)(double), const char* rule) {
  const auto complaint = [is_wrong, rule](const std::string& text) {
    double number = 0;
    const bool refused = absl::SimpleAtod(text, &number) && is_wrong(number);
    return refused ? fmt::format("it must be {}, not {}", rule, text) : "";
  };
  return {complaint, ""};
}

}  // namespace

CLI::Validator above_zero() {
  return refuse_numbers([](double number) { return !(number > 0); }, "above zero");
}

CLI::Validator not_negative() {
  return refuse_numbers([](double number) { return !(number >= 0); }, "zero or more");
}

CLI::Validator is_name() {
  const auto complaint = [](const std::string& name) {
    const bool is_fit = name.size() <= 100 && std::ranges::all_of(name, absl::ascii_isgraph);
    return is_fit ? "" : "a name has up to 100 letters, digits and punctuation marks of ASCII";
  };
  return not_empty() & CLI::Validator(complaint, "");
}

CLI::Validator not_empty() {
  const auto complaint = [](const std::string& text) {
    // After `--dir=` or an unquoted `--dir $UNSET`, the parser takes the next word for the folder.
    const bool is_missing = text.empty() || text.starts_with("--");
    return is_missing ? "it is empty; is a variable of your script unset?" : "";
  };
  return {complaint, ""};
}

void add_size_option(CLI::App& app, const std::string& name, uint64_t& bytes,
                     const std::string& help) {
  const auto parse = [name, &bytes](const std::string& text) {
    try {
      bytes = parse_size(text);
    } catch (const UsageError& error) {
      throw UsageError(fmt::format("{}: {}", name, error.what()));
    }
  };
  app.add_option_function<std::string>(name, parse, help)
      ->type_name("SIZE")
      ->default_str(format_size(bytes));
}

void add_time_option(CLI::App& app, const std::string& name, std::chrono::milliseconds& time,
                     const std::string& help) {
  const auto parse = [name, &time](const std::string& text) {
    char* unit = nullptr;
    double seconds = std::strtod(text.c_str(), &unit);
    if (unit == std::string_view("ms")) {
      seconds /= 1000;
    } else if (unit == std::string_view("m")) {
      seconds *= 60;
    } else if (unit == std::string_view("h")) {
      seconds *= 3600;
    } else if (*unit != '\0' && unit != std::string_view("s")) {
      seconds = 0;
    }
    if (!(seconds >= 0.001 && seconds <= kLongestTimeSeconds)) {
      throw UsageError(
          fmt::format("{} takes a time such as 5, 2.5s, 500ms, 30m or 2h, not '{}'", name, text));
    }
    time = std::chrono::milliseconds(std::llround(seconds * 1000));
  };
  app.add_option_function<std::string>(name, parse, help)
      ->type_name("SECONDS")
      ->default_str(fmt::format("{}", double(time.count()) / 1000));
}

void add_names_option(CLI::App& app, const std::string& name, std::vector<std::string>& names,
                      const std::string& help) {
  app.add_option(name, names, help)->delimiter(',')->allow_extra_args(false)->type_name("A,B");
}

/// With "extra arguments", CLI11 would split a word in brackets into a list. Without them, it takes
/// only as many words as it expects at least, and `take_all` makes it content with fewer.
void add_words(CLI::App& app, const std::string& name, std::vector<std::string>& words,
               const std::string& help) {
  constexpr int kAny = CLI::detail::expected_max_vector_size;
  app.add_option(name, words, help)
      ->required()
      ->expected(kAny, kAny)
      ->allow_extra_args(false)
      ->take_all();
}

// This gains the last whole epoch of a damaged store (not measured). It is off since it gives up a
// later commit. Use it if no sound copy of that one can be brought back
// (journal/bugs/lone-damaged-disk-passes-for-an-old-commit.md).
CLI::Option* add_back_to_epoch_option(CLI::App& app, std::optional<uint64_t>& epoch) {
  return app
      .add_option(
          "--back-to-epoch", epoch,
          "Without a ledger: accept this epoch, although a damaged disk tells of a later one")
      ->check(not_negative());
}

void refuse_checkpoint_options(const CLI::App& app) {
  if (const CLI::Option* from = app.get_option("--from"); from->count() != 0) {
    throw UsageError(fmt::format(
        "--from makes a new store, but this command only reads. Leave it out, and give --dir {}",
        from->as<std::string>()));
  }
  const CLI::Option* folder = app.get_option("--checkpoint");
  if (folder->count() == 0 || folder->as<std::string>() == "none") return;
  throw UsageError(
      "this command starts no job on that --dir, so leave out --checkpoint. To save a stopped "
      "store, use `epocharray checkpoint`");
}

void refuse_back_to_epoch(const std::optional<uint64_t>& epoch) {
  if (!epoch) return;
  throw UsageError(
      "--back-to-epoch is only for damaged disks that have no ledger. A store keeps its last "
      "commit, and no earlier one");
}

}  // namespace epocharray::cli
