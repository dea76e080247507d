#include "runtime/certificates.h"

#include <algorithm>
#include <charconv>
#include <span>
#include <vector>

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "cluster/config_file.h"
#include "runtime/local_file.h"
#include "runtime/openssl.h"

namespace firn {
namespace {

constexpr int kBackdatingDays = 365;  // A machine whose clock is behind must still accept a new certificate.

// The attributes of a certificate's subject.
constexpr int kClusterAttribute = NID_organizationName;
constexpr int kRoleAttribute = NID_organizationalUnitName;
constexpr int kNodeAttribute = NID_commonName;

// Subject attributes or extensions: an OpenSSL object id and its value.
using Fields = std::vector<std::pair<int, std::string>>;

struct KeyAndCertificate {
  OpenSslPointer<EVP_PKEY> key;
  OpenSslPointer<X509> certificate;
};

template <typename T>
using PemReader = T* (*)(BIO*, T**, pem_password_cb*, void*);

// All objects of type T in the file, and at least one.
template <typename T>
Result<std::vector<OpenSslPointer<T>>> LoadPem(const std::filesystem::path& path, PemReader<T> read) {
  const Result<std::string> text = ReadLocalFile(path);
  FIRN_RETURN_IF_ERROR(text);
  const OpenSslPointer<BIO> input(BIO_new_mem_buf(text->data(), static_cast<int>(text->size())));
  char empty_password = '\0';  // Prevents a prompt on the terminal.
  std::vector<OpenSslPointer<T>> objects;
  while (T* object = read(input.get(), nullptr, nullptr, &empty_password)) objects.emplace_back(object);
  // A damaged later certificate must not silently shorten the list of authorities.
  const bool is_complete = !std::is_same_v<T, X509> || ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  if (objects.empty() || !is_complete) {
    return TakeOpenSslError(pb::INVALID_ARGUMENT, "cannot parse the PEM file " + path.native());
  }
  ERR_clear_error();
  return objects;
}

Status SavePem(const std::filesystem::path& path, mode_t mode, FunctionRef<bool(BIO*)> write) {
  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  if (!write(output.get())) return TakeOpenSslError(pb::IO_ERROR, "cannot encode " + path.native());
  char* text = nullptr;
  const size_t length = BIO_get_mem_data(output.get(), &text);
  return ReplaceLocalFile(path, {text, length}, mode);
}

// The key, and the certificate of paths.certificate that belongs to it.
Result<KeyAndCertificate> LoadKeyAndCertificate(const CredentialPaths& paths) {
  Result<CertificateList> certificates = LoadPem<X509>(paths.certificate, PEM_read_bio_X509);
  FIRN_RETURN_IF_ERROR(certificates);
  auto keys = LoadPem<EVP_PKEY>(paths.private_key, PEM_read_bio_PrivateKey);
  FIRN_RETURN_IF_ERROR(keys);
  for (OpenSslPointer<X509>& certificate : *certificates) {
    if (X509_check_private_key(certificate.get(), keys->front().get()) != 1) continue;
    ERR_clear_error();
    return KeyAndCertificate{std::move(keys->front()), std::move(certificate)};
  }
  return TakeOpenSslError(pb::INVALID_ARGUMENT, fmt::format("{} is not the key of {}", paths.private_key.native(),
                                                            paths.certificate.native()));
}

Status SaveCertificates(const std::filesystem::path& path, std::span<const OpenSslPointer<X509>> certificates) {
  return SavePem(path, 0644, [&](BIO* output) {
    return std::ranges::all_of(certificates,
                               [&](const auto& entry) { return PEM_write_bio_X509(output, entry.get()); });
  });
}

Status SaveKey(const std::filesystem::path& path, EVP_PKEY* key) {
  return SavePem(path, 0600, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

bool SetSubject(X509* certificate, const Fields& subject) {
  return std::ranges::all_of(subject, [&](const auto& field) {
    const auto* value = reinterpret_cast<const unsigned char*>(field.second.c_str());
    return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field.first, MBSTRING_UTF8, value, -1, -1, 0);
  });
}

bool AddExtensions(X509* certificate, X509* issuer, const Fields& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  return std::ranges::all_of(extensions, [&](const auto& field) {
    const OpenSslPointer<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, field.first, field.second.c_str()));
    return extension && X509_add_ext(certificate, extension.get(), -1);
  });
}

// A null `authority` makes the certificate self-signed.
Result<KeyAndCertificate> GenerateKeyAndCertificate(const Fields& subject, const Fields& extensions,
                                                    const KeyAndCertificate* authority, Duration validity) {
  KeyAndCertificate created{OpenSslPointer<EVP_PKEY>(EVP_EC_gen("P-256")), OpenSslPointer<X509>(X509_new())};
  const KeyAndCertificate& issuer = authority != nullptr ? *authority : created;
  X509* certificate = created.certificate.get();
  uint64_t serial_number = 0;
  const bool is_signed = created.key && certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) &&
                         RAND_bytes(reinterpret_cast<unsigned char*>(&serial_number), sizeof(serial_number)) == 1 &&
                         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) &&
                         X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatingDays, 0, nullptr) &&
                         X509_time_adj_ex(X509_getm_notAfter(certificate), 0, validity / 1s, nullptr) &&
                         X509_set_pubkey(certificate, created.key.get()) && SetSubject(certificate, subject) &&
                         X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) &&
                         AddExtensions(certificate, issuer.certificate.get(), extensions) &&
                         X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
  if (!is_signed) return TakeOpenSslError(pb::INVALID_ARGUMENT, "cannot create a certificate");
  return created;
}

Result<KeyAndCertificate> GenerateAuthority(std::string_view cluster_id) {
  return GenerateKeyAndCertificate({{kClusterAttribute, std::string(cluster_id)}, {NID_commonName, "Firn authority"}},
                                   {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                    {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                    {NID_subject_key_identifier, "hash"}},
                                   nullptr, kMaxCertificateValidity);
}

// The certificate is written last, because its presence marks the pair as complete.
Status SaveKeyAndCertificate(const CredentialPaths& paths, const Result<KeyAndCertificate>& pair) {
  FIRN_RETURN_IF_ERROR(pair);
  FIRN_RETURN_IF_ERROR(SaveKey(paths.private_key, pair->key.get()));
  return SaveCertificates(paths.certificate, {&pair->certificate, 1});
}

// An unreadable time counts as expired.
std::chrono::sys_seconds GetNotAfter(const X509* certificate) {
  std::tm fields{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &fields) != 1) return {};
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&fields)));
}

Result<std::chrono::sys_seconds> GetOwnExpiryTime(const CredentialPaths& paths, X509* certificate,
                                                  const CertificateList& authorities) {
  if (const auto expiry_time = GetExpiryTime(certificate, authorities)) return *expiry_time;
  return Status(pb::INVALID_ARGUMENT, fmt::format("{} was not issued by the authority {}", paths.certificate.native(),
                                                  paths.authority_certificate.native()));
}

// OpenSSL's FIPS mode refuses a list with X25519.
bool SetKeyExchangeGroups(SSL_CTX* context) {
  if (SSL_CTX_set1_groups_list(context, "X25519:P-256")) return true;
  ERR_clear_error();
  return SSL_CTX_set1_groups_list(context, "P-256");
}

Result<OpenSslPointer<SSL_CTX>> CreateTlsContext(const KeyAndCertificate& own, const CertificateList& authorities) {
  OpenSslPointer<SSL_CTX> owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  const auto add_authority = [context](const OpenSslPointer<X509>& authority) {
    // Parses the authority's extensions before threads share it. The first handshake would otherwise do so, and publish
    // the result with an atomic flag that ThreadSanitizer cannot see in the uninstrumented library.
    X509_check_purpose(authority.get(), /*id=*/-1, /*ca=*/0);
    return X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get());
  };
  const bool is_configured = context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
                             SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384") &&
                             SetKeyExchangeGroups(context) && SSL_CTX_set_num_tickets(context, 0) &&
                             std::ranges::all_of(authorities, add_authority) &&
                             SSL_CTX_use_certificate(context, own.certificate.get()) &&
                             SSL_CTX_use_PrivateKey(context, own.key.get());
  if (!is_configured) return TakeOpenSslError(pb::INVALID_ARGUMENT, "cannot create a TLS context");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // An idle connection holds no record buffers. The peer already has the authority's certificate.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  return owner;
}

std::string GetSubjectAttribute(const X509* certificate, int attribute) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, attribute, -1);
  if (index < 0) return {};
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)), static_cast<size_t>(ASN1_STRING_length(value))};
}

}  // namespace

CredentialPaths GetCredentialPaths(const std::filesystem::path& directory, std::string_view name) {
  return {directory / fmt::format("{}.crt", kAuthorityName), directory / fmt::format("{}.crt", name),
          directory / fmt::format("{}.key", name)};
}

Status CreateAuthority(const std::filesystem::path& directory, std::string_view cluster_id) {
  const CredentialPaths paths = GetCredentialPaths(directory, kAuthorityName);
  if (std::error_code error; std::filesystem::exists(paths.certificate, error)) {
    return {pb::ALREADY_EXISTS, fmt::format("the certificate authority {} already exists", paths.certificate.native())};
  }
  FIRN_RETURN_IF_ERROR(CreateLocalDirectory(directory));
  return SaveKeyAndCertificate(paths, GenerateAuthority(cluster_id));
}

Status AddAuthority(const std::filesystem::path& directory, std::string_view cluster_id) {
  const CredentialPaths paths = GetCredentialPaths(directory, kAuthorityName);
  Result<CertificateList> authorities = LoadPem<X509>(paths.certificate, PEM_read_bio_X509);
  FIRN_RETURN_IF_ERROR(authorities);
  Result<KeyAndCertificate> added = GenerateAuthority(cluster_id);
  FIRN_RETURN_IF_ERROR(added);
  authorities->push_back(std::move(added->certificate));
  // In this order, ca.key belongs to a certificate of ca.crt after a crash too.
  FIRN_RETURN_IF_ERROR(SaveCertificates(paths.certificate, *authorities));
  return SaveKey(paths.private_key, added->key.get());
}

Status RemoveOldAuthorities(const std::filesystem::path& directory, const std::vector<std::string>& holder_names) {
  const CredentialPaths paths = GetCredentialPaths(directory, kAuthorityName);
  Result<KeyAndCertificate> current = LoadKeyAndCertificate(paths);
  FIRN_RETURN_IF_ERROR(current);
  const Result<CertificateList> trusted = LoadPem<X509>(paths.certificate, PEM_read_bio_X509);
  FIRN_RETURN_IF_ERROR(trusted);
  if (trusted->size() == 1) {
    return {pb::INVALID_ARGUMENT, fmt::format("{} has no old authority, so no key was revoked; a rotation begins with "
                                              "`firn certificates --add-authority`",
                                              paths.certificate.native())};
  }
  CertificateList authorities;
  authorities.push_back(std::move(current->certificate));
  for (const std::string& name : holder_names) {
    const std::filesystem::path path = GetCredentialPaths(directory, name).certificate;
    const Result<CertificateList> certificates = LoadPem<X509>(path, PEM_read_bio_X509);
    FIRN_RETURN_IF_ERROR(certificates);
    if (GetExpiryTime(certificates->front().get(), authorities)) continue;
    return {pb::INVALID_ARGUMENT,
            fmt::format("{} is from an old authority; first run `firn certificates --renew` and install the new pairs",
                        path.native())};
  }
  return SaveCertificates(paths.certificate, authorities);
}

Result<CredentialPaths> IssueCertificate(const std::filesystem::path& directory, std::string_view name,
                                         const Identity& identity, Duration validity) {
  if (name.empty() || name == kAuthorityName || name.find('/') != name.npos) {
    return Status(
        pb::INVALID_ARGUMENT,
        fmt::format("the certificate name \"{}\" must not be empty, be \"{}\" or contain '/'", name, kAuthorityName));
  }
  const Result<KeyAndCertificate> authority = LoadKeyAndCertificate(GetCredentialPaths(directory, kAuthorityName));
  FIRN_RETURN_IF_ERROR(authority);
  CredentialPaths paths = GetCredentialPaths(directory, name);
  const Fields subject = {{kClusterAttribute, identity.cluster_id},
                          {kRoleAttribute, std::string(GetRoleName(identity.role))},
                          {kNodeAttribute, std::to_string(identity.node)}};
  const Fields extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                             {NID_key_usage, "critical,digitalSignature"},
                             {NID_ext_key_usage, identity.role == kClientRole ? "clientAuth" : "clientAuth,serverAuth"},
                             {NID_authority_key_identifier, "keyid"}};
  FIRN_RETURN_IF_ERROR(
      SaveKeyAndCertificate(paths, GenerateKeyAndCertificate(subject, extensions, &*authority, validity)));
  return paths;
}

Result<std::chrono::sys_seconds> ReadExpiryTime(const CredentialPaths& paths) {
  const Result<CertificateList> authorities = LoadPem<X509>(paths.authority_certificate, PEM_read_bio_X509);
  FIRN_RETURN_IF_ERROR(authorities);
  const Result<CertificateList> certificates = LoadPem<X509>(paths.certificate, PEM_read_bio_X509);
  FIRN_RETURN_IF_ERROR(certificates);
  return GetOwnExpiryTime(paths, certificates->front().get(), *authorities);
}

std::string GenerateClusterId() { return boost::uuids::to_string(boost::uuids::random_generator()()); }

Status TakeOpenSslError(ErrorCode code, std::string_view context) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return {code, reason == nullptr ? std::string(context) : fmt::format("{}: {}", context, reason)};
}

Result<Identity> ReadIdentity(const X509* certificate) {
  if (certificate == nullptr) return Status(pb::NOT_PERMITTED, "there is no certificate");
  Identity identity{.cluster_id = GetSubjectAttribute(certificate, kClusterAttribute)};
  const std::optional<Role> role = ParseRole(GetSubjectAttribute(certificate, kRoleAttribute));
  const std::string node = GetSubjectAttribute(certificate, kNodeAttribute);
  const auto [parsed_end, error] = std::from_chars(node.data(), node.data() + node.size(), identity.node);
  if (!role || error != std::errc() || parsed_end != node.data() + node.size()) {
    return Status(pb::NOT_PERMITTED, "the certificate's subject is not O=CLUSTER_ID, OU=ROLE, CN=NODE_ID");
  }
  identity.role = *role;
  return identity;
}

std::optional<std::chrono::sys_seconds> GetExpiryTime(X509* certificate, const CertificateList& authorities) {
  for (const OpenSslPointer<X509>& authority : authorities) {
    if (X509_verify(certificate, X509_get0_pubkey(authority.get())) == 1) {
      return std::min(GetNotAfter(certificate), GetNotAfter(authority.get()));
    }
    ERR_clear_error();
  }
  return std::nullopt;
}

Result<Credentials> LoadCredentials(const CredentialPaths& paths) {
  Result<CertificateList> authorities = LoadPem<X509>(paths.authority_certificate, PEM_read_bio_X509);
  FIRN_RETURN_IF_ERROR(authorities);
  const Result<KeyAndCertificate> own = LoadKeyAndCertificate(paths);
  FIRN_RETURN_IF_ERROR(own);
  const Result<std::chrono::sys_seconds> expiry_time = GetOwnExpiryTime(paths, own->certificate.get(), *authorities);
  FIRN_RETURN_IF_ERROR(expiry_time);
  if (*expiry_time < std::chrono::system_clock::now()) {
    return Status(pb::INVALID_ARGUMENT,
                  fmt::format("{} has expired; see `firn certificates --renew`", paths.certificate.native()));
  }
  const Result<Identity> identity = ReadIdentity(own->certificate.get());
  if (!identity.ok()) {
    return Status(identity.code(), fmt::format("{}: {}", paths.certificate.native(), identity.status().message()));
  }
  Result<OpenSslPointer<SSL_CTX>> tls = CreateTlsContext(*own, *authorities);
  FIRN_RETURN_IF_ERROR(tls);
  return Credentials{*std::move(tls), *std::move(authorities), *identity, *expiry_time};
}

Result<Credentials> ReplaceAuthorities(const Credentials& credentials, const std::filesystem::path& path) {
  Result<CertificateList> authorities = LoadPem<X509>(path, PEM_read_bio_X509);
  FIRN_RETURN_IF_ERROR(authorities);
  const KeyAndCertificate own{OpenSslPointer<EVP_PKEY>(SSL_CTX_get0_privatekey(credentials.tls.get())),
                              OpenSslPointer<X509>(SSL_CTX_get0_certificate(credentials.tls.get()))};
  EVP_PKEY_up_ref(own.key.get());
  X509_up_ref(own.certificate.get());
  Result<OpenSslPointer<SSL_CTX>> tls = CreateTlsContext(own, *authorities);
  FIRN_RETURN_IF_ERROR(tls);
  return Credentials{*std::move(tls), *std::move(authorities), credentials.identity, credentials.expiry_time};
}

}  // namespace firn
