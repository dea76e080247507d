// Certificates that stop being valid while their connections are established.
#include <gmock/gmock.h>

#include "cluster/placement.h"
#include "support/echo_cluster.h"

namespace firn {
namespace {

using testing::HasSubstr;

Task<> SleepFor(Duration duration) { co_await Sleep(duration); }

class RevocationTest : public testing::Test {
 protected:
  std::unique_ptr<Network> CreateNetwork(const CredentialPaths& credentials) {
    return ClientNetworkFactory::Create(cluster.config, credentials)->CreateNetwork();
  }

  Status CallServer(Network& network) {
    return loop.RunUntilComplete(CallNode(network, {1, 0}, kEcho, {}, 10s)).status();
  }

  // Calls often, so that the connection is never idle, until the status contains `expected`.
  void WaitForStatus(Network& network, std::string_view expected) {
    const TimePoint deadline = GetNow() + 15s;
    for (std::string status; (status = CallServer(network).ToString()).find(expected) == std::string::npos;) {
      ASSERT_LT(GetNow(), deadline) << status;
      loop.RunUntilComplete(SleepFor(10ms));
    }
  }

  void RemoveNode(Network& informed_network, NodeId node) {
    auto map = std::make_shared<pb::ClusterMap>(MakeInitialMap(cluster.config));
    std::ranges::find(*map->mutable_nodes(), node, &pb::MapNode::id)->set_state(pb::NODE_REMOVED);
    informed_network.SetClusterMap(map);
  }

  SystemLoop loop;
  EchoCluster cluster;
  const Identity client{cluster.config.cluster_id};
  const ServerOptions options = cluster.GetServerOptions(1);
  const std::filesystem::path directory = options.credentials.certificate.parent_path();
  EchoServer server{options};
};

TEST_F(RevocationTest, ExpiryClosesAnEstablishedConnection) {
  const std::unique_ptr<Network> network = CreateNetwork(cluster.Issue(client, 3s));
  ASSERT_TRUE(CallServer(*network).ok());
  WaitForStatus(*network, "certificate expired");
}

TEST_F(RevocationTest, ServerClosesTheConnectionOfARemovedNode) {
  const std::unique_ptr<Network> network = CreateNetwork(cluster.GetServerOptions(2).credentials);
  ASSERT_TRUE(CallServer(*network).ok());
  server.GetHost().GetReactorThread(0).RunFunction([&] { RemoveNode(server.GetHost().GetReactorNetwork(0), 2); });
  WaitForStatus(*network, "meta-2 has been removed");
}

TEST_F(RevocationTest, CallerClosesItsConnectionToARemovedNode) {
  const std::unique_ptr<Network> network = CreateNetwork(cluster.Issue(client));
  ASSERT_TRUE(CallServer(*network).ok());
  RemoveNode(*network, 1);
  WaitForStatus(*network, "meta-1 has been removed");
}

TEST_F(RevocationTest, RotationLocksOutAnOldKeyWithoutARestart) {
  CredentialPaths old_credentials = cluster.Issue(client);
  ASSERT_TRUE(AddAuthority(directory, client.cluster_id).ok());
  old_credentials.authority_certificate = directory / "both.crt";
  std::filesystem::copy_file(options.credentials.authority_certificate, old_credentials.authority_certificate);
  const std::unique_ptr<Network> old_network = CreateNetwork(old_credentials);
  const std::unique_ptr<Network> new_network = CreateNetwork(cluster.Issue(client));
  WaitForStatus(*new_network, "OK");
  ASSERT_TRUE(CallServer(*old_network).ok());

  const std::string server_name = options.credentials.certificate.stem();
  EXPECT_THAT(RemoveOldAuthorities(directory, {server_name}).message(), HasSubstr("is from an old authority"));
  ASSERT_TRUE(IssueCertificate(directory, server_name, {client.cluster_id, kMetaRole, 1}).ok());
  ASSERT_TRUE(RemoveOldAuthorities(directory, {server_name}).ok());
  WaitForStatus(*old_network, "UNREACHABLE");
  EXPECT_TRUE(CallServer(*CreateNetwork(cluster.Issue(client))).ok());
  EXPECT_EQ(CallServer(*CreateNetwork(old_credentials)).code(), pb::UNREACHABLE);
}

TEST_F(RevocationTest, InvalidFilesLeaveTheLoadedCredentialsInUse) {
  const CredentialPaths credentials = cluster.Issue(client);
  const std::unique_ptr<Network> network = CreateNetwork(credentials);
  ASSERT_TRUE(ReplaceLocalFile(credentials.private_key, "not a key").ok());
  ASSERT_TRUE(IssueCertificate(directory, options.credentials.certificate.stem().native(), client).ok());
  loop.RunUntilComplete(SleepFor(2500ms));
  EXPECT_TRUE(CallServer(*network).ok());
}

TEST_F(RevocationTest, TruncatedListOfAuthoritiesIsRefused) {
  ASSERT_TRUE(AddAuthority(directory, client.cluster_id).ok());
  const std::string text = *ReadLocalFile(options.credentials.authority_certificate);
  ASSERT_TRUE(ReplaceLocalFile(options.credentials.authority_certificate, text.substr(0, text.size() - 100)).ok());
  EXPECT_THAT(LoadCredentials(options.credentials).status().message(), HasSubstr("cannot parse the PEM file"));
}

}  // namespace
}  // namespace firn
