// Handles the two ways for a process to end that skip the Job's destructor: an uncaught exception,
// and exit(). The launcher must not mistake either for a crash, because it would start the program
// again.
#pragma once

#include <string>

namespace epocharray::detail {

class Client;

/// From now on an uncaught exception is the program's own failure, with exit code 1.
void catch_terminate();

/// Registers the one Client of this process, whose job is to end when the process does. Pass null
/// before the Client is destroyed. Thread-safe.
void set_client(Client* client);
bool has_client();
/// There must be one.
Client& own_client();
/// Whether this process is a child of the one that joined. It then lacks the library's threads, and
/// would wait for them for ever.
bool is_forked();
void check_not_forked();

/// Fails the job, if there is one, and ends the process without running destructors.
[[noreturn]] void exit_with_failure(const std::string& message);

}  // namespace epocharray::detail
