// The subcommands of `epocharray`. Each is a function in commands/ that adds its options to the
// parser and returns what the command does, and a row of the table in main.cc:
//
//     Action define_greet(CLI::App& app) {
//       auto name = std::make_shared<std::string>("world");  // It has to outlive this call.
//       app.add_option("--name", *name, "Whom to greet");
//       return worker_program(app, {}, [name] { return greet(*name); });
//     }
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

namespace epocharray::cli {

/// Runs once the command line has been parsed, and returns the exit code. An exception becomes one
/// message and a code that is not 0.
using Action = std::function<int()>;

Action define_run(CLI::App& app);
Action define_status(CLI::App& app);
Action define_report(CLI::App& app);
Action define_ls(CLI::App& app);
Action define_verify(CLI::App& app);
Action define_checkpoint(CLI::App& app);
Action define_drain(CLI::App& app);
Action define_drop(CLI::App& app);
Action define_discard(CLI::App& app);
Action define_generate(CLI::App& app);
Action define_import(CLI::App& app);
Action define_export(CLI::App& app);
Action define_tree(CLI::App& app);
Action define_knn(CLI::App& app);
Action define_density(CLI::App& app);
Action define_match(CLI::App& app);
Action define_pairs(CLI::App& app);
Action define_fof(CLI::App& app);
Action define_haloes(CLI::App& app);
Action define_nbody(CLI::App& app);
Action define_mesh(CLI::App& app);
Action define_power(CLI::App& app);

Action define_bench_job(CLI::App& app);
Action define_bench_failover(CLI::App& app);
Action define_bench_checkpoint(CLI::App& app);
Action define_bench_par(CLI::App& app);
Action define_bench_hit(CLI::App& app);
Action define_bench_read(CLI::App& app);
Action define_bench_write(CLI::App& app);
Action define_bench_mixed(CLI::App& app);
Action define_bench_sparse(CLI::App& app);
Action define_bench_walk(CLI::App& app);
Action define_bench_sync(CLI::App& app);
Action define_bench_hot(CLI::App& app);
Action define_bench_patterns(CLI::App& app);
Action define_bench_pressure(CLI::App& app);

/// The arguments of this process, with the program's absolute path in front.
std::vector<std::string> own_command_line();

}  // namespace epocharray::cli
