#include "runtime/tls_stream.h"

#include <sys/socket.h>

#include <cerrno>
#include <vector>

#include <openssl/err.h>

#include "common/limits.h"
#include "runtime/output_thread.h"
#include "runtime/system_loop.h"

namespace firn {
namespace {

// Small enough for the L2 cache, and bounds the time that one connection occupies its loop.
constexpr size_t kReceiveBufferSize = 256 * kKiB;
constexpr size_t kMaxOffloadedSize = 4 * kKiB;

bool IsTransient(int error_number) { return error_number == EAGAIN || error_number == EINTR; }

}  // namespace

struct TlsStream::OffloadedSends : std::enable_shared_from_this<OffloadedSends> {
  // Runs as a job of the OutputThread. The next direct send reports an error.
  void Send(int descriptor, std::string_view ciphertext) {
    if (!is_blocked) {
      ciphertext.remove_prefix(
          std::max<ssize_t>(send(descriptor, ciphertext.data(), ciphertext.size(), MSG_NOSIGNAL), 0));
    }
    refused += ciphertext;
    if (ciphertext.empty() || is_blocked.exchange(true)) return;
    inbox->Post([weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->on_blocked();
    });
  }

  const std::shared_ptr<LoopInbox> inbox = SystemLoop::GetCurrent().GetInbox();
  Function<void()> on_blocked;
  std::atomic<bool> is_blocked = false;
  std::string refused;
};

TlsStream::TlsStream(UniqueDescriptor socket, SSL_CTX* context, Side side)
    : socket_(std::move(socket)), session_(SSL_new(context)) {
  static const BIO_METHOD* const bio_method = CreateBioMethod();
  BIO* bio = BIO_new(bio_method);
  FIRN_CHECK(session_ && bio != nullptr, "out of memory");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  if (side == Side::kAcceptor) {
    SSL_set_accept_state(session_.get());
  } else {
    SSL_connect(session_.get());  // Queues the first handshake message. An error recurs in Receive.
  }
}

TlsStream::~TlsStream() { ReclaimOffloadedSends(); }

BIO_METHOD* TlsStream::CreateBioMethod() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "firn");
  BIO_meth_set_read(method, ReadCiphertext);
  BIO_meth_set_write(method, WriteCiphertext);
  BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH ? 1 : 0; });
  return method;
}

int TlsStream::ReadCiphertext(BIO* bio, char* output, int capacity) {
  std::string_view& received = static_cast<TlsStream*>(BIO_get_data(bio))->received_;
  BIO_clear_retry_flags(bio);
  if (received.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const size_t size = received.copy(output, capacity);
  received.remove_prefix(size);
  return static_cast<int>(size);
}

int TlsStream::WriteCiphertext(BIO* bio, const char* input, int size) {
  static_cast<TlsStream*>(BIO_get_data(bio))->unsent_.append(input, size);
  return size;
}

Result<size_t> TlsStream::Receive(FunctionRef<Status(std::string_view)> consumer) {
  thread_local std::vector<char> ciphertext(kReceiveBufferSize);
  const ssize_t size = recv(socket_.Get(), ciphertext.data(), ciphertext.size(), 0);
  DiscardClockReading();
  if (size < 0 && IsTransient(errno)) return size_t{0};
  if (size < 0) return MakeErrnoStatus(errno, "cannot receive");
  if (size == 0) return Status(pb::IO_ERROR, "the peer closed the connection");
  received_ = {ciphertext.data(), static_cast<size_t>(size)};
  const Status status = Decrypt(consumer);
  received_ = {};
  FIRN_RETURN_IF_ERROR(status);
  return static_cast<size_t>(size);
}

Status TlsStream::Decrypt(FunctionRef<Status(std::string_view)> consumer) {
  thread_local std::vector<char> plaintext(SSL3_RT_MAX_PLAIN_LENGTH);
  // Without read-ahead and with space for a whole record, OpenSSL retains only an incomplete record.
  while (!received_.empty()) {
    const int size = SSL_read(session_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
    if (size > 0) {
      FIRN_RETURN_IF_ERROR(consumer({plaintext.data(), static_cast<size_t>(size)}));
    } else if (!SSL_want_read(session_.get()) || !received_.empty()) {
      return TakeError();
    }
  }
  return {};
}

Status TlsStream::Encrypt(std::string_view plaintext) {
  unsent_.reserve(unsent_.size() + plaintext.size() + plaintext.size() / 256 + 32);
  const int size = static_cast<int>(plaintext.size());
  return SSL_write(session_.get(), plaintext.data(), size) == size ? Status() : TakeError();
}

void TlsStream::AllowOffloading(Function<void()> on_blocked) {
  if (offloaded_ || OutputThread::GetCurrent() == nullptr) return;
  offloaded_ = std::make_shared<OffloadedSends>();
  offloaded_->on_blocked = std::move(on_blocked);
}

bool TlsStream::OffloadSend() {
  if (!offloaded_ || offloaded_->is_blocked) return false;
  if (unsent_.empty()) return true;
  OutputThread& output = *OutputThread::GetCurrent();
  if (is_socket_full_ || unsent_.size() > kMaxOffloadedSize || !output.ShouldOffload()) return false;
  output.Submit([sends = offloaded_.get(), descriptor = socket_.Get(), ciphertext = std::exchange(unsent_, {})] {
    sends->Send(descriptor, ciphertext);
  });
  return true;
}

void TlsStream::ReclaimOffloadedSends() {
  if (!offloaded_) return;
  OutputThread::Drain();
  if (offloaded_->is_blocked.exchange(false)) unsent_.insert(0, std::exchange(offloaded_->refused, {}));
}

Status TlsStream::Transmit() {
  if (OffloadSend()) return {};
  ReclaimOffloadedSends();
  if (GetUnsentSize() == 0) return {};
  const ssize_t size = send(socket_.Get(), unsent_.data() + sent_size_, GetUnsentSize(), MSG_NOSIGNAL);
  is_socket_full_ = std::cmp_less(size, GetUnsentSize());
  if (size < 0) return IsTransient(errno) ? Status() : MakeErrnoStatus(errno, "cannot send");
  sent_size_ += size;
  if (GetUnsentSize() == 0) {
    std::string().swap(unsent_);
    sent_size_ = 0;
  }
  return {};
}

Status TlsStream::TakeError() {
  const long verification = SSL_get_verify_result(session_.get());
  if (verification == X509_V_OK) return TakeOpenSslError(pb::NOT_PERMITTED, "TLS error");
  ERR_clear_error();
  return {pb::NOT_PERMITTED, fmt::format("invalid peer certificate: {}", X509_verify_cert_error_string(verification))};
}

}  // namespace firn
