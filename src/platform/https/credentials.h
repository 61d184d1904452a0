// Mutual TLS from a shared secret. Every process that has the secret derives the same certificate
// authority from it, and signs a certificate for itself, so nothing has to be exchanged.
#pragma once

#include <memory>
#include <string>

struct ssl_ctx_st;

namespace epocharray {

/// A certificate that is derived from the secret is also good for any name in this domain, in which
/// the members of etcd know each other (launcher/hosts/etcd_process.h).
constexpr std::string_view kPeerDomain = ".peer.invalid";

/// In PEM. The certificate is good for a server and for a client.
struct Credentials {
  std::string authority;
  std::string certificate;
  std::string key;
};

/// `host` is the name or address that the certificate vouches for.
Credentials derive_credentials(const std::string& secret, const std::string& host);

struct Tls {
  std::shared_ptr<ssl_ctx_st> context;
};

/// Admits any holder of the secret, under any name, and nobody else. `host` is the name in our
/// own certificate, which only etcd looks at.
Tls tls_from_secret(const std::string& secret, const std::string& host = "localhost");

}  // namespace epocharray
