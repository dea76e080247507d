#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include <openssl/ssl.h>

#include "common/result.h"
#include "runtime/certificates.h"

namespace firn {

struct OpenSslDeleter {
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(SSL* session) const { SSL_free(session); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

// Empties this thread's OpenSSL error queue. The message is `context` and the reason of the first error.
Status TakeOpenSslError(ErrorCode code, std::string_view context);

// Reads the subject of a certificate that IssueCertificate has written. Does not verify the signature.
Result<Identity> ReadIdentity(const X509* certificate);

using CertificateList = std::vector<OpenSslPointer<X509>>;

// When `certificate` or its issuer expires, whichever is first. No value unless one of `authorities` has signed it.
std::optional<std::chrono::sys_seconds> GetExpiryTime(X509* certificate, const CertificateList& authorities);

// The content of a process's credential files.
struct Credentials {
  OpenSslPointer<SSL_CTX> tls;  // For both ends of mutual TLS 1.3.
  CertificateList authorities;
  Identity identity;
  std::chrono::sys_seconds expiry_time;
};

// Fails unless the key belongs to the certificate, and the certificate is valid.
Result<Credentials> LoadCredentials(const CredentialPaths& paths);

// The key and the certificate of `credentials` with the authorities in `path`, which need not have issued it.
Result<Credentials> ReplaceAuthorities(const Credentials& credentials, const std::filesystem::path& path);

}  // namespace firn
