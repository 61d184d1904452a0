// Kinds of options that several commands have. Each writes to its variable while the command line
// is parsed, so the variable must outlive the parsing. Its value beforehand is the default.
#pragma once

#include <CLI/CLI.hpp>
#include <chrono>
#include <optional>
#include <string>
#include <vector>

namespace epocharray::cli {

/// Takes "128MiB", "4GB" or "65536".
void add_size_option(CLI::App& app, const std::string& name, uint64_t& bytes,
                     const std::string& help);

/// Takes "5" or "2.5s" for seconds, or "500ms".
void add_time_option(CLI::App& app, const std::string& name, std::chrono::milliseconds& time,
                     const std::string& help);

/// Takes "a,b,c".
void add_names_option(CLI::App& app, const std::string& name, std::vector<std::string>& names,
                      const std::string& help);
/// The command's other words, exactly as they were given. There must be at least one.
void add_words(CLI::App& app, const std::string& name, std::vector<std::string>& words,
               const std::string& help);

/// Validators for numbers. We don't use CLI11's, whose messages quote the largest double with all
/// its 309 digits.
CLI::Validator above_zero();
/// An unsigned option needs it too, or -1 would be taken for the largest number.
CLI::Validator not_negative();
/// For a --dir. An unset variable of a script must not stand for a temporary store.
CLI::Validator not_empty();
/// Of a run or a rack.
CLI::Validator is_name();

/// Takes a number above zero.
template <class Number>
void add_positive_option(CLI::App& app, const std::string& name, Number& number,
                         const std::string& help) {
  app.add_option(name, number, help)->capture_default_str()->check(above_zero());
}

/// For the commands that read a store from its disks alone.
CLI::Option* add_back_to_epoch_option(CLI::App& app, std::optional<uint64_t>& epoch);
/// For a store with a ledger, where that option can do nothing. Throws UsageError if it was given.
void refuse_back_to_epoch(const std::optional<uint64_t>& epoch);

/// For a command that reads --dir without a job, where --from and --checkpoint can do nothing.
/// Throws UsageError if either was given.
void refuse_checkpoint_options(const CLI::App& app);

}  // namespace epocharray::cli
