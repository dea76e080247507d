#pragma once

#include <memory>
#include <string_view>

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

// A context for both ends of mutual TLS 1.3.
Result<OpenSslPointer<SSL_CTX>> CreateTlsContext(const CredentialPaths& paths);

}  // namespace firn
