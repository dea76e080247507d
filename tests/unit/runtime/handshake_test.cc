#include <fcntl.h>

#include <gmock/gmock.h>

#include "runtime/data_directory.h"
#include "support/echo_cluster.h"

namespace firn {
namespace {

using testing::HasSubstr;

// Its peers skip the checks that a correct process applies to its own credentials, so the server's checks decide.
class HandshakeTest : public testing::Test {
 protected:
  UniqueDescriptor ConnectBlocking(size_t node_index = 0) {
    UniqueDescriptor socket =
        *StartConnect(*ResolveAddress(cluster.config.nodes[node_index].address, NameLookup::kForbidden));
    fcntl(socket.Get(), F_SETFL, 0);
    const timeval timeout{.tv_sec = 20};
    setsockopt(socket.Get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
    return socket;
  }

  // Sends `frames` one at a time with an ordinary TLS client. Describes the reaction to the last one that is sent.
  std::string Exchange(SSL_CTX* context, const std::vector<std::string>& frames) {
    const UniqueDescriptor socket = ConnectBlocking();
    SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
    const OpenSslPointer<SSL> session(SSL_new(context));
    SSL_set_fd(session.get(), socket.Get());
    SSL_set_connect_state(session.get());
    std::string reaction;
    for (const std::string& frame : frames) {
      SSL_write(session.get(), frame.data(), static_cast<int>(frame.size()));
      for (reaction.clear(); reaction.empty();) {
        std::string input(4096, '\0');
        const int size = SSL_read(session.get(), input.data(), static_cast<int>(input.size()));
        if (size <= 0) return TakeOpenSslError(pb::IO_ERROR, "closed").message();
        input.resize(size);
        const Status status = FrameDecoder().Decode(input, [&](const FrameHeader& header, std::string_view payload) {
          if (header.kind != FrameKind::kKeepalive) reaction = "accepted";
          return header.kind == FrameKind::kError ? DecodeError(payload) : Status();
        });
        if (!status.ok()) return status.ToString();
      }
    }
    return reaction;
  }

  std::string ExchangeAs(const Identity& identity, const std::vector<std::string>& frames) {
    return Exchange(LoadCredentials(cluster.Issue(identity))->tls.get(), frames);
  }

  Status CallWithConfig(const ClusterConfig& config, const CredentialPaths& credentials, NodeId node) {
    const std::unique_ptr<Network> network = ClientNetworkFactory::Create(config, credentials)->CreateNetwork();
    return loop.RunUntilComplete(CallNode(*network, {node, 0}, kEcho, {}, 10s)).status();
  }

  void SetUp() override { PrepareProcess(); }
  void TearDown() override { EXPECT_TRUE(CallWithConfig(cluster.config, cluster.Issue(client), 1).ok()); }

  SystemLoop loop;
  EchoCluster cluster;
  EchoServer server{cluster.GetServerOptions(1, 2)};
  const std::string cluster_id = cluster.config.cluster_id;
  const Identity client{cluster_id};
  const std::string hello_payload =
      EncodeHello({.cluster_id = cluster_id, .membership_hash = HashInitialMembership(cluster.config)});
  const std::string hello = EncodeFrame({FrameKind::kHello}, hello_payload);
  const std::string request = EncodeFrame({FrameKind::kRequest, kEcho.id, 0, 1}, "");
};

TEST_F(HandshakeTest, AcceptsAValidCertificate) { EXPECT_EQ(ExchangeAs(client, {hello, request}), "accepted"); }

TEST_F(HandshakeTest, RefusesAPeerWithoutCertificate) {
  const OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_method()));
  EXPECT_THAT(Exchange(context.get(), {hello}), HasSubstr("certificate required"));
}

TEST_F(HandshakeTest, RefusesTls12) {
  const OpenSslPointer<SSL_CTX> context = std::move(LoadCredentials(cluster.Issue(client))->tls);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_max_proto_version(context.get(), TLS1_2_VERSION);
  EXPECT_THAT(Exchange(context.get(), {hello}), HasSubstr("protocol version"));
}

TEST_F(HandshakeTest, RefusesACertificateOfAnotherAuthority) {
  EXPECT_THAT(Exchange(LoadCredentials(EchoCluster().Issue(client))->tls.get(), {hello}), HasSubstr("unknown ca"));
}

TEST_F(HandshakeTest, RefusesAnotherCluster) {
  EXPECT_THAT(ExchangeAs({"other"}, {hello}), HasSubstr("certificate is for cluster \"other\""));
  EXPECT_THAT(ExchangeAs(client, {EncodeFrame({FrameKind::kHello}, EncodeHello({.cluster_id = "other"}))}),
              HasSubstr("hello is for cluster \"other\""));
}

TEST_F(HandshakeTest, RefusesARoleThatDiffersFromTheConfiguration) {
  EXPECT_THAT(ExchangeAs({cluster_id, kMoverRole, 2}, {hello}), HasSubstr("mover node 2, which is not in the"));
  EXPECT_THAT(ExchangeAs({cluster_id, kMetaRole, 9}, {hello}), HasSubstr("meta node 9, which is not in the"));
  EXPECT_THAT(ExchangeAs({cluster_id, kClientRole, 2}, {hello}), HasSubstr("client node 2, which is not in the"));
}

TEST_F(HandshakeTest, RefusesASharedConnectionOfANode) {
  const std::string shared_hello = EncodeFrame({.kind = FrameKind::kHello, .reactor_key = kAllReactors}, hello_payload);
  EXPECT_EQ(ExchangeAs(client, {shared_hello, request}), "accepted");
  EXPECT_THAT(ExchangeAs(client, {shared_hello, shared_hello}), HasSubstr("closed"));
  EXPECT_THAT(ExchangeAs({cluster_id, kMetaRole, 2}, {shared_hello}), HasSubstr("only a client may"));
}

TEST_F(HandshakeTest, AcceptsExactlyTheRangesThatShareAWireVersion) {
  const auto [lowest, highest] = GetWireVersions();
  const auto exchange = [this](WireVersionRange versions) {
    Hello offer = *DecodeHello(hello_payload);
    offer.wire_versions = versions;
    return ExchangeAs(client, {EncodeFrame({FrameKind::kHello}, EncodeHello(offer))});
  };
  EXPECT_EQ(exchange({highest, highest + 1}), "accepted");
  EXPECT_EQ(exchange({lowest - 1, lowest}), "accepted");
  EXPECT_THAT(exchange({76, 77}),
              HasSubstr(fmt::format("wire versions 76 to 77 and the server has {} to {}", lowest, highest)));
  EXPECT_THAT(exchange({5, 5}), HasSubstr("wire versions 5 to 5"));
}

TEST_F(HandshakeTest, OnlyANodeRaisesTheRequiredLevel) {
  const auto exchange = [this](const Identity& identity, FeatureLevel highest_level, FeatureLevel required_level) {
    Hello offer = *DecodeHello(hello_payload);
    offer.highest_level = highest_level;
    offer.required_level = required_level;
    return ExchangeAs(identity, {EncodeFrame({FrameKind::kHello}, EncodeHello(offer))});
  };
  EXPECT_EQ(exchange(client, 2, 2), "accepted");
  EXPECT_EQ(exchange(client, 1, 1), "accepted");
  EXPECT_EQ(exchange({cluster_id, kMetaRole, 2}, 2, 2), "accepted");
  EXPECT_THAT(exchange(client, 1, 1),
              HasSubstr("needs feature level 2, and the older program supports levels up to 1"));
}

TEST_F(HandshakeTest, AcceptsAPeerWithoutX25519) {
  const Result<Credentials> credentials = LoadCredentials(cluster.Issue(client));
  ASSERT_TRUE(SSL_CTX_set1_groups_list(credentials->tls.get(), "P-256:P-384"));
  EXPECT_EQ(Exchange(credentials->tls.get(), {hello}), "accepted");
}

TEST_F(HandshakeTest, ClosesOnAProtocolViolation) {
  EXPECT_THAT(ExchangeAs(client, {request}), HasSubstr("not a hello"));
  EXPECT_THAT(ExchangeAs(client, {hello, hello}), HasSubstr("closed"));
  EXPECT_THAT(ExchangeAs(client, {hello, std::string(kFrameHeaderSize, '\xff')}), HasSubstr("closed"));
  EXPECT_THAT(ExchangeAs(client, {hello, EncodeFrame({FrameKind::kRequest, kEcho.id, 1, 1}, "")}), HasSubstr("closed"));
}

TEST_F(HandshakeTest, ClosesAConnectionThatNeverStartsItsHandshake) {
  const NetworkContext context{.credentials = *CredentialStore::Open(cluster.Issue(client)), .handshake_timeout = 50ms};
  const UniqueDescriptor listening_socket = *Listen(cluster.config.nodes[1].address);
  LoopThread thread;
  auto listener =
      thread.RunFunction([&] { return std::make_unique<Listener>(context, listening_socket.Get(), nullptr); });
  const UniqueDescriptor socket = ConnectBlocking(1);
  char byte = 0;
  EXPECT_EQ(recv(socket.Get(), &byte, 1, 0), 0);
  thread.RunFunction([&] { listener.reset(); });
}

TEST_F(HandshakeTest, GivesTheSlotOfAStalledHandshakeToANewConnection) {
  const NetworkContext context{
      .credentials = *CredentialStore::Open(cluster.Issue(client)), .handshake_timeout = 1h, .max_handshake_count = 2};
  const UniqueDescriptor listening_socket = *Listen(cluster.config.nodes[1].address);
  LoopThread thread;
  auto listener =
      thread.RunFunction([&] { return std::make_unique<Listener>(context, listening_socket.Get(), nullptr); });
  const std::array sockets = {ConnectBlocking(1), ConnectBlocking(1), ConnectBlocking(1)};
  char byte = 0;
  EXPECT_EQ(recv(sockets[0].Get(), &byte, 1, 0), 0);
  EXPECT_EQ(recv(sockets[1].Get(), &byte, 1, MSG_DONTWAIT), -1);
  thread.RunFunction([&] { listener.reset(); });
}

TEST_F(HandshakeTest, CallerRefusesAnotherNodeAtTheAddress) {
  ClusterConfig config = cluster.config;
  std::swap(config.nodes[0].address, config.nodes[1].address);
  const Status status = CallWithConfig(config, cluster.Issue(client), 2);
  EXPECT_EQ(status.code(), pb::UNREACHABLE);
  EXPECT_THAT(status.message(), HasSubstr("the certificate is for node 1, not 2"));
}

TEST_F(HandshakeTest, CallerRefusesAServerOfAnotherAuthority) {
  EchoCluster other;
  const Status status = CallWithConfig(cluster.config, other.Issue(client), 1);
  EXPECT_EQ(status.code(), pb::UNREACHABLE);
  EXPECT_THAT(status.message(), HasSubstr("invalid peer certificate"));
}

}  // namespace
}  // namespace firn
