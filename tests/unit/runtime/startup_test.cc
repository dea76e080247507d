#include <csignal>

#include <gmock/gmock.h>

#include "runtime/data_directory.h"
#include "support/echo_cluster.h"

namespace firn {
namespace {

using testing::HasSubstr;

class StartupTest : public testing::Test {
 protected:
  std::string GetStartError() { return ServerHost::Create(options).status().message(); }

  EchoCluster cluster;
  ServerOptions options = cluster.GetServerOptions(1);
};

TEST_F(StartupTest, PrivateKeysAreReadableOnlyByTheirOwner) {
  const std::filesystem::path directory = options.credentials.private_key.parent_path();
  for (const auto& path : {options.credentials.private_key, directory / "ca.key"}) {
    EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms(0600)) << path;
  }
}

TEST_F(StartupTest, AuthorityIsNeverReplaced) {
  const std::filesystem::path directory = options.credentials.private_key.parent_path();
  EXPECT_EQ(CreateAuthority(directory, "other").code(), pb::ALREADY_EXISTS);
  EXPECT_EQ(IssueCertificate(directory, "ca", {"other"}).code(), pb::INVALID_ARGUMENT);
  EXPECT_EQ(GetStartError(), "");
}

TEST_F(StartupTest, NamesTheFaultyCredential) {
  const CredentialPaths other = cluster.GetServerOptions(2).credentials;
  options.credentials.private_key = other.private_key;
  EXPECT_THAT(GetStartError(), HasSubstr(other.private_key.native() + " is not the key of"));
  options.credentials.certificate = other.certificate;
  EXPECT_THAT(GetStartError(), HasSubstr("the certificate is for node 2, not 1"));
  options.credentials.authority_certificate = other.private_key;
  EXPECT_THAT(GetStartError(), HasSubstr("cannot parse the PEM file " + other.private_key.native()));
  EchoCluster other_cluster;
  options.credentials.authority_certificate = other_cluster.Issue({"other"}).authority_certificate;
  EXPECT_THAT(GetStartError(), HasSubstr("was not issued by the authority"));
  EXPECT_FALSE(std::filesystem::exists(options.data_directory));
}

TEST_F(StartupTest, RefusesADirectoryOrAddressThatIsInUse) {
  const auto running = ServerHost::Create(options);
  EXPECT_THAT(GetStartError(), HasSubstr("is in use by another process"));
  options.data_directory /= "nested/other";
  EXPECT_THAT(GetStartError(), HasSubstr("cannot listen on " + cluster.config.nodes[0].address));
}

TEST_F(StartupTest, EachShardHasItsOwnReactorByDefault) {
  options.reactor_count = 0;
  options.config.shard_count = 48;
  const size_t reactor_count = (*ServerHost::Create(options))->GetEnvironment().reactors.size();
  EXPECT_GT(reactor_count, 2 * options.config.shard_count);
}

TEST_F(StartupTest, RefusesADirectoryWithAnotherStamp) {
  const auto lock_after = [&](FunctionRef<void(ClusterConfig&)> edit) {
    ClusterConfig config = cluster.config;
    edit(config);
    return LockDataDirectory(options.data_directory, config, config.nodes[0]).status().message();
  };
  EXPECT_EQ(lock_after([](auto&) {}), "");
  EXPECT_THAT(lock_after([](auto& config) { config.cluster_id = "other"; }), HasSubstr("process needs \"other\""));
  EXPECT_THAT(lock_after([](auto& config) { config.nodes[0].id = 9; }), HasSubstr("node \"1\""));
  EXPECT_THAT(lock_after([](auto& config) { config.nodes[0].role = kDataRole; }), HasSubstr("role \"meta\""));
  EXPECT_THAT(lock_after([](auto& config) { config.shard_count = 4; }), HasSubstr("shard_count \"8\""));
  EXPECT_THAT(lock_after([](auto& config) { config.feature_level = 2; }), HasSubstr("feature_level \"1\""));
  EXPECT_THAT(lock_after([](auto& config) { config.meta_replica_count = 5; }), HasSubstr("meta_replica_count \"3\""));
  EXPECT_THAT(lock_after([](auto& config) { config.nodes.pop_back(); }), HasSubstr("meta_nodes \"1,2\""));
  EXPECT_EQ(lock_after([](auto& config) { config.nodes[0].address = "moved:1"; }), "");
  ASSERT_TRUE(ReplaceLocalFile(options.data_directory / "identity.toml", "format_version = \"5\"").ok());
  EXPECT_THAT(lock_after([](auto&) {}), HasSubstr("format_version \"5\""));
}

Task<Result<std::unique_ptr<Service>>> FailToStart(Environment& /*environment*/) {
  co_return Status(pb::CORRUPTED, "log");
}
Task<Result<std::unique_ptr<Service>>> StartIdle(Environment& /*environment*/) {
  co_return std::make_unique<Service>();
}

TEST_F(StartupTest, RunServiceReturnsTheErrorOfTheFactory) {
  EXPECT_EQ(RunService(std::move(options), FailToStart).ToString(), "CORRUPTED: log");
  std::signal(SIGTERM, SIG_DFL);
  std::signal(SIGINT, SIG_DFL);
}

// The suffix makes GoogleTest run it first, while the process has one thread and can fork.
using StartupDeathTest = StartupTest;

TEST_F(StartupDeathTest, RunServiceExitsOnSigterm) {
  options.on_ready = [] { kill(getpid(), SIGTERM); };
  EXPECT_EXIT(std::ignore = RunService(std::move(options), StartIdle), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace firn
