#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/function.h"
#include "runtime/local_file.h"
#include "runtime/openssl.h"

namespace firn {

// TLS over a non-blocking socket. OpenSSL works on memory here, so one system call moves many records, and an idle
// stream holds no buffer. After an error the stream is unusable.
class TlsStream {
 public:
  enum class Side { kCaller, kAcceptor };

  TlsStream(UniqueDescriptor socket, SSL_CTX* context, Side side);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;
  ~TlsStream();

  int GetDescriptor() const { return socket_.Get(); }
  bool IsHandshakeDone() const { return SSL_is_init_finished(session_.get()) == 1; }
  // The handshake has verified the certificate against the authority.
  X509* GetPeerCertificate() const { return SSL_get0_peer_certificate(session_.get()); }

  // Reads from the socket once, advances the handshake and passes the plaintext to `consumer`, whose error it returns.
  // Returns the number of bytes read.
  Result<size_t> Receive(FunctionRef<Status(std::string_view plaintext)> consumer);

  // Appends to the unsent ciphertext. The handshake must be done.
  Status Encrypt(std::string_view plaintext);
  size_t GetUnsentSize() const { return unsent_.size() - sent_size_; }
  // Writes as much of the unsent ciphertext as the socket takes in one call.
  Status Transmit();
  // Lets Transmit pass small sends to the OutputThread of this thread, if it has one. If the socket does not take all
  // of such a send, `on_blocked` runs on the current loop, and must call Transmit. The stream must stay on this thread.
  void AllowOffloading(Function<void()> on_blocked);

 private:
  struct OffloadedSends;

  bool OffloadSend();
  // Waits for the offloaded sends, and returns what the socket has refused to the unsent ciphertext.
  void ReclaimOffloadedSends();
  static BIO_METHOD* CreateBioMethod();
  static int ReadCiphertext(BIO* bio, char* output, int capacity);
  static int WriteCiphertext(BIO* bio, const char* input, int size);

  Status Decrypt(FunctionRef<Status(std::string_view plaintext)> consumer);
  Status TakeError();

  UniqueDescriptor socket_;
  OpenSslPointer<SSL> session_;
  std::string_view received_;  // Empty outside Receive.
  std::string unsent_;
  size_t sent_size_ = 0;
  bool is_socket_full_ = false;
  std::shared_ptr<OffloadedSends> offloaded_;
};

}  // namespace firn
