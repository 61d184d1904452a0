#include "platform/https/credentials.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <span>

#include "base/check.h"
#include "base/hash.h"
#include "epocharray/errors.hpp"
#include "platform/tcp/address.h"

namespace epocharray {
namespace {

template <class T, void (*Free)(T*)>
using Owned = std::unique_ptr<T, std::integral_constant<decltype(Free), Free>>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Context = std::shared_ptr<SSL_CTX>;
using Certificate = Owned<X509, X509_free>;

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

/// The curve is P-256, which even the strictest policies allow.
Key derive_key(const std::string& secret, std::string_view purpose) {
  std::array<unsigned char, 32> seed{};
  EA_CHECK(HMAC(EVP_sha256(), secret.data(), int(secret.size()), bytes_of(purpose), purpose.size(),
                seed.data(), nullptr));
  seed[0] &= 0x7F;  // The number must be below the curve's order.
  const Owned<BIGNUM, BN_clear_free> number(BN_bin2bn(seed.data(), seed.size(), nullptr));
  const Owned<EC_GROUP, EC_GROUP_free> curve(EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1));
  const Owned<EC_POINT, EC_POINT_free> point(EC_POINT_new(curve.get()));
  std::array<unsigned char, 65> public_key{};
  EA_CHECK(EC_POINT_mul(curve.get(), point.get(), number.get(), nullptr, nullptr, nullptr) &&
           EC_POINT_point2oct(curve.get(), point.get(), POINT_CONVERSION_UNCOMPRESSED,
                              public_key.data(), public_key.size(), nullptr) &&
           BN_bn2nativepad(number.get(), seed.data(), seed.size()) > 0);

  std::string curve_name = SN_X9_62_prime256v1;
  std::array parts{
      OSSL_PARAM_construct_utf8_string(OSSL_PKEY_PARAM_GROUP_NAME, curve_name.data(), 0),
      OSSL_PARAM_construct_BN(OSSL_PKEY_PARAM_PRIV_KEY, seed.data(), seed.size()),
      OSSL_PARAM_construct_octet_string(OSSL_PKEY_PARAM_PUB_KEY, public_key.data(),
                                        public_key.size()),
      OSSL_PARAM_construct_end()};
  const Owned<EVP_PKEY_CTX, EVP_PKEY_CTX_free> maker(
      EVP_PKEY_CTX_new_from_name(nullptr, "EC", nullptr));
  EVP_PKEY* key = nullptr;
  EA_CHECK(maker && EVP_PKEY_fromdata_init(maker.get()) == 1 &&
           EVP_PKEY_fromdata(maker.get(), &key, EVP_PKEY_KEYPAIR, parts.data()) == 1);
  return Key(key);
}

Certificate unsigned_certificate(const Key& key, std::string_view name, uint32_t serial) {
  Certificate certificate(X509_new());
  X509_set_version(certificate.get(), X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), uint64_t{serial} + 1);
  // The certificate never expires, so it is valid whatever the hosts' clocks say.
  ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate.get()), "19700101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate.get()), "99991231235959Z");
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate.get()), "CN", MBSTRING_ASC,
                             bytes_of(name), int(name.size()), -1, 0);
  X509_set_pubkey(certificate.get(), key.get());
  return certificate;
}

void add_extension(const Certificate& certificate, int kind, const std::string& value) {
  const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()));
  EA_CHECK(extension && X509_add_ext(certificate.get(), extension.get(), -1));
}

void sign(const Certificate& certificate, const Certificate& issuer, const Key& issuer_key) {
  X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer.get()));
  EA_CHECK(X509_sign(certificate.get(), issuer_key.get(), EVP_sha256()) > 0);
}

struct Identity {
  Identity(const std::string& secret, const std::string& host)
      : key(derive_key(secret, "epocharray ledger holder " + host)) {
    if (host.find('%') != std::string::npos) {
      throw UsageError(fmt::format(
          "{} names an interface, which the ledger's addresses can't. In --hosts, give each host's "
          "name, or an address that is not link-local",
          host));
    }
    const Key authority_key = derive_key(secret, "epocharray ledger authority");
    authority = unsigned_certificate(authority_key, "epocharray authority", 0);
    add_extension(authority, NID_basic_constraints, "critical,CA:TRUE");
    add_extension(authority, NID_key_usage, "critical,keyCertSign");
    sign(authority, authority, authority_key);

    const bool is_address = host != "localhost" && tcp::literal_address(host);
    certificate = unsigned_certificate(key, "epocharray", checksum(std::as_bytes(std::span(host))));
    add_extension(certificate, NID_ext_key_usage, "serverAuth,clientAuth");
    add_extension(certificate, NID_subject_alt_name,
                  fmt::format("{}:{},DNS:*{}", is_address ? "IP" : "DNS", host, kPeerDomain));
    sign(certificate, authority, authority_key);
  }

  Key key;
  Certificate authority;
  Certificate certificate;
};

template <class Write, class... Arguments>
std::string pem(Write write, Arguments... arguments) {
  const Owned<BIO, BIO_free_all> memory(BIO_new(BIO_s_mem()));
  EA_CHECK(write(memory.get(), arguments...));
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &text);
  return {text, size};
}

Context strict_context() {
  Context context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  EA_CHECK(context);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  return context;
}

/// The system's policy may forbid our algorithms. Every connection would then fail, as if its peer
/// had another secret. So this shakes hands with itself, in memory.
void check_policy_allows(const Context& context) {
  const Owned<SSL, SSL_free> client(SSL_new(context.get())), server(SSL_new(context.get()));
  BIO *near = nullptr, *far = nullptr;
  EA_CHECK(client && server && BIO_new_bio_pair(&near, 0, &far, 0) == 1);
  SSL_set_bio(client.get(), near, near);
  SSL_set_bio(server.get(), far, far);
  constexpr int kMostRoundTrips = 4;
  for (int trip = 0; trip < kMostRoundTrips; ++trip) {
    SSL_connect(client.get());
    if (SSL_accept(server.get()) == 1) return;
  }
  ERR_clear_error();
  throw UsageError(
      "this host's OpenSSL does not allow TLS with ECDSA on P-256, by which a job's hosts know "
      "each other. Ask for that to be allowed in its policy (openssl.cnf, or OPENSSL_CONF)");
}

}  // namespace

Credentials derive_credentials(const std::string& secret, const std::string& host) {
  const Identity identity(secret, host);
  return {.authority = pem(PEM_write_bio_X509, identity.authority.get()),
          .certificate = pem(PEM_write_bio_X509, identity.certificate.get()),
          .key = pem(PEM_write_bio_PrivateKey, identity.key.get(), nullptr, nullptr, 0, nullptr,
                     nullptr)};
}

Tls tls_from_secret(const std::string& secret, const std::string& host) {
  const Identity identity(secret, host);
  Context context = strict_context();
  EA_CHECK(X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), identity.authority.get()) &&
           SSL_CTX_use_certificate(context.get(), identity.certificate.get()) &&
           SSL_CTX_use_PrivateKey(context.get(), identity.key.get()));
  // The peer has the authority already, and checking a second signature would cost it time.
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  // A stranger must not be able to choose costly work for us: a slow group, or many certificates.
  // Ours has under 1 KB, with the longest name that a host can have.
  // An OpenSSL in FIPS mode has no X25519.
  EA_CHECK(SSL_CTX_set1_groups_list(context.get(), "X25519:P-256") == 1 ||
           SSL_CTX_set1_groups_list(context.get(), "P-256") == 1);
  SSL_CTX_set_max_cert_list(context.get(), 1 << 10);
  [[maybe_unused]] static const bool kIsAllowed = (check_policy_allows(context), true);
  return {context};
}

}  // namespace epocharray
