// The layout of --help.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

namespace epocharray::cli {

/// CLI11's default group. It has the options that a command does not share with many others.
inline constexpr char kOwnGroup[] = "Options";

/// Puts a command's own options and its footer, which has the examples, before the other groups.
class OwnOptionsFirst : public CLI::Formatter {
 public:
  std::string make_help(const CLI::App* app, std::string name,
                        CLI::AppFormatMode mode) const override {
    // CLI11 keeps a group of options that exclude each other as a subcommand without a name.
    const auto is_command = [](const CLI::App* part) { return !part->get_name().empty(); };
    if (!app->get_subcommands(is_command).empty()) return Formatter::make_help(app, name, mode);
    std::string help = make_description(app) + make_usage(app, name) + make_positionals(app) +
                       options_of(app, kOwnGroup);
    for (const CLI::App* group : app->get_subcommands({})) help += make_expanded(group);
    help += "\n" + app->get_footer() + "\n";
    for (const std::string& group : app->get_groups()) {
      if (!group.empty() && group != kOwnGroup) help += options_of(app, group);
    }
    return help;
  }

 private:
  std::string options_of(const CLI::App* app, const std::string& group) const {
    const auto is_member = [&](const CLI::Option* option) {
      return option->get_group() == group && option->nonpositional();
    };
    return make_group(group, /*is_positional=*/false, app->get_options(is_member));
  }
};

}  // namespace epocharray::cli
